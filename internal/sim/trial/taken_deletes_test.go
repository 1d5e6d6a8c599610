package trial

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
)

func TestTakenDeletesBringNoMoreMetersIntoTheViewThanItsLimit(test *testing.T) {
	const deletes, each = 2, editlog.MaxDeleteBytes * 2 / 3 / point.MaxMeterLen
	play(test, controlOnStores(3, 2), func(t *trial) {
		at := t.daysAgo(30)
		t.importKept(t.with(cluster.Router)[0], at)
		router, _ := t.recoverControlFromBefore(func(via *host) {
			for i := range deletes {
				request := deleteOf(fmt.Sprint("other-", i), point.AlignDown(t.daysAgo(20), int64(time.Hour)))
				for n := range each {
					request.Meters = append(request.Meters, fmt.Sprintf("%0*d", point.MaxMeterLen, i*each+n))
				}
				if i == deletes-1 {
					request.Meters[0] = "kept"
				}
				t.insist(via, "deleting", func() error {
					_, err := via.node.Edits.Begin(request)
					return err
				})
			}
		})
		if room := editlog.RoomIn(router.node.Agent.View()); room < 0 {
			test.Errorf("the view has %d bytes of meters too many", -room)
		}
		if values, _ := t.readKept(router, at, loadField); values != 0 || router.node.Agent.View().Edits.LastDelete != deletes+1 {
			test.Errorf("%d erased values are read", values)
		}
	})
}

func TestARepeatedAttemptAtARecoveryGetsTheFirstOnesAnswer(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		survivor, router := t.hosts[0], t.with(cluster.Router)[0]
		t.Sleep(5 * time.Second)
		putBack := t.copyDisks()
		t.eraseMeter(router, "kept")
		putBack(t.hosts[1], t.hosts[2])
		t.onEvent = func(*host) { clear(t.elected) } // A rebuilt group counts its terms anew.
		t.cold.Gateway = func(name string, _ func() error) bool {
			if strings.HasPrefix(name, "wattshed-orders-") { // That is the seal, after which the answer is lost.
				mend := t.Cut(survivor.Addr, router.Addr)
				t.Go(func() { t.Sleep(5 * time.Second); mend() })
				t.cold.Gateway = nil
			}
			return false
		}
		t.check("the recovery", t.askWithin(2*time.Minute, router, func() error {
			plan, err := t.chooseOrders(router, cluster.RecoverRequest{Without: []string{t.hosts[1].Name, t.hosts[2].Name}, Stopped: true})
			if err == nil && (len(plan.Orders) != 1 || plan.Orders[0].Outcome != "taken") {
				return fmt.Errorf("the answer has the orders %v", plan.Orders)
			}
			return err
		}))
	})
}
