package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// The cold store names each disputed point, so that its stored value does not pass for certain. It has no value that a delete could not purge.
func TestADisputeOutlivesARestoreFromTheColdStore(t *testing.T) {
	var before, after int
	var last *edits.Dispute
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		disputed := p.live(3)[0]
		points := batch.Points{Fields: len(p.hosts[0].node.Agent.View().Settings.Fields)}
		points.Add(0, []byte("a"), disputed, []point.Value{point.Missing, point.FromFloat(-1), point.Missing})
		store := p.with(cluster.Store)[0]
		p.must(p.ask(store, func() error {
			replay := func(apply func([]byte, quarantine.Standing) error) error {
				return apply(entryOf(&points), quarantine.Standing{Surplus: true, Exact: true})
			}
			_, err := store.node.Store.Recovery.Salvage(quarantine.Surplus{Group: 1, Dir: "aside", DisputeClashes: true, Replay: replay})
			return err
		}))
		countOpen := func(p *poster) (open int) {
			p.run("listing", func(h *host) error {
				listed, _, _, err := h.node.Edits.Disputes(nil)
				open = len(listed)
				if last = nil; open > 0 {
					last = &listed[0]
				}
				return err
			})
			return open
		}
		p.live(int(3 * posterWindow / time.Second))
		before = countOpen(p)
		target, _ := p.restoreFrom(p.cold)
		target.run("reading", func(h *host) error {
			stamps, _, err := readStamps(h, point.Selector{From: disputed, To: disputed + 1})
			target.require(err != nil || len(stamps) == 1, "the disputed point is not restored")
			return err
		})
		if after = countOpen(target); last == nil {
			return
		}
		target.require(last.Meter == "a" && last.Time == disputed && last.LacksOther(), "the restored dispute is another, or has its value")
		target.run("settling", func(h *host) error {
			_, err := h.node.Edits.Settle([]string{last.Name}, true, "")
			target.require(rpc.CodeOf(err) == rpc.Conflict, "a value that is lost can be chosen")
			_, err = h.node.Edits.Settle([]string{last.Name}, false, "")
			return err
		})
		target.require(countOpen(target) == 0, "keeping the stored value leaves the dispute open")
	})
	if before != 1 {
		t.Fatalf("%d disputes are open before the restore", before)
	}
	if after != before {
		t.Errorf("%d disputes are open after the restore", after)
	}
}
