package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

// requestPoints is enough for a leader to remember their request.
const requestPoints = 8

func linesOf(at int64, load int) (body []byte) {
	for i := range int64(requestPoints) {
		body = fmt.Appendf(body, "r,meter=a load=%d %d\n", load, at+i)
	}
	return body
}

// acceptedOf sends the same request whenever it is called, and returns how many of its lines are acknowledged.
func acceptedOf(via *host, at int64) int {
	return via.router.Write(linesOf(at, 1), time.Nanosecond).Accepted
}

// inResend stores a request of some age, and gives a script its stamp and a router of its own.
func inResend(t *testing.T, age time.Duration, script func(p *poster, writer *host, at int64)) {
	inPoster(t, time.Hour, "", func(p *poster) {
		writer := p.addHost("", cluster.Router)
		p.live(5)
		at := p.stamp(age) + 1
		p.must(p.ask(writer, func() error {
			p.require(acceptedOf(writer, at) == requestPoints, "the router cannot write")
			return nil
		}))
		script(p, writer, at)
	}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
}

// requireResendsRefused sends an erased or replaced request again and again for some seconds, and then requires that it is a conflict.
func (p *poster) requireResendsRefused(writer *host, at int64, mend func()) {
	for range 150 {
		writer.process.Go(func() { p.require(acceptedOf(writer, at) == 0, "lines that are not stored are acknowledged") })
		p.Sleep(20 * time.Millisecond)
	}
	mend()
	p.Sleep(10 * time.Second)
	p.must(p.ask(writer, func() error {
		outcome := p.offer(writer, at, loadField, 1)
		p.require(outcome == point.Conflict, "in the end the line is %v", outcome)
		return nil
	}))
}

// cutFromStores drops what a host sends to the other stores.
func (p *poster) cutFromStores(from *host) (mend func()) {
	var mends []func()
	for _, to := range p.with(cluster.Store) {
		mends = append(mends, p.Cut(from.Addr, to.Addr))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// failOver stops a leader whose followers have yet to hear of its last commit. Its successor cannot commit for a while, and so learn of that.
func (p *poster) failOver(leader *host) {
	p.stop(leader)
	elected := func(h *host) bool {
		return h.up() && slices.ContainsFunc(h.node.Host.Replicas(), func(r *consensus.Replica) bool { return r.Redirect() == nil })
	}
	p.Go(func() {
		stores := p.with(cluster.Store)
		for !slices.ContainsFunc(stores, elected) {
			p.Sleep(100 * time.Microsecond)
		}
		mend := p.cutFromStores(stores[slices.IndexFunc(stores, elected)])
		p.Sleep(900 * time.Millisecond)
		mend()
	})
}

func TestADeposedLeaderJudgesNoLatePoint(t *testing.T) {
	inResend(t, time.Minute, func(p *poster, writer *host, at int64) {
		leader := p.leaderOf(writer, at)
		var mends []func()
		for _, h := range p.hosts {
			for _, side := range []*host{leader, writer} {
				if h != leader && h != writer {
					mends = append(mends, p.Cut(h.Addr, side.Addr), p.Cut(side.Addr, h.Addr))
				}
			}
		}
		p.erase("a", at, at+requestPoints)
		p.requireResendsRefused(writer, at, func() {
			for _, mend := range mends {
				mend()
			}
		})
	})
}

func TestANewLeaderJudgesLatePointsByAllThatWasCommitted(t *testing.T) {
	inResend(t, time.Minute, func(p *poster, writer *host, at int64) {
		leader := p.leaderOf(writer, at)
		// The piece of a replace is the last entry that the leader commits.
		request, via := cluster.EditRequest{RequestID: "correction", Kind: cluster.EditReplace}, importer.New(p.hosts[0].node.Agent)
		p.run("correcting", func(h *host) error {
			edit, err := h.node.Edits.Begin(request)
			if err == nil {
				_, err = via.StageLines(importer.PieceID{Edit: edit, Piece: 1}, linesOf(at, 2), time.Nanosecond)
			}
			return err
		})
		p.failOver(leader)
		p.requireResendsRefused(writer, at, func() {})
	})
}

func TestAReturningLeaderTakesNoErasedRequestForARepeat(t *testing.T) {
	inResend(t, 0, func(p *poster, writer *host, at int64) {
		first := p.leaderOf(writer, at)
		first.process.Pause()
		p.live(2)
		second := p.leaderOf(p.hosts[0], at)
		p.require(second != first, "the lead has not moved")
		first.process.Resume()
		p.Sleep(time.Second)
		// Only the first can succeed the second, since the third lacks the delete.
		for _, third := range p.where(func(h *host) bool { return h != first && h != second && slices.Contains(h.Roles, cluster.Store) }) {
			p.Cut(second.Addr, third.Addr)
		}
		p.erase("a", at, at+requestPoints)
		p.failOver(second)
		p.requireResendsRefused(writer, at, func() {})
	})
}
