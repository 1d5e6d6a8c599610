package trial

import (
	"context"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

func TestTheHorizonIgnoresABriefJumpAsControlResumesLate(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		members := t.with(cluster.Control)
		mend := t.sever(members, members)
		t.restart(t.hosts, time.Second)
		t.Sleep(cluster.HorizonPatience)
		setClocks(members, time.Hour)
		mend()
		t.Sleep(3 * time.Second)
		setClocks(members, 0)
		t.await("writing", recoveryLimit, t.writeEverywhere)
		if ahead := time.Duration(t.routersView().Clock.Horizon - t.Now()); ahead > time.Minute {
			test.Errorf("the horizon is %v ahead", ahead)
		}
	})
}

func TestTheFeedGoesOnAfterARecoveryThatFollowsAMendedJump(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		setClocks(t.hosts, time.Hour)
		t.restart(t.hosts, time.Second)
		t.Sleep(2 * cluster.HorizonPatience)
		setClocks(t.hosts, 0)
		t.Sleep(2 * cluster.HorizonPatience)
		router, lost := t.recoverControlFromBefore(func(*host) {})
		t.bringBack(router, lost[:2])
		at := t.Now()
		t.writeKept(router, "load", at)
		t.Sleep(2 * time.Minute)
		t.insist(router, "following the feed", func() error {
			given := false
			answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: at, To: t.Now()}}.Reduced(plan.Changes{UpToFinal: true}))
			if _, err = rowsOf(answer, err, func(rows *query.Rows, i int) { given = given || rows.Times[i] == at }); err == nil && !given {
				test.Errorf("the feed up to %s skips the point of %s", clock(answer.To), clock(at))
			}
			return err
		})
	}, func(s *cluster.Settings) { s.LateWindow = 6 * time.Second })
}

func TestStoresThatRestartPledgeNothingByAMendedJumpThatNoPointBore(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		t.Sleep(3 * time.Second)
		setClocks(t.hosts, time.Hour)
		t.Sleep(2 * cluster.HorizonPatience)
		setClocks(t.hosts, 0)
		t.restart(t.with(cluster.Store)[:1], time.Second)
		t.Sleep(time.Second) // It hears control's live time, but not often enough to trust its own count.
		t.Go(func() { t.restart(t.with(cluster.Control), 12*time.Second) })
		t.Sleep(10 * time.Second)
		for _, h := range t.with(cluster.Store) {
			if ahead := time.Duration(h.node.Agent.HeldPledge(t.with(cluster.Store)[1].Name).Below - t.Now()); ahead > time.Minute {
				test.Errorf("%s holds a pledge that is %v ahead", h.Name, ahead)
			}
		}
		t.await("changing the scheme", recoveryLimit, func() error { return t.move(t.anyRouter(), t.meters[0]) })
	})
}
