package scenarios_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestACorrectionKeepsWhatItReplacedInBothTiers(t *testing.T) {
	for name, flags := range map[string][]string{"summaries": nil, "raw": {"--keep-raw"}} {
		t.Run(name, func(t *testing.T) {
			backups := newSwitchedStore(t)
			r := start(t, local.Config{}, flags...)
			const reason = "=1+1, \"stuck\"\n\x1b[2J"
			r.expectImport([]string{r.file("rows.csv", "meter,time,load,voltage\na,COLDT12:00:00Z,9999,230\na,HOTT12:00:00Z,8888,231\ngone,HOTT12:00:00Z,7,1\n")}, 0)
			fixed := r.file("fixed.csv", "meter,time,load\na,COLDT12:00:00Z,1.2\na,HOTT12:00:00Z,-1.5\na,HOTT13:00:00Z,3\ngone,HOTT12:00:00Z,8\n")
			for range 2 {
				r.expectImport([]string{"--replace", "--yes", "--reason", reason, fixed}, 0, "4 stored")
			}
			r.command("delete", "--yes", "--meter", "gone", "--reason", "ticket 12", "--to", today.Format(time.DateOnly))
			cold := `"old":{"load":{"count":1,"min":9999,"max":9999,"sum":9999}},"new":{"load":{"count":1,"min":1.2,"max":1.2,"sum":1.2}}`
			if flags != nil {
				cold = `"old":{"load":9999},"new":{"load":1.2}`
			}
			path := fmt.Sprintf("/v1/history?prefix=&precision=s&from=%d&to=%d", daysAgo(100).Unix(), today.Unix())
			expectHistory := func(r *rig) {
				_, text := r.call(http.MethodGet, path, "")
				r.must(localtest.Contains(text, cold, `"old":{"load":8888},"new":{"load":-1.5}`, `"old":{},"new":{"load":3}`, `"complete":true`))
				if strings.Count(text, `"edit":2,`) != 3 || strings.Count(text, `"meter"`) != 3 || strings.Contains(text, "warnings") {
					t.Errorf("the history is %s", text)
				}
			}
			expectHistory(r)
			_, page := r.call(http.MethodGet, path+"&limit=2", "")
			r.must(localtest.Contains(page, fmt.Sprintf(`"next":"%d:a"`, daysAgo(2).Add(12*time.Hour).UnixNano())))
			address, form, _ := strings.Cut(r.RouterURLs()[0]+path, "?")
			posted, err := http.Post(address, "application/x-www-form-urlencoded", strings.NewReader(form))
			if r.must(err); posted.Body.Close() != nil || posted.StatusCode != http.StatusOK {
				t.Errorf("a form gave %s", posted.Status)
			}
			for _, bad := range []string{"&after=a", "&limit=0", "&limit=50001", "&format=csv", "&meter=a"} {
				if status, text := r.call(http.MethodGet, path+bad, ""); status != http.StatusBadRequest {
					t.Errorf("%s gave %d: %s", bad, status, text)
				}
			}
			for page, err := range r.api.History(t.Context(), client.Query{Meters: []string{"a"}, From: daysAgo(3), To: today}) {
				if r.must(err); len(page.Rows) != 2 || page.Rows[0].Reason != reason || page.Rows[0].Old["load"].Value != 8888 {
					t.Errorf("the client got %+v", page)
				}
			}
			r.must(localtest.Contains(r.command("query", "history", "--meter", "a", "--format", "csv"), `,"=""=1+1, `, ",load,8888,-1.5,false\n"))
			r.must(localtest.Contains(r.command("query", "history", "--meter", "a", "--format", "json"), cold, `"complete":true`))
			shown := r.command("query", "history", "--meter", "a") + r.command("edits")
			if r.must(localtest.Contains(shown, "8888", `reason "ticket 12"`, `\x1b[2J`)); strings.Contains(shown, "\x1b") {
				t.Errorf("a reason reached the terminal as it is: %q", shown)
			}
			r.command("check-cold", "--deep")
			r.command("backup", "--to", backups.url+"/grid")
			r.Close()
			target, _ := r.restored(backups.url + "/grid")
			expectHistory(target)
		})
	}
}

func TestAReplaceAfterAChangeOfKindListsOnlyTheReadingsThatItChanged(t *testing.T) {
	r := start(t, local.Config{}, "--fields=kwh", "--cold-bucket=1h")
	for _, step := range []struct {
		kind, readings string
		rows           int
	}{
		{"", "1 2 3", 0}, {"power", "1 2 3", 0}, {"energy", "1 2 3", 0}, {"register", "1 2 3", 0},
		// The values change places, which leaves the summary as it was.
		{"power", "2 1 3", 1}, {"power", "1 2 3", 2},
	} {
		text := "meter,time,kwh\n"
		for i, value := range strings.Fields(step.readings) {
			text += fmt.Sprintf("a,COLDT12:0%d:00Z,%s\n", i+1, value)
		}
		args := []string{r.file("rows.csv", text)}
		if step.kind != "" {
			r.command("settings", "--field-kind", "kwh="+step.kind)
			args = append(args, "--replace", "--yes")
		}
		r.expectImport(args, 0, "3 stored")
		if shown := r.command("query", "history", "--meter", "a", "--format", "json"); strings.Count(shown, `"meter"`) != step.rows {
			t.Fatalf("after %+v, the history is %s", step, shown)
		}
	}
}
