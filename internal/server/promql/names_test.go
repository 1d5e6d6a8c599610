package promql

import (
	"strings"
	"testing"
)

func TestASeriesHasALabelThatItsExpressionAlsoWrites(t *testing.T) {
	n := newNetwork(0)
	for _, expr := range []string{
		`sum by (feeder) (load) or label_replace(vector(0), "feeder", "spare", "", "")`,
		`sum by (feeder) (load) > on (feeder) label_replace(vector(-1000), "feeder", "F1", "", "")`,
		`label_replace(load, "feeder", "was $1", "feeder", "(.+)")`,
		`label_replace(load, "feeder", "northern", "meter", "north/.*")`,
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
