package scenarios_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
)

func TestDeletesOfColdTimeLeaveRoomForMoreAndStayInForce(t *testing.T) {
	const deletes, idBytes = 5, 128
	const meters = editlog.MaxDeleteBytes / (deletes - 1) / idBytes
	r := start(t, local.Config{})
	rows := r.file("rows.csv", "meter,time,load\ngone-0,COLDT12:00:00Z,7\nkept,COLDT12:00:00Z,8\n")
	r.expectImport([]string{rows}, 0)
	for n := range deletes {
		d := client.Deletion{RequestID: fmt.Sprint(n), Meters: []string{fmt.Sprint("gone-", n)}, To: daysAgo(10)}
		for i := range meters {
			d.Meters = append(d.Meters, fmt.Sprintf("%0*d", idBytes, n*meters+i))
		}
		localtest.Eventually(t, func() error {
			_, err := r.api.Delete(t.Context(), d)
			return err
		})
	}
	_, listing := r.call(http.MethodGet, "/v1/edits", "")
	r.must(localtest.Contains(listing, fmt.Sprintf(`"shelved":true,"meter_count":%d`, meters+1)))
	if status, text := r.call(http.MethodGet, "/v1/edits?meters_of=x", ""); status != http.StatusBadRequest || strings.Contains(listing, "gone-0") {
		t.Errorf("a bad number gives %s, or the first delete is still in the view", text)
	}
	r.must(localtest.Contains(r.command("edits"), "meters that --json lists"))
	r.must(localtest.Contains(r.command("edits", "--json"), `"gone-0"`, `"gone-4"`))
	r.expectImport([]string{"--replace", "--yes", "--keep-erased", rows}, 1, "conflict")
	r.expectImport([]string{"--replace", "--yes", rows}, 0, "1 sent to restore")
}
