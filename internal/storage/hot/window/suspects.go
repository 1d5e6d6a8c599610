package window

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// row is what is stored of one point.
type row struct {
	found     bool
	partition uint32
	point.Sparse
}

// sought is a suspect that only a read of the files can settle. It has its meter's id at hand, so that sorting misses no cache.
type sought struct {
	placed
	key uint64 // the id's point.LeadKey
	id  []byte
}

// applySuspects settles the suspects of a sheet that memory knows enough of, and leaves the others to be sought. That cannot change the
// outcome of an earlier one of the same point which is sought: either nothing is known of the point, or that one has a field that the files
// lack, and then no later one with such a field is settled here either.
func (a *applier) applySuspects(in *sheet.Sheet) (err error) {
	probes := a.probeSuspects()
	for i := 0; i < len(probes) && err == nil; i++ {
		s, p := a.suspects[i], &probes[i]
		holder, packed := a.findInMemory(s), a.packedRow(in, s)
		switch {
		case holder != nil:
			err = a.settle(s, holder)
		case p.Unknown:
			a.sought = append(a.sought, sought{s, point.LeadKey(p.ID), p.ID})
		case p.Row == nil && packed != nil:
			m, time := a.version.live(), a.pts.Times[s.at]
			err = m.put(s.meter, a.pts.Partitions[s.at], a.packed.frame, packed)
			a.added++
			m.count(1, time, time, time)
		case p.Row == nil:
			err = a.settle(s, nil)
		case packed != nil && a.packed.Layout == p.Frame.Layout && p.Frame.SameValues(p.Row, packed):
			a.outcomes[s.at] = point.Repeat
		default:
			err = a.settleRecalled(s, p)
		}
	}
	return err
}

// probeSuspects returns what the recalled pages say of each suspect.
func (a *applier) probeSuspects() []run.Probe {
	probes, filed := a.probes[:len(a.suspects)], a.filed[:0]
	for i, s := range a.suspects {
		if probes[i] = (run.Probe{}); a.mayBeInFiles(s) {
			time := a.pts.Times[s.at]
			probes[i].Want, filed = run.Want{ID: a.idOf(s), From: time, To: time + 1, Number: s.meter}, append(filed, &probes[i])
		}
	}
	if len(filed) > 0 {
		a.searcher.follow(&a.version.contents)
		a.searcher.probe(&a.version.contents, filed, a.overlapBelow.Load())
	}
	return probes
}

// packedRow returns the words that applyShape has made of a suspect, or nil if they are not at hand.
func (a *applier) packedRow(in *sheet.Sheet, s placed) []uint64 {
	p, i := &a.packed, s.at-in.From
	if len(in.Shapes) > 1 || i < len(p.Misfit) && p.Misfit[i] {
		return nil
	}
	return p.Rows[i*p.Words:][:p.Words]
}

// settleRecalled settles a suspect that a probe has found. One with a further field may be written again, and only the file has its partition.
func (a *applier) settleRecalled(s placed, p *run.Probe) error {
	a.stored.found = true
	p.Frame.Join(&a.stored.Sparse, p.Row)
	if a.pts.Row(&a.offered, s.at); a.offered.Fields&^a.stored.Fields != 0 {
		a.sought = append(a.sought, sought{s, point.LeadKey(p.ID), p.ID})
		return nil
	}
	return a.settle(s, nil)
}

func (a *applier) mayBeInFiles(s placed) bool {
	time := a.pts.Times[s.at]
	unseen := time < a.blindBelow
	return time < a.version.filesBelow && (unseen || a.version.live().table.MayBeFiled(s.meter, time))
}

// findInMemory sets stored to what the memtables have of a point, and returns the one that has it, or nil. A point that
// gains fields is written again whole, so the latest has all of it.
func (a *applier) findInMemory(s placed) *memtable {
	stored := &a.stored
	stored.found, stored.Fields = false, 0
	time, live := a.pts.Times[s.at], a.version.live()
	for _, m := range slices.Backward(a.version.memtables) {
		if !m.overlaps(time, time+1) {
			continue
		}
		meter := s.meter
		if m.table != live.table {
			meter = m.table.Find(a.idOf(s))
		}
		if m.find(stored, meter, time, false); stored.found {
			return m
		}
	}
	return nil
}

// applySought reads the files with no lock held, and in their own order, so that neighbours share a page.
func (a *applier) applySought() (unread error) {
	times := a.pts.Times
	slices.SortFunc(a.sought, func(x, y sought) int {
		switch {
		case x.key != y.key:
			return cmp.Compare(x.key, y.key)
		case x.meter != y.meter:
			return bytes.Compare(x.id, y.id)
		}
		return cmp.Or(cmp.Compare(times[x.at], times[y.at]), x.at-y.at)
	})
	a.wanted = a.wanted[:0]
	for _, s := range a.sought {
		a.wanted = append(a.wanted, run.Want{ID: s.id, From: times[s.at], To: times[s.at] + 1, Number: s.meter})
	}
	a.searcher.begin(&a.version.contents, a.wanted)
	defer a.searcher.end()
	for i, s := range a.sought {
		if i%run.MaxAhead == 0 {
			a.yield()
			a.searcher.readAhead(a.wanted[i:min(i+run.MaxAhead, len(a.wanted))])
		}
		holder := a.findInMemory(s.placed)
		if holder == nil {
			if err := a.searcher.find(&a.stored, &a.wanted[i], a.overlapBelow.Load(), a.packed.Layout); err != nil {
				a.outcomes[s.at], unread = point.Unavailable, fmt.Errorf("%w: %w", ErrUnread, err)
				continue
			}
		}
		a.lock.Lock()
		err := a.settle(s.placed, holder)
		a.lock.Unlock()
		if err != nil {
			return err
		}
	}
	return unread
}

// settle sets a suspect's outcome, given which memtable has what is stored of it, and stores what is new.
func (a *applier) settle(s placed, holder *memtable) error {
	stored, time, m := &a.stored, a.pts.Times[s.at], a.version.live()
	a.pts.Row(&a.offered, s.at)
	a.outcomes[s.at] = join(&stored.Sparse, &a.offered)
	switch {
	case a.outcomes[s.at] != point.Stored:
		return nil
	case !stored.found:
		stored.partition = a.pts.Partitions[s.at]
		a.added++
	case holder == m:
		m.find(stored, s.meter, time, true)
	default:
		a.amendedBelow.Store(max(a.amendedBelow.Load(), time+1))
		if time < a.lateBelow {
			a.overlapBelow.Store(max(a.overlapBelow.Load(), time+1))
		}
	}
	err := a.put(s.meter, stored.partition, time, &stored.Sparse)
	m.count(1, time, time, time)
	return err
}

// join gives a point the offered fields that it lacks, and returns the outcome of that offer. After a Conflict the point is arbitrary.
func join(stored, offered *point.Sparse) point.Outcome {
	outcome := point.Repeat
	for field := range offered.Fields.All() {
		if !stored.Fields.Has(field) {
			stored.Set(field, offered.Values[field])
			outcome = point.Stored
		} else if stored.Values[field] != offered.Values[field] {
			return point.Conflict
		}
	}
	return outcome
}
