package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A store reads the labels of its own ids, and joins them with its scan, since both are in order of meter.
const (
	// A page lists the meters that are chosen, up to maxChosen, unless over one in denseShare of the meters is.
	maxChosen, denseShare = 8192, 8
	// labelFetches pages may fetch labels at once.
	labelFetches = 4
	// valueEnd follows each value in a key. No value has it.
	valueEnd = 0
)

// labelStore is a store's access to the labels.
type labelStore struct {
	// OpenLabels returns the file of a version. It may wait for the cold store, and must be set before the first call.
	OpenLabels func(labels.Version) (*labels.File, error)
	labelCache *labels.Cache
	labelTurns *sched.Semaphore
}

func newLabelStore(rt sched.Runtime, caches *admit.Budget) labelStore {
	const share = 0.5
	cache := labels.NewCache(0)
	cache.Within(caches, share)
	return labelStore{
		func(labels.Version) (*labels.File, error) { return nil, errMalformed },
		cache, sched.NewSemaphore(rt, labelFetches),
	}
}

// A stay is a time during which a meter is chosen, and counts in the rows of one key.
type stay struct {
	point.Span
	key []byte
	// passes is set unless the stay counts only since the survey is throughout.
	passes bool
}

// roll tells one page when each meter is chosen.
type roll struct {
	*labels.Scanner
	survey *survey
	// stays are those of the meter in hand, in order.
	stays []stay
	keys  []byte
	// labelled says whether it has any label, if the survey is atEnd.
	labelled bool
	finder   factFinder
	// passesAll is set if the survey is known to have no test of labels.
	passesAll bool
}

// openRoll returns a roll of the request's ids from its position on.
func (p *pager) openRoll() (*roll, error) {
	s, file := p.req.survey, new(labels.File)
	var err error
	if s.labels.Object != "" {
		p.awaitCold(func() { file, err = p.OpenLabels(s.labels) })
	}
	if err != nil {
		return nil, blameLabels(err)
	}
	scan := labels.Scan{Keys: p.req.labelledKeys(), Cache: p.labelCache, Run: p.fetchLabels}
	for label, values := range s.match {
		if len(values) > 0 || slices.Contains(s.by, label) || s.testsPlace(label) {
			if scan.Labels = append(scan.Labels, label); label >= len(file.Names) {
				return nil, errMalformed
			}
		}
	}
	if s.narrows() {
		scan.Hint = s.match
	}
	finder, err := p.openFacts(scan.Keys)
	return &roll{Scanner: file.Scan(scan), survey: s, finder: finder, passesAll: !s.testsLabels()}, err
}

// blameLabels keeps a failure of the labels from being taken for damage to the replica's own files.
func blameLabels(err error) error {
	if _, coded := errors.AsType[*rpc.Error](err); coded || err == nil {
		return err
	}
	return rpc.Errorf(rpc.Failed, "the labels cannot be read from the cold store: %.300v", err)
}

func (p *pager) fetchLabels(reads int, read func(int) error) (err error) {
	p.awaitCold(func() {
		for !p.labelTurns.Acquire(1, tick) {
			if err = p.unwanted(); err != nil {
				return
			}
		}
		defer p.labelTurns.Release(1)
		err = inParallel(p.rt, reads, reads, read)
	})
	return cmp.Or(err, p.stopped())
}

// labelledKeys returns the ids that the group has of the request, from its position on.
func (r *request) labelledKeys() (ranges []point.KeyRange) {
	sel, some := StartingAt(r.sel, r.resume.meter)
	for _, meter := range sel.Meters {
		ranges = append(ranges, point.KeyRange{Start: meter, End: meter + "\x00"})
	}
	for _, own := range r.survey.owned {
		if some && len(sel.Meters) == 0 && own.Overlaps(sel.Keys) {
			ranges = append(ranges, point.KeyRange{Start: max(own.Start, sel.Keys.Start), End: block.LowerEnd(own.End, sel.Keys.End)})
		}
	}
	return ranges
}

var unlabelled = labels.Row{Blank: true}

// call makes a meter the one in hand, and reports whether it is ever chosen.
func (r *roll) call(meter []byte, history []labels.Row) bool {
	s := r.survey
	if r.stays, r.keys = r.stays[:0], r.keys[:0]; !s.choosesID(meter) {
		return false
	}
	isSteady := len(history) == 1 && history[0].From <= s.span.From // as nearly every meter is
	if !isSteady && s.clipsStays() {
		return r.callOwn(history)
	}
	if s.moment.isFixed() {
		row := rowAt(history, s.at)
		r.labelled = !row.Blank
		r.addStay(row, s.span.From, s.span.To)
		for i := len(history) - 1; i >= 0 && s.moment == upToEnd && len(r.stays) == 0; i-- {
			if change := history[i].From; s.since < change && change <= s.at {
				r.addStay(rowAt(history[:i], change), s.span.From, s.span.To)
			}
		}
		return r.settle()
	}
	if isSteady {
		r.addStay(&history[0], s.span.From, s.span.To)
		return r.settle()
	}
	row, from := &unlabelled, s.span.From
	for i := range history {
		r.addStay(row, from, min(history[i].From, s.span.To))
		row, from = &history[i], max(from, history[i].From)
	}
	r.addStay(row, from, s.span.To)
	return r.settle()
}

// settle drops the stays of a meter that never passes the survey's tests, and reports whether it has any left.
func (r *roll) settle() bool {
	for i := range r.stays {
		if r.stays[i].passes {
			return true
		}
	}
	r.stays = r.stays[:0]
	return false
}

func rowAt(history []labels.Row, t int64) *labels.Row {
	for i := len(history) - 1; i >= 0; i-- {
		if history[i].From <= t {
			return &history[i]
		}
	}
	return &unlabelled
}

func (r *roll) addStay(row *labels.Row, from, to int64) {
	if from >= to {
		return
	}
	passes := r.passesAll || r.survey.choosesLabels(row)
	if !passes && (r.survey.moment != throughout || !r.survey.owns(row)) {
		return
	}
	start := len(r.keys)
	for _, label := range r.survey.by {
		r.keys = append(append(r.keys, row.Values[label]...), valueEnd)
	}
	if n := len(r.stays) - 1; n >= 0 && r.stays[n].To == from && r.stays[n].passes == passes && bytes.Equal(r.stays[n].key, r.keys[start:]) {
		r.stays[n].To = to
	} else {
		r.stays = append(r.stays, stay{point.Span{From: from, To: to}, r.keys[start:], passes})
	}
}

// stayAfter returns the first stay that ends after a time, or nil.
func (r *roll) stayAfter(t int64) *stay {
	if len(r.stays) > 0 && r.stays[0].To > t {
		return &r.stays[0]
	}
	if i := sort.Search(len(r.stays), func(i int) bool { return r.stays[i].To > t }); i < len(r.stays) {
		return &r.stays[i]
	}
	return nil
}
