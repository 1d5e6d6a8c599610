package annex

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// Merges go by count and not by the clock, since cluster time stands still while control is away. The leader commits one without
// waiting for its followers: each has the inputs, and goes on reading them until it has fetched the output or made the same.

// Limits holds the sizes that a Set works by. None of them changes an outcome or an answer.
type Limits struct {
	// FanIn is how many neighbours of one level call for a merge.
	FanIn int
	// No annex spans two Periods of posted time, so none outlives its postings by more. Each that has ended becomes one annex.
	Period int64
	// MaxUnmerged is how many annexes may stand, beside one for each period, before postings have to wait.
	MaxUnmerged int
	// A checkpoint is wanted CheckpointAfter the files change.
	CheckpointAfter time.Duration
	// Postings of MergeBytes wait for no wider merge. The bounds on postings in memory and in the log are multiples of it.
	MergeBytes int64
}

// DefaultLimits returns the Limits that suit a cluster's settings.
func DefaultLimits(lateWindow, hotRetention time.Duration) Limits {
	return Limits{FanIn: 16, Period: int64(max(hotRetention, lateWindow) / 20), MaxUnmerged: 256, CheckpointAfter: lateWindow / 30, MergeBytes: 64 << 20}
}

// A MergeKind is a kind of merge. Each needs a task of its own, so that a long merge never holds up those of fresh postings.
type MergeKind bool

// The kinds.
const (
	Fresh MergeKind = true  // makes annexes of level 1
	Older MergeKind = false // makes all the others
)

func mergeKindOf(a catalog.Annex) MergeKind { return a.Level <= 1 }

// periods cuts annexes wherever a new period begins.
func (l Limits) periods(annexes []catalog.Annex) (periods [][]catalog.Annex) {
	return runs(annexes, func(a catalog.Annex) int64 { return point.AlignDown(a.PostedFrom, l.Period) })
}

// runs cuts annexes wherever a key changes.
func runs(annexes []catalog.Annex, key func(catalog.Annex) int64) (all [][]catalog.Annex) {
	for first, end := 0, 1; first < len(annexes); end++ {
		if end == len(annexes) || key(annexes[end]) != key(annexes[first]) {
			all, first = append(all, annexes[first:end]), end
		}
	}
	return all
}

// Backlogged reports whether merges are so far behind that postings should wait. Each annex costs every read of its time a page,
// and each posting takes memory until it is merged or saved.
func (s *Set) Backlogged(c *catalog.Catalog) bool {
	_, memory := s.postingBytes()
	return memory >= 2*s.cfg.Limits.MergeBytes || len(c.Annexes)-len(s.cfg.Limits.periods(c.Annexes)) >= s.cfg.Limits.MaxUnmerged
}

// A backlog in order of time fills postings with one row of each meter, and a merge of a few would still have about one. Such rows cost
// several times as much to write and read as those of longer chunks, so these postings are merged wideFanIn times as many at a time.
// They are known by having wideRows, of at least sparseRowBytes each.
const wideFanIn, wideRows, sparseRowBytes = 4, 512, 5

// callsForMerge reports whether some neighbours of one level are enough for a merge. They wait for no more once their time is closed.
func (l Limits) callsForMerge(run []catalog.Annex, closed int64) bool {
	var rows, bytes int64
	for _, a := range run {
		rows, bytes = rows+a.Points+a.Amends, bytes+a.Bytes
	}
	sparse := run[0].Level == 0 && rows >= wideRows*int64(len(run)) && bytes >= sparseRowBytes*rows
	if sparse && bytes < l.MergeBytes && run[len(run)-1].PostedTo > closed {
		return len(run) >= wideFanIn*l.FanIn
	}
	return len(run) >= l.FanIn
}

// plan returns the inputs of a kind's next merge, or nil. Nothing more is posted below closed. Newer annexes are smaller, and go first.
func (l Limits) plan(kind MergeKind, annexes []catalog.Annex, closed int64) []catalog.Annex {
	for _, period := range slices.Backward(l.periods(annexes)) {
		var due [][]catalog.Annex
		if point.AlignDown(period[0].PostedFrom, l.Period)+l.Period > closed {
			due = held.Keep(runs(period, func(a catalog.Annex) int64 { return int64(a.Level) }), func(run []catalog.Annex) bool { return l.callsForMerge(run, closed) })
		} else if len(period) > 1 {
			due = append(due, period)
		}
		for _, inputs := range slices.Backward(due) {
			if mergeKindOf(catalog.Merged(inputs)) == kind {
				return inputs
			}
		}
	}
	return nil
}

// Merge gets the kind's next annex that the replica lacks or, on the leader, makes and commits one. It reports whether there may be
// more to do.
func (s *Set) Merge(kind MergeKind, editor *catalog.Editor) (worked bool, err error) {
	c := editor.Catalog()
	for _, a := range slices.Backward(c.Annexes) {
		if mergeKindOf(a) == kind && !worked && err == nil && !s.reads(a.Name) {
			worked, err = s.get(a)
			if errors.Is(err, catalog.ErrOvertaken) && editor.Leading() {
				worked, err = s.rename(a, editor)
			}
		}
	}
	if !worked && err == nil && editor.Leading() && kind == Older && c.AwaitsAnnexCheck() {
		worked, err = s.check(editor)
	}
	if !worked && err == nil && editor.Leading() {
		if inputs := s.cfg.Limits.plan(kind, c.Annexes, max(c.Posted, s.cfg.Floor())); inputs != nil {
			worked, err = s.lead(inputs, catalog.Purged{}, editor)
		} else if i := c.AnnexToPurge(s.cfg.Limits.Period); i >= 0 && kind == Older {
			worked, err = s.lead(c.Annexes[i:i+1], catalog.Purged{Edit: c.Erased, Below: c.Below}, editor)
		}
	}
	if errors.Is(err, catalog.ErrOvertaken) {
		return false, nil
	}
	return worked && err == nil, err
}

// get fetches a merged annex of the catalog's, or else makes it.
func (s *Set) get(a catalog.Annex) (got bool, err error) {
	if !s.fits(a.Bytes) || !s.claim(a.Label()) {
		return false, nil
	}
	defer s.unclaim(a.Label())
	if !s.cfg.Obtain(a.Name) {
		if a, _, err = s.make(a, s.cfg.Stopped); err != nil {
			return false, err
		}
	}
	withdraw, err := s.offer(a)
	if err == nil {
		withdraw()
	}
	return true, err
}

// rename makes the catalog name the leader's own file of the same postings, in place of a merged annex that no peer can give.
// The two differ in their bytes if another release made the first.
func (s *Set) rename(a catalog.Annex, editor *catalog.Editor) (worked bool, err error) {
	v := s.Hold()
	own := annexesOf(held.Keep(v.Files, func(f *File) bool { return f.Label() == a.Label() }))
	v.Release()
	if len(own) == 0 {
		return false, catalog.ErrOvertaken
	}
	_, err = editor.Propose(catalog.Edit{Kind: catalog.MergeAnnexes, Inputs: []string{a.Name}, Annex: &own[0]})
	return true, err
}

// lead makes the annex that replaces the inputs, and commits it.
func (s *Set) lead(inputs []catalog.Annex, purged catalog.Purged, editor *catalog.Editor) (worked bool, _ error) {
	planned := catalog.Merged(inputs)
	planned.Purged = planned.Purged.With(purged)
	for _, a := range inputs {
		planned.Bytes += a.Bytes
	}
	if !s.fits(planned.Bytes) || !s.claim(planned.Label()) {
		return false, nil
	}
	defer s.unclaim(planned.Label())
	made, doubled, err := s.make(planned, func() error { return s.leads(editor) })
	if err != nil {
		return false, err
	}
	withdraw, err := s.offer(made)
	if err != nil {
		return false, err
	}
	defer withdraw()
	_, err = editor.Propose(catalog.Edit{Kind: catalog.MergeAnnexes, Inputs: catalog.Names(inputs), Annex: &made, Doubled: doubled})
	return true, err
}

// leads returns an error once the leader's long work should end.
func (s *Set) leads(editor *catalog.Editor) error {
	if !editor.Leading() {
		return catalog.ErrOvertaken
	}
	return s.cfg.Stopped()
}

// fits reports whether the disk has room for twice the bytes of a merged annex. The rest is for the log, which unlike a merge cannot wait.
func (s *Set) fits(bytes int64) bool {
	free, _, err := s.cfg.FS.Space()
	return err == nil && free >= 2*bytes
}

// make writes the annex of the same postings as a, from the replica's own files. It ends with the error of stopped. It fails with
// catalog.ErrOvertaken if the replica has those postings in one file already, purged as far, or has dropped some.
func (s *Set) make(a catalog.Annex, stopped func() error) (made catalog.Annex, doubled int64, err error) {
	v := s.Hold()
	inputs := held.Keep(v.Files, func(f *File) bool { return a.Covers(f.Annex) })
	sources := s.newVersion(inputs)
	v.Release()
	defer sources.Release()
	if len(inputs) == 0 || len(inputs) == 1 && inputs[0].Purged.With(a.Purged) == inputs[0].Purged || catalog.Merged(annexesOf(inputs)).Label() != a.Label() {
		return made, 0, catalog.ErrOvertaken
	}
	// Postings stop once too many wait for a merge, so it is overdue in about the time that its inputs took to come.
	job := s.cfg.Scheduler.Begin(admit.Upkeep, time.Duration(a.PostedTo-a.PostedFrom))
	defer job.End()
	s.mu.Lock()
	erasures := s.erasures
	s.mu.Unlock()
	name, err := s.create(a.Label(), func(w io.Writer) (err error) {
		pause := func() error {
			// Other groups end their periods at the same moment, and have counted on the same free space.
			if job.Yield(); !s.fits(a.Bytes / 4) {
				return catalog.ErrOvertaken
			}
			return stopped()
		}
		made, doubled, err = writeMerged(w, inputs, a.Purged, erasures, pause)
		// Other replicas will drop their inputs for this output, so each of these must prove to be the file of its name.
		for i := 0; i < len(inputs) && err == nil; i++ {
			err = sources.Copy(disk.Pausing(pause), inputs[i].Name)
		}
		return err
	})
	made.Name, made.Level = name, a.Level
	return made, doubled, err
}
