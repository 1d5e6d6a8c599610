package region

import "testing"

func TestAnArrayKeepsItsItemsAsItGrowsAndSoDoesACopy(t *testing.T) {
	var a Array[uint64]
	var starts []uint32
	var early Array[uint64]
	for a.Bytes() < 3*ChunkBytes {
		start, err := a.Take(7)
		if items := a.From(start)[:7]; err != nil || items[0] != 0 || items[6] != 0 {
			t.Fatalf("the items at %d are %v (%v)", start, items, err)
		}
		*a.At(start), *a.At(start + 6), starts = uint64(start), 1, append(starts, start)
		if len(starts) == 100 {
			early = a
		}
	}
	for i, start := range starts {
		if *a.At(start) != uint64(start) || i < 100 && *early.At(start) != uint64(start) {
			t.Fatalf("the item at %d has changed", start)
		}
	}
	a.Free()
}

func TestAnArenaGivesZerosThatStayInPlace(t *testing.T) {
	var keeper Arena // or the reserve would free its chunks
	defer keeper.Free()
	for keeper.Bytes() < ChunkBytes {
		_, _, _ = keeper.Take(1000)
	}
	for range 2 { // the second round gets chunks that have been used
		a, taken := Arena{}, map[uint32]*uint64{}
		for a.Bytes() < 3*ChunkBytes {
			words, address, err := a.Take(77)
			if err != nil || words[0] != 0 || words[76] != 0 || address == 0 {
				t.Fatalf("the words at %d are %v (%v)", address, words, err)
			}
			words[0], words[76], taken[address] = uint64(address), 1, &words[0]
		}
		for address, first := range taken {
			if &a.From(address)[0] != first || *first != uint64(address) {
				t.Fatalf("the word at %d has moved or changed", address)
			}
		}
		a.Free()
	}
}
