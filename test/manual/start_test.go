package manual

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

// The page's month stands for the days around now. Meter a is exchanged, b has a low voltage, and c has gone dark.
func TestTheThreeJobsWorkAsWritten(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Dir: t.TempDir(), Stores: 3, Routers: 1, Settings: []string{"--fields", "voltage,load,kwh"}})
	now, folder := time.Now().Truncate(time.Second), t.TempDir()
	var lines []byte
	for i, kwh := range []int{8000, 8004, 120, 123} {
		at := now.Add(time.Duration(i-3) * 5 * time.Minute).Unix()
		lines = fmt.Appendf(lines, "r,meter=a voltage=230,load=2,kwh=%d %d\nr,meter=b voltage=200,load=1 %[2]d\n", kwh, at)
	}
	result, err := localtest.Client(t, cluster).WriteLines(t.Context(), lines, client.Seconds)
	if err != nil || len(result.Refused) > 0 {
		t.Fatal(result, err)
	}
	writeFiles(t, folder, map[string]string{
		"network.csv":   "meter,feeder,transformer\na,F1,T1\nb,F1,T1\nc,F1,T2\n",
		"intervals.csv": "meter,_interval\na,5m\n",
		"exchanges.csv": "meter,field,at,final,initial\na,kwh," + now.Add(-8*time.Minute).Format(time.RFC3339) + ",8005,118\n",
	})
	day := func(days int) string { return now.AddDate(0, 0, days).Format(time.DateOnly) }
	script := strings.NewReplacer("2026-12-01", day(-4), "2027-01-01", day(-2), "2027-02-01", day(2)).Replace(commandsOf(t, ""))
	expectOutput(t, cluster.RouterURLs()[0], folder, script+"cat bills.csv", `(?m)^T1 `, `(?m)^b .* 200`, `(?m)^F1 .* 3 +1 `, `Headroom`, `(?m)^a,.*,10,10,0,`)
}

// Each meter uses 1 kW. None lacks a reading, but for one that died before the month.
func TestAColdMonthIsBilledWholeAsWritten(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Dir: t.TempDir(), Stores: 3, Routers: 1, Settings: []string{"--fields", "voltage,load,kwh"}})
	berlin, err := time.LoadLocation("Europe/Berlin")
	localtest.Must(t, err)
	now, folder := time.Now(), t.TempDir()
	first := time.Date(now.Year(), now.Month()-2, 1, 0, 0, 0, 0, berlin)
	start, next := first.AddDate(0, 0, -3), first.AddDate(0, 1, 0)
	var lines []byte
	read := func(meter string, from time.Duration, to time.Time, every time.Duration) {
		for at := start.Add(from); at.Before(to); at = at.Add(every) {
			lines = fmt.Appendf(lines, "r,meter=%s kwh=%.3f %d\n", meter, at.Sub(start).Hours(), at.Unix())
		}
	}
	read("daily", 6*time.Hour, next.AddDate(0, 0, 3), 24*time.Hour)
	read("hourly", 18*time.Second, next.AddDate(0, 0, 3), time.Hour)
	read("slow", 0, next.AddDate(0, 0, 3), 918*time.Second)
	read("dead", 0, first.AddDate(0, 0, -2), 15*time.Minute)
	writeFiles(t, folder, map[string]string{
		"readings.lp": string(lines), "intervals.csv": "meter,_interval\ndaily,1d\nhourly,1h\nslow,15m\ndead,15m\n",
		"exchanges.csv": "meter,field,at,final,initial\nother,kwh," + first.Format(time.RFC3339) + ",8005,118\n",
	})
	dates := strings.NewReplacer("2026-12-01", first.AddDate(0, -1, 0).Format(time.DateOnly), "2027-01-01", first.Format(time.DateOnly), "2027-02-01", next.Format(time.DateOnly))
	script := commandsOf(t, "Decide") + "wattshed import readings.lp --precision s\n" + dates.Replace(commandsOf(t, "Bill")) + "cat bills.csv"
	wanted := []string{`no reading in the range.*"dead"`, `(?m)^dead `}
	for _, meter := range []string{"daily", "hourly", "slow"} {
		wanted = append(wanted, fmt.Sprintf(`(?m)^%s,.*,1,%v,%[2]v,0,false,`, meter, next.Sub(first).Hours()))
	}
	expectOutput(t, cluster.RouterURLs()[0], folder, script, wanted...)
}

func writeFiles(t *testing.T, folder string, files map[string]string) {
	for name, text := range files {
		localtest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
}

// commandsOf returns those of the page's sections whose titles begin so.
func commandsOf(t *testing.T, title string) (script string) {
	page, err := os.ReadFile("../../docs/start.md")
	localtest.Must(t, err)
	for section := range strings.SplitSeq(string(page), "\n## ") {
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
			if strings.HasPrefix(section, title) {
				script += block[1]
			}
		}
	}
	return script
}

func expectOutput(t *testing.T, url, folder, script string, patterns ...string) {
	shell := exec.Command("sh", "-ec", script)
	shell.Dir = folder
	shell.Env = []string{"WATTSHED_URL=" + url, "PATH=" + filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH")}
	out, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	for _, want := range patterns {
		if !regexp.MustCompile(want).Match(out) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
}
