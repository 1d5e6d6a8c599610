package cold

import (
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

// verify reads back a segment that is in doubt.
func (k *Keeper) verify(s segment) error {
	return k.labour(k.ages.sweep, func(l *objstore.Labour) error { return l.Verify(s) })
}

// blame marks those of an upload's inputs that are the cause of its failure.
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
func (k *Keeper) recheck() (_ bool, err error) {
	if now := k.tier.Runtime.Elapsed(); now >= k.recheckDue && k.catalog.Usage().Damaged > 0 {
		for _, s := range catalog.FilesOf(k.catalog) {
			if s.Damaged {
				outcome := k.verify(s)
				err = errors.Join(err, outcome, k.noteHealth(s, outcome))
			}
		}
		end := k.tier.Runtime.Elapsed()
		k.recheckDue = end + min(k.ages.sweep, max(recheckPause, recheckRest*(end-now)))
	}
	return false, err
}

type scrubPosition struct {
	segment string
	meter   string
	due     time.Duration
}

// scrubSome reads back a little of the tier, at the pace that covers all of it in ages.scrub. Each Keeper starts
// at a random segment, so that changes of leader do not favour the oldest.
func (k *Keeper) scrubSome() (bool, error) {
	at, segments, now := &k.scrub, catalog.FilesOf(k.catalog), k.tier.Runtime.Elapsed()
	if len(segments) == 0 || at.due == 0 {
		at.due = now + k.ages.sweep
	}
	if now < at.due {
		return false, nil
	}
	i := slices.IndexFunc(segments, func(s segment) bool { return s.Name == at.segment })
	if i < 0 {
		i = int(k.tier.Runtime.Rand() % uint64(len(segments)))
		at.segment, at.meter = segments[i].Name, ""
	}
	var points int64
	var stop string
	err := k.labour(k.ages.sweep, func(l *objstore.Labour) (err error) {
		points, stop, err = l.Count(segments[i], at.meter, scrubPoints)
		return err
	})
	switch {
	case !k.editor.Catalog().InBucket(at.segment):
		return false, nil
	case errors.Is(err, objstore.ErrDamaged):
		err = errors.Join(err, k.noteHealth(segments[i], err))
	case err != nil:
		return false, err
	}
	if at.meter = stop; stop == "" {
		at.segment = segments[(i+1)%len(segments)].Name
	}
	at.due = now + time.Duration(float64(k.ages.scrub)*float64(points)/float64(max(1, k.catalog.Usage().Points)))
	if segments[i].LabelVersion > 0 {
		at.due = now + k.ages.sweep // Labels have no points to set the pace.
	}
	return false, err
}
