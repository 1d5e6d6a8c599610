package window

import "slices"

// maxLists is how many sorted lists of meters a window lets stand while it copies all its files. Joining them is
// needed only for a flush of its own, but a scan of a range searches each.
const maxLists = 512

// borrow tries to copy the files that a peer's flush of the same points has written, and returns what write would.
func (f *flush) borrow(theirs State) (runs [][2]string, saved Meters, ok bool) {
	if theirs.NewRuns < 1 || theirs.NewRuns > len(theirs.Runs) || theirs.History == "" {
		return nil, Meters{}, false
	}
	runs = theirs.Runs[len(theirs.Runs)-theirs.NewRuns:]
	for _, name := range slices.DeleteFunc(State{Runs: runs, Meters: theirs.Meters}.Files(), f.files.has) {
		f.window.owned.Add(name) // even a copy that fails may leave the file
		if !f.cfg.Group.Fetch(name) {
			return nil, Meters{}, false
		}
	}
	return runs, theirs.Meters, len(f.meters.Lists) <= maxLists || f.formCohorts() == nil
}
