package meters

import (
	"math/rand/v2"
	"testing"
)

func TestAnIndexTakesAboutWhatIsCountedForIt(t *testing.T) {
	x, random := newIndex(), rand.New(rand.NewPCG(1, 1))
	defer x.slots.Free()
	for count, next := 1, 100_000; next < 1_000_000; count++ {
		if err := x.insert(skew(random.Uint64()), uint32(count)); err != nil {
			t.Fatal(err)
		}
		if count == next {
			if share := float64(x.slots.Bytes()) / float64(indexBytes(count)); share < 0.9 || share > 1.05 {
				t.Errorf("%d meters take %.2f times what is counted", count, share)
			}
			next += next / 8
		}
	}
}
