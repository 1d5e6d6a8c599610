package trial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// leaderOf returns the store that a router takes for the leader of the point of meter "a" at some time.
func (p *poster) leaderOf(router *host, at int64) *host {
	addr := router.node.Agent.LeaderAddr(router.node.Agent.View().Timeline.Place([]byte("a"), at).Group)
	return p.hosts[slices.IndexFunc(p.hosts, func(h *host) bool { return h.Addr == addr })]
}

// The leader stores a point, and fails before its answer can reach the router. The router's retry then finds the point erased.
func TestAWriteThatWasStoredAndThenErasedIsNoConflict(t *testing.T) {
	for name, age := range map[string]time.Duration{"live": 0, "late": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inPoster(t, time.Hour, "", func(p *poster) {
				writer := p.addHost("", cluster.Router)
				p.live(5)
				at := p.stamp(age)
				write := func(at int64) (outcome point.Outcome) {
					p.must(p.ask(writer, func() error {
						outcome = p.offer(writer, at, loadField, 1)
						return nil
					}))
					return outcome
				}
				p.require(write(at-1) == point.Stored, "the router cannot write")
				leader := p.leaderOf(writer, at)
				p.Cut(leader.Addr, writer.Addr)
				p.Go(func() {
					p.Sleep(50 * time.Millisecond)
					p.erase("a", at, at+1)
					p.stop(leader)
				})
				outcome := write(at)
				p.require(outcome == point.Unavailable, "the write that raced the delete is %v", outcome)
				outcome = write(at)
				p.require(outcome == point.Conflict, "its resend is %v", outcome)
			}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
		})
	}
}

// stageLoad sends one load of meter "a" under an edit, and returns its outcome.
func (p *poster) stageLoad(via *importer.Service, edit uint64, at int64, load float64) (outcome point.Outcome) {
	p.must(p.ask(p.hosts[0], func() error {
		staged, err := via.StageLines(importer.PieceID{Edit: edit, Piece: 1}, fmt.Appendf(nil, "r,meter=a load=%v %d\n", load, at), time.Nanosecond)
		if len(staged.Refused) > 0 {
			outcome = staged.Refused[0].Reason
		}
		return err
	}))
	return outcome
}

func (p *poster) beginImport() (number uint64) {
	request := cluster.EditRequest{RequestID: fmt.Sprint(p.Now()), Kind: cluster.EditImport}
	p.run("beginning an import", func(h *host) (err error) {
		number, err = h.node.Edits.Begin(request)
		return err
	})
	return number
}

// A leader that gave no answer may be one of another history, which has stored the line and is salvaged later.
func TestAnImportIsToldNoConflictAfterAnUnansweredAttempt(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		at, edit, via := p.live(3)[0], p.beginImport(), importer.New(p.hosts[0].node.Agent)
		p.leaderOf(p.hosts[0], at).process.Pause()
		outcome := p.stageLoad(via, edit, at, -1)
		p.require(outcome == point.Unavailable, "the line is %v", outcome)
		outcome = p.stageLoad(via, edit, at, -1)
		p.require(outcome == point.Conflict, "its resend is %v", outcome)
	})
}

// The attempt that got no answer may have stored the line while its time was still hot. If the retry staged it, the commit could refuse it
// for good, since its bucket may have other points too.
func TestAnImportStagesNothingAfterAnUnansweredAttempt(t *testing.T) {
	inPoster(t, 10*time.Second, posterURL, func(p *poster) {
		at, edit, via := p.live(20)[0], p.beginImport(), importer.New(p.hosts[0].node.Agent)
		p.require(p.stageLoad(via, edit, at+1, 1) == point.Stored, "a cold line is not staged")
		p.leaderOf(p.hosts[0], at).process.Pause()
		outcome := p.stageLoad(via, edit, at+2, 1)
		p.require(outcome == point.Unavailable, "the line is %v", outcome)
		outcome = p.stageLoad(via, edit, at+2, 1)
		p.require(outcome == point.Stored, "its resend is %v", outcome)
	})
}

func TestAnAbandonedImportFailsAndASlowOneGoesOn(t *testing.T) {
	breadth.FullOnly(t, "an hour of simulated time")
	inPoster(t, 3*time.Hour, "", func(p *poster) {
		slow, abandoned, via := p.beginImport(), p.beginImport(), importer.New(p.hosts[0].node.Agent)
		p.stageLoad(via, abandoned, p.stamp(0), 1)
		for round := range 3 {
			p.require(p.lastEdit().State == cluster.EditRunning, "after %d pauses the import is %+v", round, p.lastEdit())
			p.Sleep(21 * time.Minute)
			outcome := p.stageLoad(via, slow, p.stamp(0), 1)
			p.require(outcome == point.Stored, "the slow import's line is %v", outcome)
		}
		last := p.lastEdit()
		p.require(last.State == cluster.EditFailed && strings.Contains(last.Reason, "no call"), "the abandoned import is %+v", last)
	}, func(s *cluster.Settings) { s.LateWindow = 15 * time.Minute })
}
