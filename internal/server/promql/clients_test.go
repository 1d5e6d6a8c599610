package promql_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// grid is a real cluster in which two meters each reported 40 times in the 4 s before end, across a split.
type grid struct {
	client *client.Client
	url    string
	api    v1.API
	end    time.Time
}

func startGrid(t *testing.T) *grid {
	cluster := localtest.Start(t, local.Config{Settings: strings.Fields(
		"--lead 1s --late-window 6s --hot-retention 6s --cold-bucket 1s --cold-retention 1h --autopilot=false")})
	g := &grid{client: localtest.Client(t, cluster), url: cluster.RouterURLs()[0]}
	connection, err := api.NewClient(api.Config{Address: g.url})
	if err != nil {
		t.Fatal(err)
	}
	scheme, err := g.client.Change(t.Context(), "split", client.Change{Split: 1, At: []string{"north/2"}})
	if err != nil {
		t.Fatal(err)
	}
	g.api, g.end = v1.NewAPI(connection), scheme.Effective.Truncate(time.Second).Add(time.Second)
	var lines []byte
	for i := range 40 {
		for meter := 1; meter <= 2; meter++ {
			stamp := g.end.UnixMilli() - 3950 + 100*int64(i)
			lines = fmt.Appendf(lines, "r,meter=north/%d voltage=%d,load=%d,temperature=20 %d\n", meter, 200+i, meter, stamp)
		}
	}
	if result, err := g.client.WriteLines(t.Context(), lines, client.Milliseconds); err != nil || result.Accepted != 80 {
		t.Fatalf("%+v: %v", result, err)
	}
	return g
}

func TestPrometheusClientsReadBothTiers(t *testing.T) {
	g := startGrid(t)
	t.Run("hot", g.checkGoClient)
	localtest.Eventually(t, func() error {
		rows, err := g.client.Readings(t.Context(), client.Query{From: g.end.Add(-time.Second), To: g.end})
		for err == nil && rows.Next() {
			if !rows.Row().IsSummary() {
				rows.Close()
			}
		}
		if err == nil {
			err = rows.Err()
		}
		return err
	})
	t.Run("cold", g.checkGoClient)
	t.Run("promtool", g.checkPromtool)
	t.Run("dashboard", g.checkDashboard)
}

func (g *grid) checkGoClient(t *testing.T) {
	for function, want := range map[string]model.SampleValue{"min": 200, "max": 239, "sum": 8780, "count": 40, "avg": 219.5} {
		value, _, _, err := g.api.Query(t.Context(), function+`_over_time(voltage{meter="north/2"}[1m])`, g.end)
		if vector, _ := value.(model.Vector); err != nil || len(vector) != 1 || vector[0].Value != want {
			t.Errorf("%s_over_time is %v, want %v: %v", function, value, want, err)
		}
	}
	start := g.end.Add(-3 * time.Second)
	value, _, _, err := g.api.QueryRange(t.Context(), `sum(sum_over_time(load[1s]))`, v1.Range{Start: start, End: g.end, Step: time.Second})
	if err != nil || strings.Count(value.String(), "\n30 @") != 4 {
		t.Errorf("the load by second is %v: %v", value, err)
	}
	ids, warnings, _, err := g.api.LabelValues(t.Context(), "meter", []string{"load"}, start, g.end, v1.WithLimit(1))
	if err != nil || fmt.Sprint(ids) != "[north/1]" || len(warnings) != 1 {
		t.Errorf("the first meter is %v, with warnings %v: %v", ids, warnings, err)
	}
	if metadata, err := g.api.Metadata(t.Context(), "", ""); err != nil || len(metadata) != 3 {
		t.Errorf("the metadata is %v: %v", metadata, err)
	}
}

func (g *grid) checkPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	start, end := fmt.Sprint(g.end.Unix()-3), fmt.Sprint(g.end.Unix())
	for want, args := range map[string][]string{
		`load{meter="north/2"} => 2 @`:       {"instant", "--time", end, g.url, `load{meter=~"(north/2|x)"}`},
		"229 @":                              {"range", "--start", start, "--end", end, "--step", "1s", g.url, "max_over_time(voltage[1s])"},
		`{__name__="load", meter="north/1"}`: {"series", "--match", "load", g.url},
		"load\ntemperature\nvoltage":         {"labels", g.url, "__name__"},
	} {
		out, err := exec.CommandContext(t.Context(), "promtool", append([]string{"query"}, args...)...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("promtool query %v printed %s, want %s: %v", args, out, want, err)
		}
	}
}

func (g *grid) checkDashboard(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../../deploy/grafana-meters.json")
	if err := errors.Join(err, json.Unmarshal(text, &dashboard)); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("the dashboard has no panels: %v", err)
	}
	variables := strings.NewReplacer("$meter", "(north/1|north/2)", "$__interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			value, _, _, err := g.api.Query(t.Context(), variables.Replace(target.Expr), g.end)
			if vector, _ := value.(model.Vector); err != nil || len(vector) == 0 {
				t.Errorf("%s shows nothing: %v", target.Expr, err)
			}
		}
	}
}
