package trial

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// correct replaces the load of one point. It consents to undoing a delete only if the point is erased.
func (p *poster) correct(at int64) {
	values, request := p.want[at], cluster.EditRequest{RequestID: fmt.Sprint(p.Now()), Kind: cluster.EditReplace}
	if _, stands := p.want[at]; !stands {
		request.Restores = point.MaxEdit
	}
	values[loadField] += 1000
	p.run("replacing", func(h *host) error {
		number, err := h.node.Edits.Begin(request)
		if err != nil {
			return err
		}
		line := fmt.Appendf(nil, "r,meter=a load=%v %d\n", values[loadField], at)
		staged, err := importer.New(h.node.Agent).StageLines(importer.PieceID{Edit: number, Piece: 1}, line, time.Nanosecond)
		if err == nil && staged.Accepted != 1 {
			err = fmt.Errorf("the line gets %+v", staged)
		}
		return err
	})
	p.want[at], p.corrections[at] = values, append(p.corrections[at], [2]float64{p.want[at][loadField], values[loadField]})
}

// unknownLoad stands for an old value of which the history says that there may have been one.
const unknownLoad = -1

// keepsHistory requires the history to have each correction that is not erased, once. A known loss does not excuse it.
func (p *poster) keepsHistory() {
	p.run("reading the history", func(h *host) error {
		page, err := h.reader.History(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{"a"}, To: p.Now()}, Limit: 1000}, trail.Position{})
		if err != nil {
			return err
		}
		defer page.Close()
		found := map[int64][][2]float64{}
		for _, c := range page.Changes {
			load, old := c.Fields[0], 0.0
			if load.Old.Count > 0 {
				old = load.Old.Sum.Float()
			}
			if load.Old.Count == 0 && c.Uncertain {
				old = unknownLoad
				p.require(len(page.Warnings) > 0, "the history has no warning")
			}
			found[c.Time] = append(found[c.Time], [2]float64{old, load.New.Sum.Float()})
		}
		p.require(maps.EqualFunc(found, p.corrections, slices.Equal), "the history has %v, and should have %v", found, p.corrections)
		return nil
	})
}

// editEveryKind corrects and erases points of a block, an annex and the open window, and restores one. It returns their first loads.
func (p *poster) editEveryKind(onTime []int64, late [2]int64) (old map[int64]float64) {
	old = map[int64]float64{}
	corrected, erased := []int64{onTime[0], late[0], onTime[len(onTime)-2]}, []int64{onTime[1], onTime[2], late[1], onTime[len(onTime)-1]}
	for _, at := range slices.Concat(corrected, erased) {
		old[at] = p.want[at][loadField]
	}
	for _, at := range erased {
		p.erase("a", at, at+1)
	}
	for _, at := range append(corrected, corrected[0], erased[0]) {
		p.correct(at)
	}
	return old
}

// keepsEdits requires that the wanted points stand, and that the old ones are conflicts.
func (p *poster) keepsEdits(old map[int64]float64) {
	p.holds()
	for _, at := range slices.Sorted(maps.Keys(old)) {
		p.run("resending", func(h *host) error {
			outcome := p.offer(h, at, loadField, old[at])
			if p.require(outcome != point.Stored, "the old value of %s is accepted", clock(at)); outcome != point.Conflict {
				return fmt.Errorf("it is %v", outcome)
			}
			return nil
		})
	}
	p.holds()
	p.keepsHistory()
}

// awaitNoLoss waits until no group is known to lack a point.
func (p *poster) awaitNoLoss() {
	p.await("ending the known losses", 3*time.Minute, func() error {
		for _, g := range p.hosts[0].node.Agent.View().Groups {
			if len(g.Losses) > 0 {
				return fmt.Errorf("group %d has %+v", g.ID, g.Losses)
			}
		}
		return nil
	})
}

func inEditedPoster(t *testing.T, coldURL string, script func(p *poster, edit func() map[int64]float64)) {
	inPoster(t, time.Hour, coldURL, func(p *poster) {
		onTime := p.live(20)
		late := [2]int64{p.post(0), p.post(time.Minute)}
		script(p, func() map[int64]float64 {
			old := p.editEveryKind(onTime, late)
			p.keepsEdits(old)
			return old
		})
	})
}

func TestEditsOutlastARestore(t *testing.T) {
	t.Run("of a backup", func(t *testing.T) {
		inEditedPoster(t, "", func(p *poster, edit func() map[int64]float64) {
			old := edit()
			last := p.lastEdit()
			p.backUp(0)
			target, _ := p.restoreFrom(p.buckets[backupURL])
			target.keepsEdits(old)
			target.erase("b", 0, math.MaxInt64)
			target.require(target.lastEdit().Number == last.Number+1, "edit %d follows edit %d", target.lastEdit().Number, last.Number)
		})
	})
	t.Run("of a backup with only a correction", func(t *testing.T) {
		inPoster(t, time.Hour, "", func(p *poster) {
			p.correct(p.live(3)[0])
			p.backUp(0)
			target, _ := p.restoreFrom(p.buckets[backupURL])
			target.holds()
			target.keepsHistory()
		})
	})
	t.Run("of the cold store", func(t *testing.T) {
		inEditedPoster(t, posterURL, func(p *poster, edit func() map[int64]float64) {
			old := edit()
			p.Sleep(3 * posterWindow)
			target, _ := p.restoreFrom(p.cold)
			target.keepsEdits(old)
		})
	})
}

// The cold store has the old values in copies of blocks and annexes, and the corrections in later copies.
func TestEditsOutlastTheLossOfEveryDisk(t *testing.T) {
	inEditedPoster(t, posterURL, func(p *poster, edit func() map[int64]float64) {
		old := edit()
		p.Sleep(3 * posterWindow)
		p.rebuild(nil)
		p.Sleep(time.Minute)
		for _, loss := range p.hosts[0].node.Agent.View().Groups[1].Losses {
			p.require(len(loss.GivenUp) > 0 || loss.Shown.Index != 0, "a copy's points are called lost: %+v", loss)
		}
		p.keepsEdits(old)
	})
}

func (p *poster) stop(hosts ...*host) {
	for _, h := range hosts {
		h.keptDown++
		h.machine.CutPower()
	}
}

func (p *poster) start(hosts ...*host) {
	for _, h := range hosts {
		h.keptDown--
	}
}

// salvage has the groups rebuilt without what lost does. The stores that have it return once meanwhile has run.
func (p *poster) salvage(lost, meanwhile func()) {
	stores := p.with(cluster.Store)
	p.stop(stores[2])
	lost()
	p.stop(stores[:2]...)
	p.start(stores[2])
	p.recoverGroups()
	p.Sleep(10 * time.Second)
	meanwhile()
	p.start(stores[:2]...)
	p.Sleep(10 * time.Second)
	p.awaitNoLoss()
}

func TestSalvageNeitherUndoesNorLosesAnEdit(t *testing.T) {
	for name, checkpointed := range map[string]time.Duration{"a log": 0, "a checkpoint": 3 * posterWindow} {
		t.Run("edits from "+name, func(t *testing.T) {
			inEditedPoster(t, "", func(p *poster, edit func() map[int64]float64) {
				var old map[int64]float64
				p.salvage(func() {
					old = edit()
					p.Sleep(checkpointed)
				}, func() {})
				p.keepsEdits(old)
			})
		})
		t.Run("old values from "+name, func(t *testing.T) {
			inPoster(t, time.Hour, "", func(p *poster) {
				var onTime []int64
				var late [2]int64
				var old map[int64]float64
				p.salvage(func() {
					onTime, late = p.live(6), [2]int64{p.post(0), p.post(time.Minute)}
					p.Sleep(checkpointed)
				}, func() { old = p.editEveryKind(onTime, late) })
				for _, steps := range p.corrections {
					steps[0][0] = unknownLoad // The first replace of each point came while that was lost.
				}
				p.keepsEdits(old)
				p.run("listing the disputes", func(h *host) error {
					listed, _, _, err := h.node.Edits.Disputes(nil)
					p.require(len(listed) == 0, "values that were corrected are disputed: %v", listed)
					return err
				})
			})
		})
	}
}
