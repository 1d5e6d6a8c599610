package region

import "testing"

func TestAnArrayKeepsItsItemsAsItGrowsAndSoDoesACopy(t *testing.T) {
	var pool Pool
	for range 2 { // the second round gets chunks that have been used
		a := Array[uint64]{Pool: &pool}
		keeper := Array[byte]{Pool: &pool} // or the pool would free them
		for keeper.Len() < ChunkBytes/2 {
			_, _ = keeper.Take(1000)
		}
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
}
