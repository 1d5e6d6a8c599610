package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

const (
	maxReadFormBytes = 8 << 20
	// A form of up to smallFormBytes costs no more than its connection, and never waits.
	smallFormBytes = 8 << 10
	// Other forms hold a part of the queries' memory, from before they are read until their answers end. Those of which modestAtOnce
	// fit in modestForms have that part, and a floor, so that neither larger forms nor answers can shut them out. The floor is small,
	// since the answers have theirs, and a large form needs room beside them all.
	modestForms, modestFloor, modestAtOnce, largeForms = 0.3, 0.03, 8, 0.8
	// A form waits its turn, unless the router's queries stand still for formPatience.
	formPatience, longestFormWait = 2 * time.Second, 10 * time.Minute
	// A form must arrive within formGrace, and the time that its size takes at slowestForm bytes a second.
	formGrace   = 5 * time.Second
	slowestForm = 512 << 10
)

var errFormsFull = rpc.Errorf(rpc.Overloaded, "this router holds as many large queries as its memory allows; ask again")

// formCost returns the most memory that parsing a form of that size takes.
func formCost(size int64) int64 {
	const copies, mostParameters, parameterBytes = 4, 200_000, 128
	return copies*size + min(size/4, mostParameters)*parameterBytes
}

// formGate grants a read's parameters their memory before it reads them.
type formGate struct {
	modest, large *admit.Budget
	view          func() *cluster.View
	// progress grows while stores work on the router's queries, and ended as forms give their memory back.
	progress func() int64
	ended    atomic.Int64
}

func newFormGate(queries *admit.Budget, view func() *cluster.View, progress func() int64) *formGate {
	return &formGate{
		modest: queries.Part("forms", modestFloor*queries.FloorShare(), modestForms), large: queries.Part("large_forms", 0, largeForms),
		view: view, progress: progress,
	}
}

// routes serves a path by GET and POST. The handler finds the parameters in the request's Form, and refuse spells a failure.
func (g *formGate) routes(path string, refuse func(http.ResponseWriter, error), handler http.HandlerFunc) []Route {
	known, isStrict := formParameters[path]
	serve := func(w http.ResponseWriter, r *http.Request) {
		held, err := g.parse(w, r)
		if held > 0 {
			defer g.give(r, held)
		}
		if err == nil {
			err = logForm(r)
		}
		if err == nil && isStrict {
			err = known.check(r.Form)
		}
		if err == nil {
			// Until the router has joined, even the names of the fields are only the defaults.
			_, err = formed(g.view())
		}
		if err != nil {
			refuse(w, err)
			return
		}
		noteForm(r)
		front.AllowInterim(r)
		handler(w, r)
	}
	return []Route{{"GET " + path, auth.Read, serve}, {"POST " + path, auth.Read, serve}}
}

func (g *formGate) budgetFor(bytes int64) *admit.Budget {
	if bytes <= g.modest.Ceiling()/modestAtOnce {
		return g.modest
	}
	return g.large
}

// take reports whether a request's turn came. If so, give must follow.
func (g *formGate) take(r *http.Request, bytes int64) bool {
	const looks = 8
	budget, moves := g.budgetFor(bytes), func() int64 { return g.progress() + g.ended.Load() }
	if bytes > budget.Ceiling() {
		return false
	}
	turn, seen := budget.Ask(admit.Owner(callerOf(r).Name), bytes), moves()
	for began, still := time.Now(), 0; !turn.Wait(formPatience / looks); {
		if still++; moves() != seen {
			seen, still = moves(), 0
		}
		if still == looks || time.Since(began) > longestFormWait || r.Context().Err() != nil {
			return turn.Withdraw()
		}
	}
	return true
}

func (g *formGate) give(r *http.Request, bytes int64) {
	g.ended.Add(1)
	g.budgetFor(bytes).Give(admit.Owner(callerOf(r).Name), bytes)
}

// parse returns the memory that it took, even if it fails.
func (g *formGate) parse(w http.ResponseWriter, r *http.Request) (held int64, err error) {
	size := r.ContentLength
	if size > maxReadFormBytes {
		return 0, formError(&http.MaxBytesError{})
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxReadFormBytes)
	if size < 0 {
		allowBody(w, smallFormBytes)
		size, err = sizeOfChunked(r, maxReadFormBytes)
		if err != nil {
			return 0, formError(err)
		}
	}
	if total := size + int64(len(r.URL.RawQuery)); total > smallFormBytes {
		held = formCost(total)
		if !g.take(r, held) {
			// A client that is still sending would see a broken connection, and not the refusal.
			allowBody(w, size)
			_, _ = io.Copy(io.Discard, r.Body)
			return 0, errFormsFull
		}
	}
	if size == 0 {
		return held, formError(r.ParseForm())
	}
	allowBody(w, size)
	if err = r.ParseForm(); err == nil {
		err = refuseUnread(r.Body)
	}
	if err == nil {
		endBody(w)
	}
	return held, formError(err)
}

// refuseUnread fails for a body that is no form, whose parameters would be ignored.
func refuseUnread(body io.Reader) error {
	unread, err := io.Copy(io.Discard, body)
	if err == nil && unread > 0 {
		err = errors.New("give them in the URL, or POST them as application/x-www-form-urlencoded")
	}
	return err
}

func allowBody(w http.ResponseWriter, size int64) {
	// It fails only on a connection that is closed.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(formGrace + time.Duration(size)*time.Second/slowestForm))
}

// endBody follows allowBody once the body has been read. The deadline would otherwise end the answer, and each later one on its connection.
func endBody(w http.ResponseWriter) { _ = http.NewResponseController(w).SetReadDeadline(time.Time{}) }

// sizeOfChunked returns a positive bound on a body whose length is not given, by looking whether it is small.
func sizeOfChunked(r *http.Request, limit int64) (int64, error) {
	start, err := io.ReadAll(io.LimitReader(r.Body, smallFormBytes))
	r.Body = http.MaxBytesReader(nil, io.NopCloser(io.MultiReader(bytes.NewReader(start), r.Body)), limit)
	if len(start) < smallFormBytes {
		return int64(len(start)) + 1, err
	}
	return limit, err
}

func formError(err error) error {
	switch _, large := errors.AsType[*http.MaxBytesError](err); {
	case err == nil:
		return nil
	case large:
		return rpc.Errorf(rpc.Invalid, "the parameters are over the limit of %d MiB", maxReadFormBytes>>20)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return rpc.Errorf(rpc.Invalid, "the parameters did not arrive within %v and a second for each %d KiB", formGrace, slowestForm>>10)
	}
	return rpc.Errorf(rpc.Invalid, "the parameters cannot be read: %.200v", err)
}
