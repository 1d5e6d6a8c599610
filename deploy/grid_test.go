package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
)

// hastened copies a file into a folder with every interval and wait at a second, for a plain cluster at an address.
func hastened(t *testing.T, name, folder, address string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	text = regexp.MustCompile(`(for|scrape_interval|scrape_timeout): \w+`).ReplaceAll(text, []byte("$1: 1s"))
	text = regexp.MustCompile(`(?m)^ *(scheme|tls_config|authorization):.*\n`).ReplaceAll(text, nil)
	text = regexp.MustCompile(`(?m)^rule_files`).ReplaceAll(text, []byte("global: {evaluation_interval: 1s}\nrule_files"))
	copied := filepath.Join(folder, name)
	if err := os.WriteFile(copied, []byte(strings.ReplaceAll(string(text), "wattshed.example.net:8086", address)), 0o600); err != nil {
		t.Fatal(err)
	}
	return copied
}

func TestPrometheusRaisesTheGridsAlertsAndEndsThem(t *testing.T) {
	need(t, "prometheus")
	run(t, exec.Command("promtool", "check", "config", "--syntax-only", "prometheus-grid.yaml"))
	cluster := localtest.Start(t, local.Config{Settings: []string{"--autopilot=false"}})
	router, folder := localtest.Client(t, cluster), t.TempDir()
	table := "meter,feeder,transformer\n"
	for i := range 40 {
		table += fmt.Sprintf("m%02d,F%d,T%d\n", i, i/10, i/5)
	}
	if _, err := router.ImportLabels(t.Context(), strings.NewReader(table), int64(len(table)), client.LabelOptions{}); err != nil {
		t.Fatal(err)
	}
	report := func(reading func(meter int) (voltage, load float64, age time.Duration)) {
		var lines []byte
		for i := range 40 {
			voltage, load, age := reading(i)
			lines = fmt.Appendf(lines, "r,meter=m%02d voltage=%v,load=%v %d\n", i, voltage, load, time.Now().Add(-age).UnixMilli())
		}
		if result, err := router.WriteLines(t.Context(), lines, client.Milliseconds); err != nil || result.Accepted != 40 {
			t.Fatalf("%+v: %v", result, err)
		}
	}
	report(func(meter int) (voltage, load float64, age time.Duration) {
		switch {
		case meter < 5:
			return 230, 41, 0
		case meter < 10:
			return 230, 39, 0
		case meter < 12: // Two of F1's ten.
			return 205, 1, 0
		case meter >= 26: // Four of F2's, and all of F3's.
			return 230, 100, 10 * time.Minute
		}
		return 230, 1, 0
	})

	address, err := ports.Reserve()
	localtest.Must(t, err)
	hastened(t, "grid-alerts.yaml", folder, "")
	config := hastened(t, "prometheus-grid.yaml", folder, strings.TrimPrefix(cluster.RouterURLs()[0], "http://"))
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file", config, "--storage.tsdb.path", folder, "--web.listen-address", address)
	if err := prometheus.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = prometheus.Wait() })
	connection, err := api.NewClient(api.Config{Address: "http://" + address})
	if err != nil {
		t.Fatal(err)
	}
	awaitAlerts := func(want ...string) {
		localtest.Eventually(t, func() error {
			alerts, err := v1.NewAPI(connection).Alerts(t.Context())
			var got []string
			for _, alert := range alerts.Alerts {
				got = append(got, fmt.Sprintf("%s %s: %s", alert.Labels["alertname"], alert.State, alert.Annotations["summary"]))
			}
			if slices.Sort(got); err != nil || !slices.Equal(got, want) {
				return fmt.Errorf("the alerts are %q: %w", got, err)
			}
			return nil
		})
	}
	awaitAlerts("FeederOutage firing: Only 0% of the meters on feeder F3 are reporting",
		"FeederVoltageLow firing: 20% of the meters on feeder F1 are under 207 V",
		"TransformerOverloaded firing: The meters of transformer T0 draw 205 kW")
	report(func(int) (voltage, load float64, age time.Duration) { return 230, 1, 0 })
	awaitAlerts()
}
