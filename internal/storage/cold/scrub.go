package cold

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// scrubPoints is about how many points, raw or summarized, one step of the scrub reads back.
	scrubPoints = 20 << 20
	// Damaged segments are read again after recheckPause, or after recheckRest times as long as that took.
	recheckPause, recheckRest = 20 * time.Second, 10
)

// scrubber reads a group's objects back at a slow pace, so that damage is found before a query needs them.
type scrubber struct {
	keeper *Keeper

	// The scrub of the segments goes on at this segment and meter, once it is due.
	segment, meter string
	due            time.Duration
	// lastCopy, modulo the number of mirrored copies, is the place of the one that was read last.
	lastCopy   uint64
	copyDue    time.Duration
	recheckDue time.Duration
}

// verify reads a whole segment back, and returns objstore.ErrDamaged if it is missing or corrupt.
func (k *Keeper) verify(s segment) error {
	return k.labour(k.ages.sweep, func(l *objstore.Labour) error { return l.Verify(s) })
}

// blame returns the failure of an upload. If that shows damage, it first reads each input back, and marks the damaged ones in the
// catalog.
func (k *Keeper) blame(failure error, inputs ...segment) error {
	if errors.Is(failure, objstore.ErrDamaged) && !errors.Is(failure, catalog.ErrOvertaken) {
		for _, s := range inputs {
			failure = errors.Join(failure, k.noteHealth(s, k.verify(s)))
		}
	}
	return failure
}

// noteHealth records in the catalog what reading a segment back has shown, so that every later leader knows it.
func (k *Keeper) noteHealth(s segment, outcome error) error {
	switch {
	case !k.editor.Catalog().InBucket(s.Name):
	case !s.Damaged && errors.Is(outcome, objstore.ErrDamaged):
		return k.edit(catalog.Edit{Kind: catalog.Damaged, Inputs: []string{s.Name}})
	case s.Damaged && outcome == nil:
		return k.edit(catalog.Edit{Kind: catalog.Sound, Inputs: []string{s.Name}})
	}
	return nil
}

// recheck reads the damaged segments back now and then, since an operator may have restored them.
func (sc *scrubber) recheck() (_ bool, err error) {
	k := sc.keeper
	if now := k.tier.Runtime.Elapsed(); now >= sc.recheckDue && k.catalog.Usage().Damaged > 0 {
		for _, s := range catalog.FilesOf(k.catalog) {
			if s.Damaged {
				outcome := k.verify(s)
				err = errors.Join(err, outcome, k.noteHealth(s, outcome))
			}
		}
		end := k.tier.Runtime.Elapsed()
		sc.recheckDue = end + min(k.ages.sweep, max(recheckPause, recheckRest*(end-now)))
	}
	return false, err
}

// scrubSome reads back a little of the tier, at the pace that covers all of it in ages.scrub. Each Keeper starts
// at a random segment, so that changes of leader do not favour the oldest.
func (sc *scrubber) scrubSome() (bool, error) {
	k := sc.keeper
	segments, now := catalog.FilesOf(k.catalog), k.tier.Runtime.Elapsed()
	if len(segments) == 0 || sc.due == 0 {
		sc.due = now + k.ages.sweep
	}
	if now < sc.due {
		return false, nil
	}
	i := slices.IndexFunc(segments, func(s segment) bool { return s.Name == sc.segment })
	if i < 0 {
		i = int(k.tier.Runtime.Rand() % uint64(len(segments)))
		sc.segment, sc.meter = segments[i].Name, ""
	}
	var points int64
	var stop string
	err := k.labour(k.ages.sweep, func(l *objstore.Labour) (err error) {
		points, stop, err = l.Count(segments[i], sc.meter, scrubPoints)
		return err
	})
	switch {
	case !k.editor.Catalog().InBucket(sc.segment):
		return false, nil
	case errors.Is(err, objstore.ErrDamaged):
		err = errors.Join(err, k.noteHealth(segments[i], err))
	case err != nil:
		return false, err
	}
	if sc.meter = stop; stop == "" {
		sc.segment = segments[(i+1)%len(segments)].Name
	}
	sc.due = now + time.Duration(float64(k.ages.scrub)*float64(points)/float64(max(1, k.catalog.Usage().Points)))
	if segments[i].LabelVersion > 0 {
		sc.due = now + k.ages.sweep // Labels have no points to set the pace.
	}
	return false, err
}

// scrubCopy reads one copy back, at the pace that covers them all in a hot retention. A corrupt one is made again, while
// the stores still have its file. Decoding its points would add nothing, since a new copy would have the same bytes.
func (sc *scrubber) scrubCopy() (bool, error) {
	k := sc.keeper
	copies, now := k.catalog.OwnCopies(), k.tier.Runtime.Elapsed()
	if len(copies) == 0 || sc.copyDue == 0 {
		sc.copyDue = now + k.ages.sweep
	}
	if now < sc.copyDue {
		return false, nil
	}
	var total int64
	for _, copied := range copies {
		total += copied.Bytes
	}
	// A new Keeper starts at a random one, so that changes of leader do not favour the oldest.
	sc.lastCopy = cmp.Or(sc.lastCopy, k.tier.Runtime.Rand()>>1) + 1
	copied := copies[sc.lastCopy%uint64(len(copies))]
	verify := func() error {
		return k.labour(k.ages.sweep, func(l *objstore.Labour) error { return l.VerifyHash(copied) })
	}
	err := verify()
	if errors.Is(err, objstore.ErrDamaged) {
		err = verify() // Forgetting a copy forgets all later ones, so a garbled read must not do it.
	}
	sc.copyDue = now + time.Duration(float64(k.settings.HotRetention)*float64(copied.Bytes)/float64(max(1, total)))
	switch {
	case !k.editor.Catalog().InBucket(copied.Object):
		return false, nil
	case errors.Is(err, objstore.ErrDamaged):
		return true, errors.Join(err, k.edit(catalog.Edit{Kind: catalog.Damaged, Inputs: []string{copied.Object}}))
	}
	return false, err
}
