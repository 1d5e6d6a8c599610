package api

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

const ticketHeader = "Wattshed-Ticket"

// TicketRoutes give out the tickets that keep an admin's request from taking effect late, or twice.
func TicketRoutes(agent *member.Agent) []Route {
	return []Route{{"GET /v1/ticket", auth.Edit, func(w http.ResponseWriter, r *http.Request) {
		answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
			ticket, err := takeTicket(agent, &readForm{values: r.URL.Query()})
			return map[string]string{"ticket": formatTicket(ticket)}, err
		})(w, r)
	}}}
}

func takeTicket(agent *member.Agent, f *readForm) (cluster.Ticket, error) {
	stale, err := parseTicket(f.text("renew"))
	switch purpose := f.choice("for", "control", "labels"); {
	case err != nil:
		return stale, err
	case f.err != nil:
		return stale, f.err
	case purpose == "labels":
		return labelTicket(agent, stale)
	}
	return agent.Ticket(stale), nil
}

// labelTicket needs no control, as an import of labels does not.
func labelTicket(agent *member.Agent, stale cluster.Ticket) (ticket cluster.Ticket, err error) {
	if ticket = agent.NewTicket(stale); ticket.ID != 0 {
		ticket.Labels, err = labelling.NextVersion(agent)
	}
	return ticket, err
}

func formatTicket(ticket cluster.Ticket) string {
	if ticket.ID == 0 {
		return ""
	}
	text, _ := json.Marshal(ticket) // It has only numbers and a string.
	return base64.RawURLEncoding.EncodeToString(text)
}

func parseTicket(encoded string) (ticket cluster.Ticket, _ error) {
	if encoded == "" {
		return ticket, nil
	}
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(text, &ticket) != nil || ticket.ID == 0 {
		return ticket, rpc.Errorf(rpc.Invalid, "the ticket is not one that GET /v1/ticket gave")
	}
	return ticket, nil
}

// An order is a request by which an admin changes something. It takes the place of the request's body, to digest that.
type order struct {
	io.ReadCloser
	ticket cluster.Ticket
	digest *xxhash.Digest
}

type orderKey struct{}

func (o *order) Read(p []byte) (int, error) {
	n, err := o.ReadCloser.Read(p)
	_, _ = o.digest.Write(p[:n]) // It cannot fail.
	return n, err
}

// ordered guards a route if it takes orders. It drops a request whose caller has left, and keeps the ticket for senderOf.
func ordered(route Route) Route {
	if !route.changes() || strings.HasPrefix(route.Pattern, http.MethodGet) {
		return route
	}
	handler := route.Handler
	route.Handler = func(w http.ResponseWriter, r *http.Request) {
		switch ticket, err := parseTicket(r.Header.Get(ticketHeader)); {
		case err != nil:
			writeError(w, http.StatusBadRequest, err.Error())
		case front.CallerLeft(r.Context()):
			writeError(w, http.StatusServiceUnavailable, member.ErrAbandoned.Error())
		case ticket.ID == 0:
			handler(w, r)
		default:
			o := &order{r.Body, ticket, xxhash.New()}
			_, _ = o.digest.WriteString(r.Method + " " + r.URL.Path + "\n") // It cannot fail.
			r = r.WithContext(context.WithValue(r.Context(), orderKey{}, o))
			r.Body = o
			handler(w, r)
		}
	}
	return route
}

// errNoTicket is the one error that gets a 428.
var errNoTicket = errors.New("nothing was done, since a repeat of this request could do harm; " +
	"take a ticket from GET /v1/ticket, and send it in the header " + ticketHeader + " of every attempt")

func hasTicket(r *http.Request) bool { return r.Context().Value(orderKey{}) != nil }

// requireTicket refuses a request with no ticket. It is for those whose repeat could destroy data, undo a later order or bring back
// access, since a proxy may deliver a request again. A cluster that has not formed gives no tickets, and so needs none.
func requireTicket(control Control, r *http.Request) error {
	const patience = time.Second
	if hasTicket(r) {
		return nil
	}
	if !control.View().Formed() {
		_, _ = control.Fresh(patience) // This node may only have started. With no control, it may be needed for a recovery.
	}
	if control.View().Formed() {
		return errNoTicket
	}
	return nil
}

// withTicket makes a call that takes no body refuse a request with no ticket.
func withTicket(control Control, call func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return withoutBody(func(r *http.Request) (any, error) {
		if err := requireTicket(control, r); err != nil {
			return nil, err
		}
		return call(r)
	})
}

// senderOf returns the sender of a request whose body has been read.
func senderOf(r *http.Request) member.Sender {
	sender := member.Sender{Left: func() bool { return front.CallerLeft(r.Context()) }}
	if o, ticketed := r.Context().Value(orderKey{}).(*order); ticketed {
		sender.Ticket = o.ticket
		sender.Ticket.Request = o.digest.Sum64()
	}
	return sender
}
