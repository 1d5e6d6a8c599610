package promql

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestASeriesHasALabelThatItsExpressionAlsoWrites(t *testing.T) {
	n := newNetwork(0)
	for _, expr := range []string{
		`sum by (feeder) (load) or label_replace(vector(0), "feeder", "spare", "", "")`,
		`sum by (feeder) (load) > on (feeder) label_replace(vector(-1000), "feeder", "F1", "", "")`,
		`label_replace(load, "feeder", "was $1", "feeder", "(.+)")`,
		`sum by (feeder) (label_replace(load, "feeder", "northern", "meter", "north/.*"))`,
		`sum by (region) (label_join(load, "region", "-", "region", "feeder"))`,
		`count by (feeder) (load) or count_values("feeder", vector(7))`,
		`sum by (hostname) (load) or label_replace(vector(0), "hostname", "spare", "", "")`,
	} {
		r := every(0, 0, 1800)
		r.Expr = expr
		n.check(t, r)
	}
	const ownLabel = `sum by (Feeder) (label_replace(load, "Feeder", "$1", "meter", "(.).*"))`
	if got := outcome(t, n.engine, every(0, 0, 1800), ownLabel); !strings.Contains(got, "answered []") {
		t.Errorf("%s was %s", ownLabel, got)
	}
}

// labelless is a cluster whose labels cannot be read.
type labelless struct{ *querytest.Cluster }

func (l labelless) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if kind == rpc.KindLabels {
		return nil, rpc.Errorf(rpc.Failed, "the cold store is away")
	}
	return l.Cluster.CallGroup(group, kind, timeout, body...)
}

func TestALabelThatIsOnlyWrittenIsNotRead(t *testing.T) {
	engine, c := switched()
	without := NewEngine(query.NewReader(sched.Real{}, labelless{c}))
	for _, expr := range []string{
		`label_replace(avg_over_time(load[10m]), "feeder", "all", "", "")`, `label_join(rate(load[10m]), "feeder", "-", "meter")`,
		`sum by (feeder) (label_replace(max_over_time(load[10m]), "feeder", "$1", "meter", "(.).*"))`,
		`sum by (site) (label_replace(load, "site", "$1", "meter", "(.*)"))`, `count by (value) (count_values("value", load))`,
	} {
		if got := outcome(t, engine, every(0, 0, 900), expr) + outcome(t, without, every(0, 0, 900), expr); got != "answered []answered []" {
			t.Errorf("%s was %s", expr, got)
		}
	}
	const inPart = `sum by (site) (label_replace(load, "site", "$1", "meter", "(.*)/.*"))`
	if got := outcome(t, without, every(0, 0, 900), inPart); !strings.HasPrefix(got, "answered [the cluster's labels cannot be read") {
		t.Errorf("%s was %s", inPart, got)
	}
}
