package buffer

import "testing"

func TestABufferIsTheSmallestThatFitsWhateverCameBack(t *testing.T) {
	var pool Pool
	for _, c := range []struct{ bytes, want int }{{4097, 8192}, {4096, 4096}, {1, 1}, {3, 4}, {2049, 4096}, {8192, 8192}} {
		b := pool.Get(c.bytes)
		if len(*b) != c.want || Size(c.bytes) != c.want {
			t.Errorf("%d bytes have a size of %d and got %d, want %d", c.bytes, Size(c.bytes), len(*b), c.want)
		}
		pool.Put(b)
	}
}
