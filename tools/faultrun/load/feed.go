package load

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// follower reads the change feed as billing would, through any router.
type follower struct {
	*Clients
	from int64
}

// next asks for all that has become final since the last complete answer. It starts afresh if that position has gone cold.
func (f *follower) next(random *rand.Rand) {
	page := record.Read{Asked: record.Question{Kind: record.Changes, Prefix: f.record.Prefix, From: f.from}}
	// A failed call is in the record, and is no fault while faults are under way.
	page.Call, _ = f.call(f.anyRouter(random), fmt.Sprintf("/v1/changes?precision=ns&prefix=%s&from=%d", page.Asked.Prefix, f.from), "", &page.Answer)
	f.Note(func(r *record.Record) { r.Feed = append(r.Feed, page) })
	if page.Complete {
		f.from = page.To
	} else if page.Status == http.StatusGone {
		f.from = time.Now().Add(-f.Settings.LateWindow).UnixNano()
	}
}
