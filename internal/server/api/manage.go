package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

type manager struct{ control Control }

// ManageRoutes form the cluster, and change its settings and members.
func ManageRoutes(control Control) []Route {
	m := manager{control}
	return []Route{
		{"POST /v1/init", auth.Admin, answerLargeJSON(http.StatusOK, rpc.MaxBodyBytes, withRoomForBody(rpc.MaxBodyBytes, m.form))},
		{"POST /v1/nodes/{name}/retire", auth.Admin, answerJSON(http.StatusAccepted, withTicket(control, m.retire))},
		{"POST /v1/nodes/{name}/reinstate", auth.Admin, answerJSON(http.StatusOK, withTicket(control, m.reinstate))},
		{"POST /v1/recover", auth.Admin, answerJSON(http.StatusOK, m.recover)},
		{"GET /v1/fields", auth.Write, answerJSON(http.StatusOK, m.fields)},
		{"GET /v1/settings", auth.Read, answerJSON(http.StatusOK, m.settings)},
		{"PATCH /v1/settings", auth.Admin, answerJSON(http.StatusOK, m.configure)},
	}
}

// form prepares the bucket first, so that no cluster is ever formed with a cold store that it cannot use.
func (m manager) form(r *http.Request) (any, error) {
	request := cluster.InitRequest{Settings: cluster.DefaultSettings()}
	if err := cmp.Or(readJSON(r, &request), invalid(request.Settings.Validate())); err != nil {
		return nil, err
	}
	admin, url := adminOf(m.control, r), request.Settings.ColdURL
	if url != "" && m.control.View().Cluster == "" {
		// Every node keeps the first settings, and a URL that is then refused may hold a key.
		first := request
		first.Settings.ColdURL, first.Settings.KeepRaw = "", false
		if err := admin.Begin(first); err != nil {
			return nil, err
		}
	}
	// Once control has recorded a mark, the repeats of the request must not mark whatever the URL then leads to.
	request.BucketNonce = 0
	if view := m.control.View(); url != "" && !view.Formed() && !view.HasMarked(url) {
		var err error
		if request.BucketNonce, err = admin.PrepareBucket(cluster.BucketRequest{URL: url}); err != nil {
			return nil, err
		}
	}
	return shown(request.Settings), admin.Init(request)
}

func (m manager) retire(r *http.Request) (any, error) {
	name := r.PathValue("name")
	return map[string]any{"name": name, "state": cluster.Retiring}, adminOf(m.control, r).Retire(name)
}

func (m manager) reinstate(r *http.Request) (any, error) {
	name := r.PathValue("name")
	return map[string]any{"name": name}, adminOf(m.control, r).Reinstate(name)
}

func (m manager) recover(r *http.Request) (any, error) {
	var request cluster.RecoverRequest
	if err := readJSON(r, &request); err != nil {
		return nil, err
	}
	if !request.OnlyAsks() {
		if err := requireTicket(m.control, r); err != nil {
			return nil, err
		}
	}
	plan, err := adminOf(m.control, r).Recover(request)
	// An empty list is not null.
	return cluster.Recovery{
		Losses: append([]cluster.GroupRecovery{}, plan.Losses...), Lost: append([]cluster.Missing{}, plan.Lost...),
		SetAside: append([]cluster.SetAside{}, plan.SetAside...), Orders: append([]cluster.LackedOrder{}, plan.Orders...), Listing: plan.Listing,
	}, err
}

func (m manager) formedView() (*cluster.View, error) { return formed(m.control.View()) }

// formed refuses the empty view of a node that has not joined, whose lists and settings are not the cluster's.
func formed(view *cluster.View) (*cluster.View, error) {
	if !view.Formed() {
		return nil, rpc.Errorf(rpc.Unavailable, "this node has not heard of a formed cluster; `wattshed init` forms one")
	}
	return view, nil
}

// viewForParsing returns a view by which a client may read a file. What it makes of that may then go through any other router.
func (m manager) viewForParsing() (*cluster.View, error) {
	if _, err := m.formedView(); err != nil {
		return nil, err
	}
	view, err := m.control.WithCurrentRules()
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this node is not sure that it has the current settings, since it reaches neither control nor most stores of a group: %v", err)
	}
	return view, nil
}

func (m manager) settings(r *http.Request) (any, error) {
	get, f := m.formedView, &readForm{values: r.URL.Query()}
	if f.choice("confirmed", "false", "true") == "true" {
		get = m.viewForParsing
	} else if f.err != nil {
		return nil, f.err
	}
	view, err := get()
	if err != nil {
		return nil, err
	}
	settings := shown(view.Settings)
	if accessOf(r).IsLimited() && settings.ColdURL != "" { // An import needs to know only that there is one.
		settings.ColdURL = "hidden"
	}
	return settings, nil
}

// shown returns the settings with the max-age that is in force, in place of the 0 that stands for its default.
func shown(s cluster.Settings) cluster.Settings {
	s.MaxAge = s.AgeLimit()
	return s
}

// FieldNames are the settings that a writer needs in order to spell a point.
type FieldNames struct {
	Fields   []string `json:"fields"`
	MeterTag string   `json:"meter_tag"`
}

func (m manager) fields(*http.Request) (any, error) {
	view, err := m.viewForParsing()
	if err != nil {
		return nil, err
	}
	return FieldNames{view.Settings.Fields, view.Settings.MeterTag}, nil
}

// SettingsChange holds the settings that can change on a running cluster. Nil leaves one as it is.
type SettingsChange struct {
	Lead          *time.Duration      `json:"lead,omitempty"`
	MaxFuture     *time.Duration      `json:"max_future,omitempty"`
	MaxAge        *time.Duration      `json:"max_age,omitempty"`
	HotRetention  *time.Duration      `json:"hot_retention,omitempty"`
	ColdRetention *time.Duration      `json:"cold_retention,omitempty"`
	ColdURL       *string             `json:"cold_url,omitempty"`
	Autopilot     *bool               `json:"autopilot,omitempty"`
	MinFront      *int                `json:"min_front,omitempty"`
	Fields        *[]string           `json:"fields,omitempty"`      // the whole list, extended
	FieldKinds    *cluster.FieldKinds `json:"field_kinds,omitempty"` // other fields keep theirs
	IgnoreTags    *cluster.Names      `json:"ignore_tags,omitempty"`
	FieldTags     *cluster.Names      `json:"field_tags,omitempty"`
	Measurements  *cluster.Names      `json:"measurements,omitempty"`
	// AllowLoss must be set for a change that has Losses.
	AllowLoss bool `json:"allow_loss,omitempty"`
	// AllowCold must be set for a MaxAge that reaches into cold time.
	AllowCold bool `json:"allow_cold,omitempty"`
}

// Apply returns the settings with the change made.
func (c SettingsChange) Apply(s cluster.Settings) cluster.Settings {
	s.Lead = *cmp.Or(c.Lead, &s.Lead)
	s.MaxFuture = *cmp.Or(c.MaxFuture, &s.MaxFuture)
	s.SetHotRetention(*cmp.Or(c.HotRetention, &s.HotRetention))
	s.MaxAge = *cmp.Or(c.MaxAge, &s.MaxAge)
	s.ColdRetention = *cmp.Or(c.ColdRetention, &s.ColdRetention)
	s.ColdURL = *cmp.Or(c.ColdURL, &s.ColdURL)
	s.Autopilot = *cmp.Or(c.Autopilot, &s.Autopilot)
	s.MinFront = *cmp.Or(c.MinFront, &s.MinFront)
	s.Fields = *cmp.Or(c.Fields, &s.Fields)
	s.SetKinds(*cmp.Or(c.FieldKinds, new(cluster.FieldKinds)))
	s.Series = s.Choose(c.IgnoreTags, c.FieldTags, c.Measurements)
	return s
}

// Losses says, a sentence each, what making the change at this time would destroy.
func (c SettingsChange) Losses(old cluster.Settings, now time.Time) []string {
	next := c.Apply(old)
	stamped := func(from, to time.Duration) string {
		return fmt.Sprintf("stamped from %s to %s", now.Add(-from).UTC().Format(time.RFC3339), now.Add(-to).UTC().Format(time.RFC3339))
	}
	var losses []string
	if old.ColdURL == "" && next.ColdURL != "" {
		before := func(age time.Duration) string { return now.Add(-age).UTC().Format(time.RFC3339) }
		losses = append(losses, fmt.Sprintf("Readings stamped before %s will lose their full resolution, and all history before %s will be deleted.",
			before(next.HotRetention), before(next.ColdRetention)))
	}
	if old.ColdURL != "" && !old.KeepRaw && next.HotRetention < old.HotRetention {
		losses = append(losses, fmt.Sprintf("Readings %s will lose their full resolution, and only their summaries will stay.", stamped(old.HotRetention, next.HotRetention)))
	}
	if old.ColdURL != "" && next.ColdRetention < old.ColdRetention {
		losses = append(losses, fmt.Sprintf("All history %s will be deleted.", stamped(old.ColdRetention, next.ColdRetention)))
	}
	return losses
}

// checkMaxAge refuses a new max-age that reaches into cold or folded time, since it would promise writes that the cluster cannot take.
func (m manager) checkMaxAge(change SettingsChange, view *cluster.View) error {
	if change.MaxAge == nil || *change.MaxAge == view.Settings.MaxAge || change.AllowCold {
		return nil
	}
	// Control learns only from the stores' next reports that an import has just made the time before the hot retention cold.
	const twoReports = 2 * time.Second
	if *change.MaxAge > view.Settings.HotRetention && view.Settings.ColdURL != "" {
		time.Sleep(twoReports)
	}
	status, err := m.control.Status()
	if err != nil {
		return err
	}
	next := change.Apply(view.Settings)
	reach := max(0, view.Clock.Time-int64(next.AgeLimit()))
	from, why := status.ColdBelow, "is cold"
	if folded := view.Timeline.Past().Effective; folded > from {
		from, why = folded, "has had its schemes folded, so only an import can add to it"
	}
	if from <= reach {
		return nil
	}
	instant := func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339) }
	return rpc.Errorf(rpc.Conflict, `That max-age reaches back to %s, but the cluster takes writes only from %s on. Earlier time %s, and writes there `+
		`stay too_old. To go ahead, give --yes, or "allow_cold":true in a request.`, instant(reach), instant(from), why)
}

func (m manager) configure(r *http.Request) (any, error) {
	const patience = 4 * time.Second // It outlasts an election.
	var change SettingsChange
	_, err := m.formedView()
	if err = cmp.Or(readJSON(r, &change), err); err != nil {
		return nil, err
	}
	// No order can take a field away, so a change that only adds some is harmless to repeat.
	if change != (SettingsChange{Fields: change.Fields, AllowLoss: change.AllowLoss}) {
		if err := requireTicket(m.control, r); err != nil {
			return nil, err
		}
	}
	// What the change amounts to, and what it destroys, depends on the settings that are in force.
	view, err := m.control.Fresh(patience)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "nothing was changed, since control cannot be reached: %v", err)
	}
	admin, choosesSeries := adminOf(m.control, r), cmp.Or(change.IgnoreTags, change.FieldTags, change.Measurements) != nil
	if admin.Late(view) {
		return m.reconfigure(admin, r, cluster.ConfigureRequest{From: view.Settings, To: view.Settings, ChoosesSeries: choosesSeries})
	}
	next := change.Apply(view.Settings)
	if err := next.ValidateChange(&view.Settings); err != nil {
		return nil, invalid(err)
	}
	if losses := change.Losses(view.Settings, time.Unix(0, view.Clock.Time)); len(losses) > 0 && !change.AllowLoss {
		return nil, rpc.Errorf(rpc.Conflict, `%s To go ahead, add "allow_loss":true.`, strings.Join(losses, " "))
	}
	if err := m.checkMaxAge(change, view); err != nil {
		return nil, err
	}
	return m.reconfigure(admin, r, cluster.ConfigureRequest{From: view.Settings, To: next, ChoosesSeries: choosesSeries})
}

// reconfigure answers with the settings in the order's receipt, since control may have taken this attempt for a repeat.
func (m manager) reconfigure(admin member.Admin, r *http.Request, request cluster.ConfigureRequest) (any, error) {
	if err := admin.Reconfigure(request); err != nil {
		return nil, err
	}
	view := m.control.View()
	if hasTicket(r) && !admin.Late(view) {
		return nil, rpc.Errorf(rpc.Unavailable, "the settings have changed, but this node has yet to hear how; ask again with the same ticket")
	}
	first, notKept := member.FirstAnswer(admin, view, request.To)
	return shown(first), notKept
}
