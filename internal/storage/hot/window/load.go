package window

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
)

// usualMeterBytes is what a meter takes in a table, with a short id and the gaps of a long outage.
const usualMeterBytes = 90

// load fills the table of meters from the saved one. The first Apply calls it, so a replica that only copies
// checkpoints never pays for it.
//
// The table only saves look-ups. So if it cannot be read, or the checkpoint has none, the window uses an empty one:
// every point that the files may hold is then a suspect.
func (w *Window) load() {
	v := w.acquire()
	defer v.Release()
	defer w.loaded.Store(true)
	w.blindBelow = v.filesBelow
	v.live().table.knownFrom = max(w.Floor(), w.blindBelow)
	if v.saved.History == "" {
		return
	}
	loader := &meters.Loader{Table: meters.New(w.cfg.LateWindow), Step: v.saved.Step}
	loader.SaveMemory(w.cfg.Shared.scant(int64(v.saved.meters()) * usualMeterBytes))
	if err := v.saved.read(loader, w.yield); err != nil {
		loader.Free()
		return
	}
	loader.MarkAllFiled()
	t := newTable(&w.cfg, loader.Table)
	t.foreign.reset(v.saved.Identity, t.Len())
	t.cohorts, w.blindBelow = v.saved.Cohorts, v.saved.BlindBelow
	t.knownFrom = max(w.Floor(), w.blindBelow)
	w.update(func(next *contents) {
		next.memtables = append(slices.Clone(next.memtables[:len(next.memtables)-1]), newMemtable(&w.cfg, t))
	})
}

// meters returns about how many meters the saved table has, and no more than that.
func (s savedTable) meters() int { return (s.files[len(s.Cohorts)].Len() - 1) * meters.PageMeters }

func (s savedTable) read(loader *meters.Loader, yield func()) error {
	history := s.files[len(s.Cohorts)]
	if err := loader.Expect(s.meters()); err != nil {
		return err
	}
	for _, f := range s.files {
		take := loader.Dictionary
		if f == history {
			take = loader.History
		}
		if err := f.Each(func(page []byte) error { yield(); return take(page) }); err != nil {
			return err
		}
	}
	if !loader.Whole() || len(loader.View().Lists) != len(s.Cohorts) {
		return meters.ErrMalformed
	}
	return nil
}
