package window

import (
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// State is what a checkpoint saves of a window.
type State struct {
	Floor   int64  `json:"floor"`
	Flushes uint64 `json:"flushes"`
	// Runs holds the name of each run, and that of its roster.
	Runs [][2]string `json:"runs"`
	// LateBelow holds, for each run, the cut under which its points came. Cut is the highest so far.
	LateBelow []int64 `json:"late_below,omitempty"`
	Cut       int64   `json:"cut,omitempty"`
	// NewRuns is how many of those, at the end, hold the points since the checkpoint before.
	NewRuns int `json:"new_runs"`
	// AmendedBelow is above the time of every point that gained a field after it had been frozen, and so is in two files.
	AmendedBelow int64 `json:"amended_below,omitempty"`
	// OverlapBelow is the same for the points that may be in an early block and in a run that still counts.
	OverlapBelow int64 `json:"overlap_below,omitempty"`
	Meters
}

// Meters names the files from which the table of meters is loaded.
type Meters struct {
	Cohorts []Cohort `json:"cohorts,omitempty"`
	History string   `json:"history,omitempty"`
	// Identity is that of the table that was saved, under which the log's sheets may carry its numbers.
	Identity uint64 `json:"identity,omitempty"`
	// Step is the table's UsualStep.
	Step uint8 `json:"step,omitempty"`
	// BlindBelow is the time below which the table may not know of a point.
	BlindBelow int64 `json:"blind_below,omitempty"`
}

// Cohort names the files that list some of the meters: by number, and by id. The roster is "" until a run needs it, and
// is not kept once none does.
type Cohort struct {
	Dictionary string `json:"dictionary"`
	Roster     string `json:"roster,omitempty"`
}

// names returns the file names of the dictionaries, and then that of the history.
func (m Meters) names() (names []string) {
	for _, c := range m.Cohorts {
		names = append(names, c.Dictionary)
	}
	if m.History != "" {
		names = append(names, m.History)
	}
	return names
}

// Files returns the sorted names of the files that the state needs.
func (s State) Files() []string {
	names := s.names()
	for _, pair := range s.Runs {
		names = append(names, pair[:]...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

type rosterFile struct {
	*held.File
	*run.Roster
}

type runFile struct {
	*held.File
	*run.Run
	roster    *rosterFile
	lateBelow int64 // its points below this came after their time was cut
}

type pagesFile struct {
	*held.File
	*run.Pages
}

// savedTable is the open files of some Meters, in the order of their names.
type savedTable struct {
	Meters
	files []*pagesFile
}

// opener opens files, and holds them until it is released. It opens none that it or its known contents have.
type opener struct {
	held.Opener
	rosters map[string]*rosterFile
	pages   map[string]*pagesFile
}

func newOpener(cfg *Config, known contents) *opener {
	o := &opener{held.Opener{FS: cfg.FS, Dir: cfg.Dir}, map[string]*rosterFile{}, map[string]*pagesFile{}}
	for _, r := range known.runs {
		o.rosters[r.roster.Name] = r.roster
	}
	for _, f := range known.saved.files {
		o.pages[f.Name] = f
	}
	return o
}

func (o *opener) has(name string) bool { return o.rosters[name] != nil || o.pages[name] != nil }

// runs opens runs with their rosters. cuts may be empty, since the first release saved none.
func (o *opener) runs(names [][2]string, cuts []int64) (runs []*runFile, _ error) {
	for i, pair := range names {
		roster := o.rosters[pair[1]]
		if roster == nil {
			f, reader, err := held.Open(&o.Opener, pair[1], run.OpenRoster)
			if err != nil {
				return nil, err
			}
			roster = &rosterFile{f, reader}
			o.rosters[f.Name] = roster
		}
		f, reader, err := held.Open(&o.Opener, pair[0], func(source io.ReaderAt, size int64, where string) (*run.Run, error) {
			return run.Open(source, size, where, roster.Roster)
		})
		if err != nil {
			return nil, err
		}
		runs = append(runs, &runFile{File: f, Run: reader, roster: roster})
		if i < len(cuts) {
			runs[i].lateBelow = cuts[i]
		}
	}
	return runs, nil
}

func (o *opener) table(m Meters) (savedTable, error) {
	saved := savedTable{Meters: m}
	for _, name := range m.names() {
		if o.pages[name] == nil {
			f, reader, err := held.Open(&o.Opener, name, run.OpenPages)
			if err != nil {
				return savedTable{}, err
			}
			o.pages[name] = &pagesFile{f, reader}
		}
		saved.files = append(saved.files, o.pages[name])
	}
	return saved, nil
}
