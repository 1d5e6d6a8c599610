package api

import (
	"context"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// longListsAtOnce is for each call whose answer is built whole, and grows with the history of the cluster.
const longListsAtOnce = 16

// inTurns lets so many requests run at once, until their answers have been sent, and gives each token its share.
// They take no body, and have arrived whole before they get a turn.
func inTurns(atOnce int, handler http.HandlerFunc) http.HandlerFunc {
	const patience = 2 * time.Second
	turns := query.NewTurns(sched.Real{}, atOnce)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			allowBody(w, smallFormBytes)
			if err := refuseBody(r); err != nil {
				writeError(w, http.StatusBadRequest, err.Error())
				return
			}
			endBody(w)
		}
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		if name := callerOf(r).Name; name != "" {
			ctx = query.WithOwner(ctx, name)
		}
		if turns.Take(ctx) != nil {
			writeError(w, http.StatusServiceUnavailable, "this node is sending as many such answers as its memory, or the token's share of it, allows; ask again")
			return
		}
		defer turns.Give(ctx)
		handler(w, r)
	}
}
