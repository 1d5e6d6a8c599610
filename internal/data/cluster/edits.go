package cluster

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// EditKind says what an Edit does.
type EditKind string

// The kinds of edit.
const (
	EditImport  EditKind = "import"  // adds points of any age
	EditReplace EditKind = "replace" // also changes values
	EditDelete  EditKind = "delete"  // erases some time of some meters
)

// EditState says how far an Edit has come.
type EditState string

// An import or a replace begins as EditRunning, and a delete as EditPurging.
const (
	EditRunning EditState = "running"
	EditPurging EditState = "purging"
	EditDone    EditState = "done"
	EditFailed  EditState = "failed"
)

// EditRequest asks for an Edit.
type EditRequest struct {
	RequestID string   `json:"request_id"`
	Kind      EditKind `json:"kind"`
	// Token is the name of the token that asked, and is empty in a cluster that has none.
	Token string `json:"token,omitempty"`
	// A delete erases the points of Meters that are stamped in [From, To). To is lowered to the horizon.
	Meters []string `json:"meters,omitempty"`
	From   int64    `json:"from,omitempty"`
	To     int64    `json:"to,omitempty"`
	// Restores is the number of the last delete whose time a replace may fill again. It counts from cluster format 4, and is lowered to
	// the number of the edit before.
	Restores uint64 `json:"restores,omitempty"`
	// Motive is the reason that the asker gave.
	Motive string `json:"motive,omitempty"`
}

// ConcernsErasure reports whether the edit is a delete, or may undo one. Only an admin may ask for that.
func (r *EditRequest) ConcernsErasure() bool { return r.Kind == EditDelete || r.Restores != 0 }

// VolumeName names a volume of the shelf, which has the meters of some deletes.
type VolumeName uint64

func (n VolumeName) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// Shelved stands for the meters of a delete once they have left the view.
type Shelved struct {
	Volume VolumeName `json:"volume,string"`
	Meters int        `json:"meters"`
	// Digest is a hash of them, by which a repeat of the request is known.
	Digest uint64 `json:"digest,string"`
}

// Edit is the record of an import, a replace or a delete. Its Meters are sorted and distinct.
type Edit struct {
	EditRequest
	Number uint64 `json:"edit"`
	// Time is the live time at which it began, and Horizon the horizon then.
	Time    int64     `json:"time"`
	Horizon int64     `json:"horizon"`
	State   EditState `json:"state"`
	// Ended is the horizon at which an import or a replace became done, so all its points were stamped and stored before then. It is 0
	// if that was before cluster format 4.
	Ended int64 `json:"ended,omitempty"`
	// Guarded is set for a replace that began from cluster format 4 on. An earlier one may undo any delete before it.
	Guarded bool `json:"guarded,omitempty"`
	// KeepsHistory is set for an import or a replace that began from FormatHistory on.
	KeepsHistory bool `json:"keeps_history,omitempty"`
	// Shelved is set, from FormatShelf on, in the place of Meters.
	Shelved *Shelved `json:"shelved,omitempty"`
	// Reason says why it has failed or, in a listing, why it is still purging.
	Reason   string `json:"reason,omitempty"`
	Revision uint64 `json:"revision"` // of the view in which the record last changed
	// Kept repeats the field of the last PurgeReport. Only the oldest purging delete of a listing has it.
	Kept []string `json:"-"`
}

// Version returns the version of the points that an import or a replace sends.
func (e *Edit) Version() point.Version {
	if e.Kind == EditReplace {
		return point.ReplacedBy(e.Number)
	}
	return point.ImportedBy(e.Number)
}

// Selector returns the points that a delete erases. That of a shelved one has all meters.
func (e *Edit) Selector() point.Selector {
	return point.Selector{Meters: e.Meters, From: e.From, To: e.To}
}

// CutsBucket reports whether From or To falls strictly inside a summary's bucket in the time below coldBelow.
func (r *EditRequest) CutsBucket(coldBelow int64, bucket time.Duration) bool {
	cuts := func(bound int64) bool { return bound < coldBelow && bound%int64(bucket) != 0 }
	return cuts(r.From) || cuts(r.To)
}

// Edits is the cluster's record of edits. In an Update it has only the records that have changed. Its numbers only rise.
type Edits struct {
	Records []Edit `json:"records,omitempty"` // in order of number
	// Last is the highest number that has been given out, and LastDelete that of the last delete.
	Last       uint64 `json:"last,omitempty"`
	LastDelete uint64 `json:"last_delete,omitempty"`
	// Incarnation is that of the control which gave out Last.
	Incarnation Incarnation `json:"incarnation,omitempty,string"`
	// The records of the deletes up to DeletesDropped are gone, and those of the other edits up to OthersDropped.
	DeletesDropped uint64 `json:"deletes_dropped,omitempty"`
	OthersDropped  uint64 `json:"others_dropped,omitempty"`
	// ErasedBelow is where the time of the deletes up to DeletesDropped ends. Only their records kept the backdated scheme's groups
	// from taking it again, so there it stays expired, however long the retention becomes.
	ErasedBelow int64 `json:"erased_below,omitempty,string"`
	// Spared lists, in order, the edits whose records stay all the same. It changes only with OthersDropped.
	Spared []uint64 `json:"spared,omitempty"`
}

func (e *Edits) search(number uint64) (int, bool) {
	i := sort.Search(len(e.Records), func(i int) bool { return e.Records[i].Number >= number })
	return i, i < len(e.Records) && e.Records[i].Number == number
}

// Find returns the record of an edit, or nil.
func (e *Edits) Find(number uint64) *Edit {
	if i, found := e.search(number); found {
		return &e.Records[i]
	}
	return nil
}

// Deletes yields the records of the deletes that are numbered above after, in order.
func (e *Edits) Deletes(after uint64) iter.Seq[*Edit] {
	return func(yield func(*Edit) bool) {
		for i, _ := e.search(after + 1); i < len(e.Records); i++ {
			if e.Records[i].Kind == EditDelete && !yield(&e.Records[i]) {
				return
			}
		}
	}
}

// Volumes returns the names of those that the shelved deletes are in.
func (e *Edits) Volumes() (names []VolumeName) {
	for i := range e.Records {
		if shelved := e.Records[i].Shelved; shelved != nil && (names == nil || names[len(names)-1] != shelved.Volume) {
			names = append(names, shelved.Volume)
		}
	}
	return names
}

// UnrecordedUntil returns a time below which lies all that replaces have changed without keeping the old values. It is 0 if none has.
func (e *Edits) UnrecordedUntil() (until int64) {
	unended := false // Some replace may still change points.
	for i := range e.Records {
		switch edit := &e.Records[i]; {
		case edit.Kind == EditReplace:
			if unended { // A replace ends the one before.
				until = max(until, edit.Horizon)
			}
			if unended = !edit.KeepsHistory && edit.Ended == 0; !edit.KeepsHistory {
				until = max(until, edit.Ended)
			}
		case edit.Kind == EditImport && !edit.KeepsHistory && e.OthersDropped > 0: // It stands for the records that are gone.
			until = max(until, edit.Horizon, edit.Ended)
		}
	}
	if unended {
		return math.MaxInt64
	}
	return until
}

// ImportsFrom returns the time below which an import's points have expired.
func (v *View) ImportsFrom() int64 {
	return max(v.RetainedFrom(), min(v.Edits.ErasedBelow, v.Timeline.Backdating().Until))
}

// With returns the record after some changes.
func (e Edits) With(changes Edits) Edits {
	next := Edits{
		Records: e.Records, Last: max(e.Last, changes.Last), LastDelete: max(e.LastDelete, changes.LastDelete),
		DeletesDropped: max(e.DeletesDropped, changes.DeletesDropped), OthersDropped: max(e.OthersDropped, changes.OthersDropped),
		ErasedBelow: max(e.ErasedBelow, changes.ErasedBelow), Incarnation: max(e.Incarnation, changes.Incarnation), Spared: e.Spared,
	}
	if changes.OthersDropped > e.OthersDropped {
		next.Spared = changes.Spared
	}
	if len(changes.Records) == 0 && next.DeletesDropped == e.DeletesDropped && next.OthersDropped == e.OthersDropped {
		return next
	}
	next.Records = append(make([]Edit, 0, len(e.Records)+len(changes.Records)), e.Records...)
	for _, record := range changes.Records {
		if i, found := next.search(record.Number); found {
			next.Records[i] = record
		} else {
			next.Records = slices.Insert(next.Records, i, record)
		}
	}
	old, _ := next.search(max(next.DeletesDropped, next.OthersDropped) + 1)
	kept := slices.DeleteFunc(next.Records[:old], func(r Edit) bool {
		if r.Kind == EditDelete {
			return r.Number <= next.DeletesDropped
		}
		_, spared := slices.BinarySearch(next.Spared, r.Number)
		return r.Number <= next.OthersDropped && !spared
	})
	next.Records = slices.Delete(next.Records, len(kept), old)
	return next
}

// ChangesFrom returns the changes that make an earlier record into this one, and whether there are such. A rebuilt control may have lost some.
func (e Edits) ChangesFrom(earlier *Edits) (changes Edits, ok bool) {
	changes, changes.Records = e, nil
	for i := range e.Records {
		now, was := &e.Records[i], earlier.Find(e.Records[i].Number)
		if was == nil || was.Revision != now.Revision || was.State != now.State || was.Time != now.Time || was.RequestID != now.RequestID {
			changes.Records = append(changes.Records, *now)
		}
	}
	return changes, e.Incarnation == earlier.Incarnation && len(earlier.With(changes).Records) == len(e.Records)
}

// since returns the changes after a revision of the view.
func (e Edits) since(revision uint64) Edits {
	all := e.Records
	e.Records = nil
	for i := range all {
		if all[i].Revision > revision {
			e.Records = append(e.Records, all[i])
		}
	}
	return e
}
