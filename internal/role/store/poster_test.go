package store

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

func TestRepeatsOfAPostingHoldOnlyIfThatTakesEffect(t *testing.T) {
	for name, c := range map[string]struct {
		result, want error
		landsFirst   bool // while the repeats are being compared
	}{
		"taken":            {},
		"void":             {result: errVoid, want: errVoid},
		"failed":           {result: errClosed, want: errVoid},
		"failed meanwhile": {result: errClosed, want: errVoid, landsFirst: true},
	} {
		var p poster
		rt := sched.Real{}
		p.admit(&lateCall{}, rt)
		posting := &flight{annex: new(annex.File), applied: rt.NewSignal(), deadline: sched.After(rt, time.Minute), err: c.result}
		repeats := &flight{confirm: func() error { return nil }}
		p.launch(posting)
		if ahead := p.aheadOf(repeats); len(ahead) != 1 {
			t.Fatalf("%s: %d postings are ahead", name, len(ahead))
		}
		if posting.applied.Notify(); !c.landsFirst {
			p.launch(repeats)
		}
		if f, _, err := p.land(); f != posting || !errors.Is(err, c.result) {
			t.Errorf("%s: the posting landed with %v", name, err)
		}
		if c.landsFirst {
			p.launch(repeats)
		}
		if f, more, err := p.land(); f != repeats || more || !errors.Is(err, c.want) {
			t.Errorf("%s: the repeats landed with %v, and should have with %v", name, err, c.want)
		}
	}
}
