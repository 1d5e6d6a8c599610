package trial

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

func (p *poster) retainCold(retention time.Duration) {
	p.await("lengthening the retention", time.Minute, func() error {
		return p.configure(func(s *cluster.Settings) { s.ColdRetention = retention })
	})
}

func TestARouterThatHasMissedALongerRetentionCallsNothingExpired(t *testing.T) {
	inPoster(t, time.Hour, posterURL, func(p *poster) {
		others, far := p.hosts, p.addHost("", cluster.Router)
		p.live(5)
		at := p.stamp(10 * time.Hour)
		read := func() error {
			return p.ask(far, func() error {
				answer, err := far.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: at, To: at + int64(time.Hour)}})
				if err == nil {
					defer answer.Close()
					p.require(answer.RetainedFrom == 0, "retained time is called expired")
				}
				return err
			})
		}
		mend := (&trial{site: p.site}).sever([]*host{far}, others)
		p.Sleep(time.Second)
		p.retainCold(100 * time.Hour)
		p.Sleep(3 * time.Second)
		p.require(read() != nil, "a router that is cut off has answered")
		mend()
		p.await("reading", time.Minute, read)
	}, func(s *cluster.Settings) { s.ColdRetention = 2 * time.Hour })
}

func TestErasedTimeStaysClosedOnceItsDeleteHasExpired(t *testing.T) {
	inPoster(t, 6*time.Second, posterURL, func(p *poster) {
		at := p.live(1)[0]
		p.erase("a", 0, at+1)
		p.await("dropping the record", 10*time.Minute, func() error {
			if edits := p.hosts[0].node.Agent.View().Edits; edits.DeletesDropped == 0 {
				return fmt.Errorf("it has %+v", edits)
			}
			return nil
		})
		p.retainCold(time.Hour)
		p.Sleep(5 * time.Second)
		for _, ago := range []time.Duration{0, time.Minute, 10 * time.Minute} {
			outcome := p.stageLoad(p.hosts[0].importer, p.beginImport(), at-int64(ago), 1)
			p.require(outcome == point.TooOld || outcome == point.Conflict, "a point in erased time is %v", outcome)
		}
	}, func(s *cluster.Settings) {
		s.LateWindow, s.ColdRetention, s.KeepRaw = 2*time.Second, 20*time.Second, false
	})
}
