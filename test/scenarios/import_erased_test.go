package scenarios_test

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAReplaceRestoresErasedReadingsOnlyWithAConsentOfItsOwn(t *testing.T) {
	r := start(t, local.Config{})
	rows := r.file("rows.csv", "meter,time,load\na,COLDT12:00:00Z,1\ngone,COLDT11:00:00Z,8\ngone,COLDT12:00:00Z,2\ngone,HOTT12:00:00Z,4\n")
	r.expectImport([]string{rows}, 0, "4 stored")
	r.command("delete", "--yes", "--meter", "gone", "--from", daysAgo(40).Format("2006-01-02")+"T12:00:00Z")
	answering := func(answers string, said ...string) {
		cmd := r.importing("--replace", rows)
		cmd.Stdin = strings.NewReader(answers)
		out, _ := cmd.CombinedOutput()
		r.must(localtest.Contains(string(out), append(said, `erased readings: 2 rows of 1 meter, such as "gone"`)...))
	}
	answering("yes\n", "2 stored", "2 conflict", "line 4", "line 5")
	r.expectImport([]string{"--replace", "--yes", "--keep-erased", rows}, 1, "2 stored", "2 conflict")
	r.expectTotals("gone", 1, 8, 0)
	answering("yes\nyes\n", "4 stored", "2 sent to restore")
	r.expectTotals("gone", 3, 14, 0)
}
