package region

import (
	"math"
	"slices"
	"testing"
)

func fillReserve(t *testing.T, bytes, ceiling int64) (added int) {
	t.Helper()
	for ; ; added++ {
		lacked, err := Reserve(bytes, ceiling)
		if err != nil {
			t.Fatal(err)
		}
		if !lacked {
			return added
		}
	}
}

func TestArraysDrawOnTheReserveWhichThenKeepsAShare(t *testing.T) {
	const chunks = 2 * reserveShare
	reserve = stock{ceiling: math.MaxInt} // whatever other tests have left
	if added := fillReserve(t, chunks*ChunkBytes, math.MaxInt64); added != chunks {
		t.Fatalf("the reserve took %d chunks, not %d", added, chunks)
	}
	var array Array[uint64]
	defer array.Free()
	for array.Bytes() < chunks*ChunkBytes {
		at, err := array.Take(1024)
		if err != nil || slices.Max(array.From(at)[:1024]) != 0 {
			t.Fatalf("the items from %d are not zero: %v", at, err)
		}
	}
	if left := reserve.spare(); left != 0 {
		t.Errorf("the array left %d chunks in the reserve", left)
	}
	if added := fillReserve(t, chunks*ChunkBytes, math.MaxInt64); added != 2 {
		t.Errorf("the reserve took %d chunks again, not 2", added)
	}
}

// The tables of replicas that wake must not come on top of the chunks that flushed memtables have left.
func TestReturnedChunksServeArraysAndStayWithinTheCeiling(t *testing.T) {
	reserve = stock{ceiling: math.MaxInt}
	defer func() { reserve.ceiling = math.MaxInt }()
	var keeper, flushed Arena
	defer keeper.Free()
	for flushed.Bytes() < 8*ChunkBytes {
		words, _, _ := flushed.Take(1024)
		words[0] = 1
		if keeper.Bytes() < ChunkBytes {
			_, _, _ = keeper.Take(1024)
		}
	}
	flushed.Free()
	before := Held()
	var array Array[uint64]
	defer array.Free()
	for array.Bytes() < 4*ChunkBytes {
		if at, err := array.Take(1024); err != nil || slices.Max(array.From(at)[:1024]) != 0 {
			t.Fatalf("the items from %d are not zero: %v", at, err)
		}
	}
	if Held() != before {
		t.Errorf("%d bytes are held, where %d were", Held(), before)
	}
	if fillReserve(t, 64*ChunkBytes, 6*ChunkBytes); Held() != 6*ChunkBytes {
		t.Errorf("%d chunks are held under a ceiling of 6", Held()/ChunkBytes)
	}
}
