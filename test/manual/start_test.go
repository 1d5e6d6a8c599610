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
	for name, text := range map[string]string{
		"network.csv":   "meter,feeder,transformer\na,F1,T1\nb,F1,T1\nc,F1,T2\n",
		"exchanges.csv": "meter,field,at,final,initial\na,kwh," + now.Add(-8*time.Minute).Format(time.RFC3339) + ",8005,118\n",
	} {
		localtest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}

	page, err := os.ReadFile("../../docs/start.md")
	localtest.Must(t, err)
	script := "set -e\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	day := func(days int) string { return now.AddDate(0, 0, days).Format(time.DateOnly) }
	shell := exec.Command("sh", "-c", strings.NewReplacer("2027-01-01", day(-2), "2027-02-01", day(2)).Replace(script)+"cat bills.csv")
	shell.Dir = folder
	shell.Env = []string{"WATTSHED_URL=" + cluster.RouterURLs()[0], "PATH=" + filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH")}
	out, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	for _, want := range []string{`(?m)^T1 `, `(?m)^b .* 200`, `(?m)^F1 .* 3 +1 `, `Headroom`, `(?m)^a,.*,10,10,0,`} {
		if !regexp.MustCompile(want).Match(out) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
}
