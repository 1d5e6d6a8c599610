package trial

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestARecoveryTakesEachChangeOfKindByItself(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		t.dropsOrder = func(o cluster.LackedOrder) bool { return o.Effect == "set field-kind load=energy" }
		router, _ := t.recoverControlFromBefore(func(via *host) {
			for _, order := range []string{"load=energy", "voltage=power", "voltage=power_end"} {
				name, text, _ := strings.Cut(order, "=")
				kind, err := point.ParseFieldKind(text)
				t.check("the test", err)
				t.insist(via, "setting a kind", func() error {
					view, err := via.node.Agent.Fresh(readTimeout)
					if err != nil {
						return err
					}
					to := view.Settings
					to.SetKinds(cluster.FieldKinds{name: kind})
					return via.node.Agent.Configure(view.Settings, to)
				})
			}
		})
		if kinds := router.node.Agent.View().Settings.FieldKinds; kinds["load"].String() == "energy" || kinds["voltage"].String() != "power_end" {
			test.Errorf("the kinds are %v", kinds)
		}
	})
}
