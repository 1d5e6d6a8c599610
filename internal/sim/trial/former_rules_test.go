package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestARouterThatWritesByADetourStoresNothingByFormerRules(t *testing.T) {
	checkFormerRules(t, cluster.NewestFormat)
}

func TestARouterThatMissedTheRiseOfTheFormatStoresNothingByFormerRules(t *testing.T) {
	checkFormerRules(t, cluster.FormatNamedRules-1)
}

// checkFormerRules cuts a router off while its view has some format.
func checkFormerRules(t *testing.T, format cluster.Format) {
	inPoster(t, time.Hour, "", func(p *poster) {
		others, far := p.hosts, p.addHost("", cluster.Router)
		p.addHost("", cluster.Router)
		p.live(5)
		at := p.stamp(2 * time.Second)
		offer := func() (outcome point.Outcome) {
			at++
			p.must(p.ask(far, func() error {
				if result := far.router.Write(fmt.Appendf(nil, "r,meter=b,phase=L1 load=7 %d\n", at), time.Nanosecond); result.Accepted == 0 {
					outcome = result.Refused[0].Reason
				}
				return nil
			}))
			return outcome
		}
		(&trial{site: p.site}).sever([]*host{far}, others)
		p.Sleep(time.Second)
		far.node.Agent.View().Format = format
		p.must(p.configure(func(s *cluster.Settings) { s.IgnoreTags = cluster.Names{"phase", "host"} }))
		p.await("writing by rules that are only stricter", time.Minute, func() error {
			if outcome := offer(); outcome != point.Stored {
				return fmt.Errorf("the line is %v", outcome)
			}
			return nil
		})
		p.await("changing the tags", time.Minute, func() error {
			return p.configure(func(s *cluster.Settings) { s.FieldTags = cluster.Names{"phase"} })
		})
		for range 10 {
			outcome := offer()
			p.require(outcome.Retryable(), "a line that was read by the former rules is %v", outcome)
		}
	}, func(s *cluster.Settings) { s.IgnoreTags = cluster.Names{"phase"} })
}
