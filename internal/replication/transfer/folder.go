package transfer

import (
	"cmp"
	"io"
	"path"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Folder is the sealed files of one replica, and what is known of their health.
//
// The methods that deal only with damage may be called from any task. The others must be called from one task at a time.
type Folder struct {
	Fetcher
	// Live returns the files of the replica's own checkpoint, which are trusted until they are reported.
	Live func() []string
	// Full reports whether the disk is down to its reserve.
	Full func() bool

	verified []string // other files that were found whole, and have not been reported since

	mu      sync.Mutex
	damaged []string
}

// Report records that a file has failed a check, and returns false if that was known.
func (f *Folder) Report(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := slices.Contains(f.damaged, name)
	if !known {
		f.damaged = append(f.damaged, name)
	}
	return !known
}

// Damaged returns the files that have been reported, and not cleared since.
func (f *Folder) Damaged() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.damaged)
}

// HasDamage reports whether Damaged would return any.
func (f *Folder) HasDamage() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.damaged) > 0
}

// Clear withdraws the reports of the files for which cleared returns true.
func (f *Folder) Clear(cleared func(name string) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.damaged = slices.DeleteFunc(f.damaged, cleared)
}

// Distrust forgets which files outside the checkpoint were found whole. Opening the machine, which removes them, must call it.
func (f *Folder) Distrust() { f.verified = nil }

// Lacking returns those of some files that are not here whole. It reads through all that it has no reason to trust. It clears
// the reports of those that it finds whole, and of any that the replica's checkpoint does not need.
func (f *Folder) Lacking(names []string) (lacking []string, err error) {
	present, err := f.FS.List(f.Dir)
	live, damaged := f.Live(), f.Damaged()
	f.verified = slices.DeleteFunc(f.verified, func(name string) bool { return slices.Contains(damaged, name) })
	for _, name := range names {
		trusted := slices.Contains(f.verified, name) || slices.Contains(live, name) && !slices.Contains(damaged, name)
		switch {
		case trusted && slices.Contains(present, name):
		case disk.ReadSealed(f.FS, path.Join(f.Dir, name), io.Discard) == nil:
			f.verified = append(f.verified, name)
		default:
			lacking = append(lacking, name)
		}
	}
	f.Clear(func(name string) bool { return slices.Contains(f.verified, name) || !slices.Contains(live, name) })
	return lacking, err
}

// filesAtOnce lets one file arrive while another is being synced.
const filesAtOnce = 2

// Complete fetches those of some files that are lacking, from all the sources at once. It goes on past a file that none of them
// gives, since the next attempt can use the others. It returns the error that stopped the copy, or else the first file's.
func (f *Folder) Complete(names []string, terms Terms, sources ...Source) error {
	lacking, failure := f.Lacking(names)
	c := f.begin(terms, sources)
	if len(lacking) > 0 && f.Full() {
		c.taken.Store(durable.SizeOf(f.FS, f.Dir, f.verified)) // in earlier attempts
		if terms.Optional {
			c.taken.Add(durable.SizeOf(f.FS, f.Dir, f.Live()))
		}
	}
	errs := make([]error, len(lacking))
	_ = sched.Parallel(f.Pace.Runtime, len(lacking), filesAtOnce, func(i int) error {
		if errs[i] = c.stopped(); errs[i] == nil {
			errs[i] = c.fromAll(lacking[i])
		}
		return nil
	})
	for i, name := range lacking {
		if errs[i] == nil {
			f.verified = append(f.verified, name)
		}
	}
	if failure = cmp.Or(failure, c.end(nil), cmp.Or(errs...)); failure == nil {
		_, failure = f.Lacking(names)
	}
	return failure
}
