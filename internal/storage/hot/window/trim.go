package window

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

// A run goes once all its points are in blocks. One that took a point from far ahead, while the clocks were wrong, would keep its
// other points for as long, even erased ones. So a flush writes such a run again without its sealed time.

// trimBytes is how much of those runs one flush reads before it leaves the rest to the next.
const trimBytes = 64 << 20

// trimmed maps a run to the one that takes its place.
type trimmed map[*runFile]*runFile

func (t trimmed) of(runs []*runFile) []*runFile {
	runs = slices.Clone(runs)
	for i, r := range runs {
		runs[i] = cmp.Or(t[r], r)
	}
	return runs
}

// trim rewrites the frozen runs that reach far to both sides of the sealed bound. A run whose rewrite fails stays as it
// is, since the checkpoint must not wait for it. The scrub finds its damage.
func (f *flush) trim() trimmed {
	made, read := trimmed{}, int64(0)
	sealed, far := f.frozen.sealed, int64(2*f.cfg.LateWindow+10*time.Second)
	for i, r := range f.frozen.runs {
		if r.First >= sealed-far || r.Last < sealed+far || read >= trimBytes {
			continue
		}
		name, err := f.create(fmt.Sprintf("run-%d-trimmed-%d", f.state.Flushes, i), func(out io.Writer) error { return r.WriteFrom(out, sealed) })
		if err != nil {
			continue
		}
		if opened, err := f.files.runs([][2]string{{name, r.roster.Name}}, []int64{r.lateBelow}); err == nil {
			made[r], read = opened[0], read+r.Size
		}
	}
	return made
}
