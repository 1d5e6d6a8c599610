package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// Control is a node's line to the control group. Its errors carry rpc codes.
type Control interface {
	View() *cluster.View
	Fresh(timeout time.Duration) (*cluster.View, error)
	WithCurrentRules() (*cluster.View, error)
	Status() (*cluster.Status, error)
	Plan() (*timeline.Scheme, error)
	History(line *timeline.Timeline, from, to int64) (timeline.Volume, error)
	As(token string) member.Admin
}

// adminOf returns what gives orders with a request's own token and ticket.
func adminOf(control Control, r *http.Request) member.Admin {
	return control.As(callerOf(r).Token).For(senderOf(r))
}

type layout struct{ control Control }

// LayoutRoutes list and change the schemes and partitions.
func LayoutRoutes(control Control) []Route {
	l := layout{control}
	return []Route{
		{"GET /v1/schemes", auth.Read, inTurns(longListsAtOnce, answerJSON(http.StatusOK, l.schemes))},
		{"POST /v1/schemes", auth.Admin, answerJSON(http.StatusOK, l.change)},
		{"GET /v1/partitions", auth.Read, inTurns(longListsAtOnce, answerJSON(http.StatusOK, l.partitions))},
		{"GET /v1/plan", auth.Admin, answerJSON(http.StatusOK, l.plan)},
	}
}

// A listingRange is the optional from, to and precision of a listing.
type listingRange struct {
	precision
	from, to int64
}

func parseListingRange(query url.Values) (listingRange, error) {
	span := listingRange{from: math.MinInt64, to: math.MaxInt64}
	var err error
	span.precision, err = parsePrecision(query.Get("precision"))
	if err == nil && query.Has("from") {
		span.from, err = span.parseTime("from", query.Get("from"))
	}
	if err == nil && query.Has("to") {
		span.to, err = span.parseTime("to", query.Get("to"))
	}
	if err == nil && span.from > span.to {
		err = errors.New("from is after to")
	}
	return span, invalid(err)
}

func (s listingRange) overlaps(from, until int64) bool { return from < s.to && until > s.from }

// jsonTime spells a time in the request's precision, and timeline.Open as null.
func (p precision) jsonTime(nanos int64) json.RawMessage {
	if nanos == timeline.Open {
		return nil
	}
	return p.appendTime(nil, nanos)
}

type schemeJSON struct {
	Version   timeline.Version       `json:"version"`
	Effective json.RawMessage        `json:"effective"`
	Begins    []timeline.PartitionID `json:"begins"`
	Ends      []timeline.PartitionID `json:"ends"`
	Reason    string                 `json:"reason,omitempty"`
	RequestID string                 `json:"request_id,omitempty"`
	// Backdated are the partitions to which the scheme gave the time before the oldest point.
	Backdated []timeline.PartitionID `json:"backdated,omitempty"`
}

// schemes lists those that are in force at some time of the range.
func (l layout) schemes(r *http.Request) (any, error) {
	span, err := parseListingRange(r.URL.Query())
	if err != nil {
		return nil, err
	}
	view, err := formed(l.control.View())
	if err != nil {
		return nil, err
	}
	last, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("last"), "0"), 10, 31)
	if err != nil {
		return nil, invalid(errors.New("last must be a number of schemes"))
	}
	// Only control has the folded schemes, so they are left out if the view has enough.
	held := view.Timeline.Schemes()
	if begun := sort.Search(len(held), func(i int) bool { return held[i].Effective >= span.to }); last > 0 && begun >= int(last) {
		span.from = max(span.from, held[begun-int(last)].Effective)
	}
	folded, err := l.control.History(view.Timeline, span.from, span.to)
	if err != nil {
		return nil, err
	}
	all, listed := slices.Concat(folded.Schemes, view.Timeline.Schemes()), []schemeJSON{}
	for i, scheme := range all {
		if scheme.Effective >= span.to || (i+1 < len(all) && all[i+1].Effective <= span.from) {
			continue
		}
		begins := make([]timeline.PartitionID, len(scheme.Begins))
		for j := range begins {
			begins[j] = scheme.Begins[j].ID
		}
		ends := append([]timeline.PartitionID{}, scheme.Ends...)
		var backdated []timeline.PartitionID
		for _, p := range scheme.Backdated {
			backdated = append(backdated, p.ID)
		}
		listed = append(listed, schemeJSON{scheme.Version, span.jsonTime(scheme.Effective), begins, ends, scheme.Reason, scheme.RequestID, backdated})
	}
	if last > 0 {
		listed = listed[max(0, len(listed)-int(last)):]
	}
	return withPartial(map[string]any{"horizon": span.jsonTime(view.Horizon()), "time": span.jsonTime(view.Clock.Time), "schemes": listed}, folded), nil
}

// withPartial marks a listing that lacks some folded schemes.
func withPartial(listing map[string]any, folded timeline.Volume) map[string]any {
	if folded.Partial {
		listing["partial"] = true
	}
	return listing
}

type partitionJSON struct {
	ID       timeline.PartitionID `json:"id"`
	Start    string               `json:"start"`
	End      string               `json:"end"`
	From     json.RawMessage      `json:"from"`
	Until    json.RawMessage      `json:"until"`
	Group    timeline.GroupID     `json:"group"`
	Replicas []string             `json:"replicas"`
	Leader   string               `json:"leader"`
	Rate     float64              `json:"rate"`
}

// partitions answers from this node's own view even while control is away. Only the leaders and
// the rates need control, and they are then left empty.
func (l layout) partitions(r *http.Request) (any, error) {
	span, err := parseListingRange(r.URL.Query())
	if err != nil {
		return nil, err
	}
	status, err := l.control.Status()
	if err != nil {
		status = new(cluster.Status)
	}
	view, err := formed(l.control.View())
	if err != nil {
		return nil, err
	}
	if view.Settings.ColdURL != "" {
		span.from = max(span.from, view.Clock.Aged-int64(view.Settings.ColdRetention))
	}
	listed, meter := []partitionJSON{}, []byte(r.URL.Query().Get("meter"))
	folded, err := l.control.History(view.Timeline, span.from, span.to)
	if err != nil {
		return nil, err
	}
	all := folded.Ended
	for _, p := range view.Timeline.Partitions() {
		all = append(all, p.Span())
	}
	slices.SortFunc(all, func(a, b timeline.Span) int { return cmp.Compare(a.ID, b.ID) })
	for _, p := range all {
		if !span.overlaps(p.From, p.Until) || (len(meter) > 0 && !p.Keys.Contains(meter)) {
			continue
		}
		row := partitionJSON{
			ID: p.ID, Start: p.Keys.Start, End: p.Keys.End, From: span.jsonTime(p.From), Until: span.jsonTime(p.Until),
			Group: p.Group, Replicas: replicasOf(view, p.Group), Rate: status.Rates[p.ID],
		}
		if int(p.Group) < len(status.Leaders) {
			row.Leader = status.Leaders[p.Group]
		}
		listed = append(listed, row)
	}
	return withPartial(map[string]any{"partitions": listed}, folded), nil
}

func replicasOf(view *cluster.View, group timeline.GroupID) []string {
	names := []string{}
	if int(group) < len(view.Groups) {
		for _, member := range view.Groups[group].Staying() {
			names = append(names, member.Node)
		}
	}
	return names
}

func (l layout) change(r *http.Request) (any, error) {
	var request cluster.ChangeRequest
	unit, err := parsePrecision(r.URL.Query().Get("precision"))
	if err = cmp.Or(invalid(err), readJSON(r, &request)); err != nil {
		return nil, err
	}
	result, err := adminOf(l.control, r).Change(request)
	return map[string]any{"version": result.Version, "effective": unit.jsonTime(result.Effective)}, err
}

// Plan is the scheme that the autopilot would make now. With nothing to do, both lists are empty.
type Plan struct {
	Reason string                 `json:"reason"`
	Ends   []timeline.PartitionID `json:"ends"`
	Begins []PlannedPartition     `json:"begins"`
}

// PlannedPartition is a partition that a Plan would begin.
type PlannedPartition struct {
	Start    string   `json:"start"`
	End      string   `json:"end"`
	Replicas []string `json:"replicas"`
}

func (l layout) plan(*http.Request) (any, error) {
	plan := Plan{Ends: []timeline.PartitionID{}, Begins: []PlannedPartition{}}
	scheme, err := l.control.Plan()
	if err != nil || scheme == nil {
		return plan, err
	}
	view := l.control.View()
	plan.Reason, plan.Ends = scheme.Reason, append(plan.Ends, scheme.Ends...)
	for _, p := range scheme.Begins {
		plan.Begins = append(plan.Begins, PlannedPartition{p.Keys.Start, p.Keys.End, replicasOf(view, p.Group)})
	}
	return plan, nil
}
