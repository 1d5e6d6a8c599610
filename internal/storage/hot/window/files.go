package window

import (
	"io"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

type rosterFile struct {
	*held.File
	*run.Roster
}

type runFile struct {
	*held.File
	*run.Run
	roster *rosterFile
	sifting
	searchTime time.Duration // of Apply, since the run was last preloaded
}

// A disk reads about this many bytes in sequence in a microsecond.
const bytesPerMicrosecond = 1000

// noteSearch loads the whole run into the cache once Apply's searches in it have taken as long as that would. They wait for the
// disk one after another, and a replica that replays its log makes one for each late point, in runs that it has never read.
func (r *runFile) noteSearch(took time.Duration) {
	if r.searchTime += took; r.searchTime.Microseconds()*bytesPerMicrosecond > r.Size+r.roster.Size {
		r.searchTime = 0
		disk.Preload(r.Source, r.Size)
		disk.Preload(r.roster.Source, r.roster.Size)
	}
}

// opener opens files, and holds them until it is released.
type opener struct {
	held.Opener
	cfg *Config
}

func newOpener(cfg *Config) opener { return opener{held.Opener{FS: cfg.FS, Dir: cfg.Dir}, cfg} }

func (o *opener) roster(name string) (*rosterFile, error) {
	f, reader, err := held.Open(&o.Opener, name, run.OpenRoster)
	return &rosterFile{f, reader}, err
}

func (o *opener) run(name string, roster *rosterFile) (*runFile, error) {
	f, reader, err := held.Open(&o.Opener, name, func(source io.ReaderAt, size int64, where string) (*run.Run, error) {
		return run.Open(source, size, where, roster.Roster, o.cfg.Fields)
	})
	return &runFile{File: f, Run: reader, roster: roster}, err
}

// State is what a checkpoint saves of a window.
type State struct {
	Floor   int64  `json:"floor"`
	Flushes uint64 `json:"flushes"`
	// Runs holds the name of each run, and that of its roster.
	Runs [][2]string `json:"runs"`
	// NewRuns is how many of those, at the end, hold the points since the checkpoint before.
	NewRuns int `json:"new_runs"`
}

// Files returns the sorted names of the files that the state needs.
func (s State) Files() (names []string) {
	for _, pair := range s.Runs {
		names = append(names, pair[:]...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// open opens the files that m names.
func (m State) open(files *opener) (c contents, err error) {
	for _, names := range m.Runs {
		roster := c.roster(names[1])
		if roster == nil {
			if roster, err = files.roster(names[1]); err != nil {
				return c, err
			}
		}
		r, err := files.run(names[0], roster)
		if err != nil {
			return c, err
		}
		c.runs = append(c.runs, r)
	}
	return c, nil
}

// roster returns the roster of the given name if a run uses it, and otherwise nil.
func (c contents) roster(name string) *rosterFile {
	for _, r := range c.runs {
		if r.roster.Name == name {
			return r.roster
		}
	}
	return nil
}
