package trial

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The router's first attempt goes to a paused leader. The conflict is final if that leader is known to have had the first value.
func TestAConflictIsFinalThoughTheLeaderFails(t *testing.T) {
	for name, c := range map[string]struct {
		age         time.Duration
		otherRouter bool // has stored the first value, since this router last had an answer
		newRouter   bool // this router has had no answer yet
		want        point.Outcome
	}{
		"live":                    {want: point.Conflict},
		"late":                    {age: time.Minute, want: point.Conflict},
		"live, by another router": {otherRouter: true, want: point.Conflict},
		"late, by another router": {age: time.Minute, otherRouter: true, want: point.Conflict},
		"live, unproven":          {otherRouter: true, newRouter: true, want: point.Unavailable},
		"late, unproven":          {age: time.Minute, otherRouter: true, newRouter: true, want: point.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			inPoster(t, time.Hour, "", func(p *poster) {
				router, other := p.hosts[0], p.addHost("", cluster.Router)
				if c.newRouter {
					router = p.addHost("", cluster.Router)
				}
				p.live(5)
				first, at := router, p.stamp(c.age)
				if c.otherRouter {
					first = other
				}
				expect := func(h *host, at int64, value float64, want point.Outcome) {
					p.must(p.ask(h, func() error {
						if outcome := p.offer(h, at, loadField, value); outcome != want {
							t.Errorf("the value %v is %v, and should be %v", value, outcome, want)
						}
						return nil
					}))
				}
				expect(first, at, 1, point.Stored)
				expect(other, at-1, 3, point.Stored)
				group := router.node.Agent.View().Timeline.Place([]byte("a"), at).Group
				leader := other.node.Agent.LeaderAddr(group)
				p.hosts[slices.IndexFunc(p.hosts, func(h *host) bool { return h.Addr == leader })].process.Pause()
				expect(router, at, 2, c.want)
				expect(router, at, 2, point.Conflict)
			}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
		})
	}
}

// A leader that is cut off logs the first attempt, and its successor stores another value. A rebuilding could bring the first back.
func TestAConflictWithALaterLeadersValueIsNotFinal(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		slow, other := p.hosts[0], p.addHost("", cluster.Router)
		p.live(5)
		at := p.stamp(0)
		write := func(h *host, at int64, value float64) (outcome point.Outcome) {
			p.must(p.ask(h, func() error {
				outcome = p.offer(h, at, loadField, value)
				return nil
			}))
			return outcome
		}
		p.require(write(slow, at-1, 1) == point.Stored, "the router cannot write")
		leader := p.leaderOf(slow, at)
		for _, h := range p.hosts {
			if h != leader {
				p.Cut(leader.Addr, h.Addr)
			}
		}
		p.Go(func() {
			p.Sleep(100 * time.Millisecond)
			slow.process.Pause()
			p.Sleep(time.Second)
			p.require(write(other, at, 2) == point.Stored, "the new leader has not stored the other value")
			slow.process.Resume()
		})
		outcome := write(slow, at, 1)
		p.require(outcome == point.Unavailable, "the first value is %v", outcome)
	})
}
