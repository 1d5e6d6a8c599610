package bucket_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

func contentsOf(t *testing.T, b bucket.Bucket, prefix string) (text string) {
	err := b.List(prefix, func(name string, size int64) error {
		data := make([]byte, size)
		err := b.ReadAt(name, data, 0)
		text += fmt.Sprintf("%s=%s ", name, data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestAnOverlayActsAsACopyAndLeavesItsBaseAlone(t *testing.T) {
	names, rng := []string{"a/1", "a/10", "a/2", "b", "c/1", "e"}, rand.New(rand.NewPCG(1, 1))
	for range 200 {
		base, twin := membucket.New(), membucket.New()
		for _, name := range names {
			if rng.IntN(2) == 0 {
				_, _ = base.PutNew(name, []byte("base")), twin.PutNew(name, []byte("base"))
			}
		}
		overlay, before := bucket.Overlay{Base: base, Own: membucket.New()}, contentsOf(t, base, "")
		for step := range 30 {
			name, data := names[rng.IntN(len(names))], fmt.Sprint(step)
			call := []func(bucket.Bucket) error{
				func(b bucket.Bucket) error { return b.Put(name, strings.NewReader(data), int64(len(data))) },
				func(b bucket.Bucket) error { return b.PutNew(name, []byte(data)) },
				func(b bucket.Bucket) error { return b.Delete(name) },
				func(b bucket.Bucket) error { return b.ReadAt(name, make([]byte, 1), 0) },
			}[rng.IntN(4)]
			got, want := call(overlay), call(twin)
			for _, kind := range []error{nil, bucket.ErrExists, bucket.ErrNotFound} {
				if errors.Is(got, kind) != errors.Is(want, kind) {
					t.Fatalf("a call on %s gave %v, not %v", name, got, want)
				}
			}
			prefix := name[:rng.IntN(2)]
			if got, want := contentsOf(t, overlay, prefix), contentsOf(t, twin, prefix); got != want {
				t.Fatalf("it has %s, not %s", got, want)
			}
		}
		if after := contentsOf(t, base, ""); after != before {
			t.Fatalf("the base has %s, and had %s", after, before)
		}
	}
}
