package window

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestATableIsThinnedOnlyOnceACopyOfItFits(t *testing.T) {
	const meters = 10_000
	r := newRig(t, time.Second)
	var rows []reading
	for i := range int64(meters) {
		rows = append(rows, reading{key: key{fmt.Sprintf("%0100d", i), (i + 1) * int64(time.Second)}, partition: 1})
		rows[i].values = [...]point.Value{point.Zero, point.Missing, point.Missing}
	}
	r.require(point.Stored, rows)
	whole := r.window.TableBytes()
	r.cfg.Shared.LimitTables(whole * 3 / 2)
	for _, step := range []struct {
		left    int64
		thinned bool
	}{{meters * 3 / 10, false}, {meters * 7 / 10, true}} {
		r.window.RaiseFloor(step.left * int64(time.Second))
		_, err := r.window.Maintain()
		check(err)
		if flushAlone(r.window); r.window.TableBytes() < whole != step.thinned {
			t.Errorf("after %d meters have left, the table has gone from %d to %d bytes", step.left, whole, r.window.TableBytes())
		}
	}
}
