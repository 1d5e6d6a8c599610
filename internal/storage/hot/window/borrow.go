package window

import (
	"cmp"
	"time"
)

// maxLists is how many sorted lists of meters an engine lets stand while it copies all its runs. Joining them is
// needed only for a flush of its own, but a scan of a range searches each.
const maxLists = 512

// borrow tries to take the runs of the frozen memtable from the peer that wrote them. It asks only once for a
// checkpoint.
func (f *flush) borrow(ask func(time.Duration) (State, bool)) bool {
	e := f.engine
	if f.asked || f.cells.count == 0 {
		return false
	}
	f.asked = true
	theirs, ok := ask(e.limits.FlushPeriod)
	if !ok || theirs.NewRuns < 1 || theirs.NewRuns > len(theirs.Runs) {
		return false
	}
	var runs []*runFile
	for _, names := range theirs.Runs[len(theirs.Runs)-theirs.NewRuns:] {
		r := f.fetchRun(names[0], names[1], contents{runs: runs})
		if r == nil {
			return false
		}
		runs = append(runs, r)
	}
	f.runs = runs
	if len(f.meters.Lists) > maxLists {
		f.formCohorts()
	}
	return true
}

// fetchRun copies and opens a run, and its roster unless that is here already. It returns nil if it cannot.
func (f *flush) fetchRun(name, rosterName string, fetched contents) *runFile {
	roster := cmp.Or(f.frozen.roster(rosterName), fetched.roster(rosterName))
	if roster == nil {
		if !f.fetch(rosterName) {
			return nil
		}
		var err error
		if roster, err = f.files.roster(rosterName); err != nil {
			return nil
		}
		f.engine.written.Add(roster.Size)
	}
	if !f.fetch(name) {
		return nil
	}
	r, err := f.files.run(name, roster)
	if err != nil {
		return nil
	}
	f.engine.written.Add(r.Size)
	return r
}

func (f *flush) fetch(name string) bool {
	f.engine.owned.Add(name) // even a copy that fails may leave the file
	return f.engine.cfg.Group.Fetch(name)
}
