package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// editBody is the request of POST /v1/edits.
type editBody struct {
	RequestID string           `json:"request_id"`
	Kind      cluster.EditKind `json:"kind"`
	Meters    []string         `json:"meters"`
	From      *string          `json:"from"`
	To        *string          `json:"to"`
	Restores  uint64           `json:"restores"`
	Reason    string           `json:"reason"`
}

// listedEdit is one edit in the answer of GET /v1/edits.
type listedEdit struct {
	Edit      uint64           `json:"edit"`
	RequestID string           `json:"request_id"`
	Kind      cluster.EditKind `json:"kind"`
	Time      time.Time        `json:"time"`
	Token     string           `json:"token"`
	Meters    []string         `json:"meters,omitempty"`
	// Shelved is set if the meters are left out. MeterCount then says how many they are.
	Shelved    bool              `json:"shelved,omitempty"`
	MeterCount int               `json:"meter_count,omitempty"`
	From       time.Time         `json:"from,omitzero"`
	To         time.Time         `json:"to,omitzero"`
	Restores   uint64            `json:"restores,omitempty"`
	State      cluster.EditState `json:"state"`
	// Reason is the one that was given. With none it repeats Detail, which says why the edit is purging or has failed.
	Reason string   `json:"reason,omitempty"`
	Detail string   `json:"detail,omitempty"`
	Kept   []string `json:"kept_objects,omitempty"`
}

// EditRoutes begin and list imports, replaces and deletes, and list and settle disputes.
func EditRoutes(service *edits.Service) []Route {
	begin := func(r *http.Request) (any, error) {
		var body editBody
		if err := readJSON(r, &body); err != nil {
			return nil, err
		}
		request, err := body.request(callerOf(r).Name)
		if err != nil {
			return nil, err
		}
		if request.ConcernsErasure() && callerOf(r).Scope() == auth.Edit {
			return nil, rpc.Errorf(rpc.Denied, "only an admin token may delete readings, or restore erased ones; `import --replace --keep-erased` leaves those out")
		}
		if body.Kind == cluster.EditDelete && body.RequestID == "" && !hasTicket(r) {
			return nil, fmt.Errorf("%w, or give the delete a request_id", errNoTicket)
		}
		number, err := service.As(callerOf(r).Token).For(senderOf(r)).Begin(request)
		return map[string]uint64{"edit": number}, err
	}
	list := func(r *http.Request) (any, error) {
		records, err := chosenEdits(service, r)
		listed := []listedEdit{}
		for i := range records {
			if edit, shown := listEdit(&records[i]).seenBy(r); shown {
				listed = append(listed, edit)
			}
		}
		return map[string][]listedEdit{"edits": listed}, err
	}
	return append(disputeRoutes(service),
		Route{"POST /v1/edits", auth.Edit, answerJSON(http.StatusOK, begin)},
		Route{"GET /v1/edits", auth.Edit, answerJSON(http.StatusOK, list)},
	)
}

func chosenEdits(service *edits.Service, r *http.Request) ([]cluster.Edit, error) {
	text := r.URL.Query().Get("meters_of")
	if text == "" {
		return service.List()
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "meters_of=%.40q is not the number of an edit", text)
	}
	return service.ShelvedWith(number)
}

func (b *editBody) request(token string) (cluster.EditRequest, error) {
	request := cluster.EditRequest{RequestID: b.RequestID, Kind: b.Kind, Token: token, Meters: b.Meters, Restores: b.Restores, Motive: b.Reason}
	if b.Kind == cluster.EditDelete {
		request.To = math.MaxInt64
	}
	// An empty bound is an error, since the default would erase far more.
	var fromErr, toErr error
	if b.From != nil {
		request.From, fromErr = rfc3339.parseTime("from", *b.From)
	}
	if b.To != nil {
		request.To, toErr = rfc3339.parseTime("to", *b.To)
	}
	request.From = max(0, request.From)
	return request, invalid(cmp.Or(fromErr, toErr))
}

func listEdit(e *cluster.Edit) listedEdit {
	instant := func(t int64) time.Time { return time.Unix(0, t).UTC() }
	listed := listedEdit{
		Edit: e.Number, RequestID: e.RequestID, Kind: e.Kind, Time: instant(e.Time), Token: e.Token, State: e.State, Kept: e.Kept,
		Restores: e.Restores, Reason: cmp.Or(e.Motive, e.Reason), Detail: e.Reason,
	}
	if e.Kind == cluster.EditDelete {
		listed.Meters, listed.From, listed.To = e.Meters, instant(e.From), instant(e.To)
	}
	if e.Shelved != nil {
		listed.Shelved, listed.MeterCount = true, e.Shelved.Meters
	}
	return listed
}

// seenBy returns what a request's token may see of the edit. One with a prefix sees its own edits, and which of its meters are erased.
// A shelved delete may have any meter.
func (e listedEdit) seenBy(r *http.Request) (_ listedEdit, shown bool) {
	if !accessOf(r).IsLimited() || e.Token == callerOf(r).Name && e.Kind != cluster.EditDelete {
		return e, true
	}
	own := slices.DeleteFunc(slices.Clone(e.Meters), func(meter string) bool { return checkOwn(r, meter) != nil })
	return listedEdit{Edit: e.Edit, Kind: e.Kind, Time: e.Time, Meters: own, Shelved: e.Shelved, From: e.From, To: e.To, State: e.State}, len(own) > 0 || e.Shelved
}
