package promql

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func TestANameThatSeriesLackIsRefusedOrWarnedOf(t *testing.T) {
	const label, tag, unknown, plain = "is one of the cluster's labels", "is the cluster's meter tag", "answered [no series has", "answered []"
	engine, c := halfCold()
	c.Current.Settings.MeterTag = "hostname"
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{{Meter: "007", Values: []string{"F1"}}})
	for expr, want := range map[string]string{
		`voltage{feeder="F1"} < 207`: label, `voltage{feeder!="F1"}`: label, `sum by (feeder) (load)`: label,
		`min_over_time(voltage{feeder=~"F.*"}[1m])`: label, `load / on (feeder) voltage`: label,
		`load * on (meter) group_left (feeder) voltage`: label, `label_join(load, "x", "", "feeder")`: label,
		`label_replace(load{feeder="F1"}, "feeder", "$1", "meter", "(.*)")`: label,
		`load{hostname="007"}`: tag, `sum without (hostname) (load)`: tag,
		`load{job="meters"}`: unknown, `sum by (job) (load)`: unknown,
		`sum by (feeder) (label_replace(load, "feeder", "$1", "meter", "(.*)/.*"))`: plain,
		`label_replace(load, "site", "north", "", "")`:                              plain, `sum by (v) (count_values("v", load))`: plain,
		`sum by (meter, __name__) (load{__ignore_usage__=""})`: plain,
	} {
		if got := outcome(t, engine, every(0, 0, 3000), expr); !strings.Contains(got, want) {
			t.Errorf("%s was %s", expr, got)
		}
	}
	if _, err := engine.Meters(t.Context(), Listing{Selectors: []string{`load{feeder="F1"}`}, To: hour, Limit: 9}); err == nil {
		t.Error("a listing took a label for empty")
	}
}
