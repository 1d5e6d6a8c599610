package region

import (
	"slices"
	"testing"
)

func fillReserve(t *testing.T, bytes int64) (added int) {
	t.Helper()
	for ; ; added++ {
		lacked, err := Reserve(bytes)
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
	reserve.chunks, reserve.used = nil, 0 // whatever other tests have left
	if added := fillReserve(t, chunks*ChunkBytes); added != chunks {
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
	if left := len(reserve.chunks); left != 0 {
		t.Errorf("the array left %d chunks in the reserve", left)
	}
	if added := fillReserve(t, chunks*ChunkBytes); added != 2 {
		t.Errorf("the reserve took %d chunks again, not 2", added)
	}
}
