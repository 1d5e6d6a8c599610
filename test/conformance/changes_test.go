package conformance

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// changes waits until a range is final, and returns the answer for it.
func (n *node) changes(from, to int64, more string) (a answer) {
	localtest.Eventually(n, func() error {
		a = n.get("/v1/changes?prefix=&precision=ns&from=%d&to=%d%s", from, to, more)
		return a.match(http.StatusOK, `{"reread":[],"from":%d,"to":%d,"complete":true}`, from, to)
	})
	return a
}

func TestTheChangeFeedIsFinalEvenInAnEmptyGroupUntilItGoesCold(t *testing.T) {
	s := newSite(t)
	n := s.single("--partitions 4 --lead 300ms --late-window 4s --hot-retention 15s --cold-bucket 1s --cold-retention 1h " + s.coldStore())
	now := thisSecond()
	n.write("r,meter=a load=1 %d", now).is(204, "")
	n.get("/v1/changes?prefix=&precision=ns&from=%d&to=%d", now, now+int64(time.Hour)).is(503, errorShape)
	cluster := n.changes(now, now+1, "").is(200, `{"rows":[{"meter":"a","time":%d,"posted":%[1]d,"load":1}]}`, now).body["cluster"]
	n.changes(now, now+1, fmt.Sprint("&late=only&cluster=", cluster)).is(200, `{"rows":[]}`)
	n.get("/v1/changes?prefix=&precision=ns&from=%d&cluster=another", now).is(409, errorShape)

	from := time.Unix(0, now).UTC().Format(time.RFC3339)
	for _, format := range []string{"table", "csv", "json"} {
		output, _ := s.command("query changes --url http://%s --meter a --from %s --format %s", n.http, from, format).CombinedOutput()
		localtest.Must(t, localtest.Contains(string(output), from[:19], "continue with --from ", fmt.Sprint(" --cluster ", cluster)))
	}
	localtest.Eventually(t, func() error { return n.get("/v1/changes?prefix=&from=%s", from).match(410, errorShape) })
}
