package window

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

// Three windows take turns to lead. Each misses some entries, and is now and then put back to its last checkpoint, so their tables differ.
func TestANumberNeverNamesAnotherMeter(t *testing.T) {
	const lateWindow = 20 * time.Second
	p := &population{Rand: rand.New(rand.NewPCG(1, 0)), grain: 1e6, size: 300, oddShare: 1000}
	rigs := []*rig{newRig(t, lateWindow), newRig(t, lateWindow), newRig(t, lateWindow)}
	models, saved, leader := []model{{}, {}, {}}, []model{{}, {}, {}}, 0
	for second := range int64(150) {
		now := 1e18 + second*1e9
		if p.IntN(10) == 0 {
			leader = p.IntN(len(rigs))
		}
		for rows := range slices.Chunk(p.round(now), 100) {
			sheets, outcomes := sheetsOf(batchOf(rows), rigs[leader].window), make([]point.Outcome, len(rows))
			for i, r := range rigs {
				if p.IntN(5) == 0 {
					continue
				}
				_, err := r.window.Apply(sheets, outcomes)
				check(err)
				for n, row := range rows {
					if want := models[i].apply(row, r.window.Floor()); outcomes[n] != want {
						t.Fatalf("%+v is %v, want %v", row, outcomes[n], want)
					}
				}
			}
		}
		for i, r := range rigs {
			r.window.RaiseFloor(now - int64(lateWindow))
			r.maintain()
			if p.IntN(5) == 0 {
				r.state, saved[i] = flushAlone(r.window), maps.Clone(models[i])
			} else if p.IntN(20) == 0 {
				r.reopen()
				models[i] = maps.Clone(saved[i])
			}
		}
	}
	for i, r := range rigs {
		r.verify(models[i], everything, 1e10)
	}
}

// renamed numbers the points of a sheet as a window does some others.
type renamed struct {
	window *Window
	as     []reading
}

func (r renamed) Number(_ *batch.Points, numbers []uint32) uint64 {
	return r.window.Number(batchOf(r.as), numbers)
}

// goesByNumbers reports whether a window takes a leader's numbers without looking at the ids, which it shows with a sheet that lies.
func goesByNumbers(w, leader *Window) bool {
	known, other := reports(0, 5, 6), reports(0, 5, 6)
	other[0].meter = fmt.Sprint("never seen ", w.Stats().Meters)
	outcomes := make([]point.Outcome, 1)
	_, err := w.Apply(sheetsOf(batchOf(other), renamed{leader, known}), outcomes)
	check(err)
	return outcomes[0] == point.Repeat
}

func TestAReplicaTrustsANumberOnceItHasSeenItsID(t *testing.T) {
	leader, follower := newRig(t, time.Minute), newRig(t, time.Minute)
	follower.require(point.Stored, reports(0, 100, 103)) // so it numbers differently
	both := func(sheets *sheet.Points) {
		for _, r := range []*rig{leader, follower} {
			_, err := r.window.Apply(sheets, make([]point.Outcome, sheets.Len()))
			check(err)
		}
	}
	both(sheetsOf(batchOf(reports(0, 0, 10)), nil))
	both(sheetsOf(batchOf(reports(1, 0, 10)), nil))
	both(sheetsOf(batchOf(reports(2, 0, 10)), leader.window))
	if !goesByNumbers(leader.window, leader.window) || !goesByNumbers(follower.window, leader.window) {
		t.Error("a replica looks up an id whose number it knows")
	}
	if goesByNumbers(leader.window, follower.window) {
		t.Error("a replica trusts a number of a table that it has not met")
	}
}

func TestPointsAreNumberedWhileOthersAreAppliedAndTheTableIsThinned(t *testing.T) {
	const lateWindow = 10 * time.Second
	type call struct {
		rows   []reading
		sheets *sheet.Points
	}
	r, m, calls := newRig(t, lateWindow), model{}, make(chan call, 4)
	go func() {
		defer close(calls)
		p := &population{Rand: rand.New(rand.NewPCG(2, 0)), grain: 1e6, size: 600, oddShare: 1000}
		for second := range int64(100) {
			rows := p.round(1e18 + second*1e9)
			calls <- call{rows, sheetsOf(batchOf(rows), r.window)}
		}
	}()
	now := int64(1e18)
	for c := range calls {
		_, err := r.window.Apply(c.sheets, make([]point.Outcome, len(c.rows)))
		check(err)
		for _, row := range c.rows {
			m.apply(row, r.window.Floor())
		}
		now += 1e9
		r.window.RaiseFloor(now - int64(lateWindow))
		if r.maintain(); now%3e9 == 0 {
			flushAlone(r.window)
		}
	}
	r.verify(m, everything, 1e10)
}

func TestACallIsNumberedWhileApplyHoldsTheWindow(t *testing.T) {
	r := newRig(t, time.Minute)
	r.require(point.Stored, reports(0, 0, 10))
	r.require(point.Stored, reports(1, 0, 10))
	r.window.lock.Lock()
	defer r.window.lock.Unlock()
	numbers := make([]uint32, 10)
	if r.window.Number(batchOf(reports(2, 0, 10)), numbers) == 0 || numbers[9] != 9 {
		t.Errorf("the numbers are %v", numbers)
	}
}
