package router

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The settings for fields, tags and measurements can change, so a router needs control for four things: to catch up after a pause,
// to claim the first measurement, to confirm a refusal that a newer view might not make, and to list what an upgraded
// cluster drops.

const (
	// claimPatience outlasts an election of the control leader.
	claimPatience = 2 * time.Second
	// After controlsTurn the stores are asked to name the first measurement, so that the write still has time to be stored.
	controlsTurn = time.Second
	// confirmPatience bounds the wait for control to confirm the settings.
	confirmPatience = 400 * time.Millisecond
	// longestCatchUp allows for asking both control and the stores in vain.
	longestCatchUp = 2 * confirmPatience
	// confirmedFor is how long control's confirmation of the settings makes refusals final.
	confirmedFor = 250 * time.Millisecond

	// A router that has taken no write for restBeforeAsking may have been paused, and missed a change.
	restBeforeAsking = time.Second

	unclaimed   = "the cluster has stored no measurement yet, and too few stores answer to name the first"
	unconfirmed = "this router is not sure that it has the current settings for fields, tags, measurements and --max-age"
)

var outdatedRules = &failure{point.SchemeUnsure, unconfirmed}

// seriesState is a Router's part in those settings.
type seriesState struct {
	confirmedUntil atomic.Int64 // in elapsed time
	awakeUntil     atomic.Int64 // likewise; until then it has not been paused for long
	askedInVain    atomic.Int64 // the horizon, or the furthest pledge, at which control last failed to answer catchUp
	reporting      atomic.Bool
	lastRules      atomic.Pointer[rules]
	agreed         atomic.Pointer[string] // the first measurement, if the stores have named it and control has yet to
	invalid        [lineproto.Faults]atomic.Int64
}

func (r *Router) claimed() bool {
	view := r.agent.View()
	return !r.settingsOf(view).Unclaimed() || !view.Formed()
}

// settingsOf returns the settings by which lines are read under a view.
func (r *Router) settingsOf(view *cluster.View) *cluster.Settings {
	name := r.series.agreed.Load()
	if name == nil || !view.Settings.Unclaimed() {
		return &view.Settings
	}
	settings := view.Settings
	settings.Measurements = cluster.Names{*name}
	return &settings
}

// rules are the settings for tags and measurements by which some lines were read. A router cannot always know that they are outdated,
// so its calls name them, for the leaders to judge.
type rules struct {
	cluster.Series
	named []byte
}

// rulesOf returns the same pointer for as long as the rules stay the same.
func (r *Router) rulesOf(settings *cluster.Settings) *rules {
	if last := r.series.lastRules.Load(); last != nil && last.SameRules(&settings.Series) {
		return last
	}
	next := &rules{Series: settings.Series, named: settings.AppendRules(nil)}
	r.series.lastRules.Store(next)
	return next
}

// claimAtStores names the first measurement without control, and tells control of it once that is back.
func (r *Router) claimAtStores(name string) {
	agreed, err := r.agent.Claim(name)
	if err != nil || !r.series.agreed.CompareAndSwap(nil, &agreed) {
		return
	}
	r.rt.Go(func() {
		for ; r.agent.View().Settings.Unclaimed(); sched.Sleep(r.rt, claimPatience) {
			_ = r.agent.Learn(cluster.Sighting{Claim: agreed}, claimPatience)
		}
		r.series.agreed.Store(nil)
	})
}

// catchUp asks control for its view after a rest. A process that wakes from a pause meets the writes that have
// queued up before it meets a newer view. If control does not answer, or recent pledges show that it is away, writes go
// on by the stores' view.
func (r *Router) catchUp() {
	now, view := r.rt.Elapsed(), r.agent.View()
	until := time.Duration(r.series.awakeUntil.Load())
	if now >= until && view.Formed() {
		r.askUnlessAway(view)
	}
	// Renewing it seldom keeps processors from contending for it.
	if until-now < restBeforeAsking*9/10 {
		r.series.awakeUntil.Store(int64(now + restBeforeAsking))
	}
}

// hasRested reports whether catchUp would have to ask.
func (r *Router) hasRested() bool { return r.rt.Elapsed() >= time.Duration(r.series.awakeUntil.Load()) }

// askUnlessAway judges pledges by their age, since those from before a pause do not show that control is still away.
func (r *Router) askUnlessAway(view *cluster.View) {
	bound := view.Clock.Horizon
	for _, g := range view.Groups {
		bound = max(bound, view.Pledged(g.ID))
	}
	if bound > view.Clock.Horizon && time.Duration(r.agent.NextHorizon()-bound) < view.Settings.Pulse()+restBeforeAsking {
		return
	}
	patience := confirmPatience
	if r.series.askedInVain.Load() == bound {
		patience = silentPatience
	}
	if _, err := r.agent.Fresh(patience); err != nil {
		r.agent.AskStores(patience)
		r.series.askedInVain.Store(bound)
	}
}

// isSureOfSettings reports whether Claim would have nothing to do.
func (r *Router) isSureOfSettings() bool {
	awakeFor := time.Duration(r.series.awakeUntil.Load()) - r.rt.Elapsed()
	return awakeFor >= restBeforeAsking*9/10 && r.claimed()
}

// Claim makes sure of the settings by which a body will be read. It offers control, or else the stores, the measurement of
// the body's first valid line, if the cluster has none. It may wait for control. If it returns false the body must not be
// started, and the Result is its answer.
func (r *Router) Claim(body []byte, unit time.Duration) (Result, bool) {
	alone := sched.After(r.rt, controlsTurn)
	r.catchUp()
	if r.claimed() {
		return Result{}, true
	}
	name := firstMeasurement(body, unit, r.agent.View(), false)
	if name == "" {
		return Result{}, true
	}
	last := sched.After(r.rt, claimPatience)
	view, err := r.claimAtControl(body, unit, alone)
	if err == nil {
		if name = firstMeasurement(body, unit, view, true); name == "" {
			return Result{}, true
		}
	}
	if !r.claimed() && err != nil {
		// A line that may be from the future must name nothing, so this node's own count of the time stands in for control's.
		guess := *view
		guess.Present = r.agent.NextHorizon() - int64(view.Settings.Reach())
		name = firstMeasurement(body, unit, &guess, true)
	}
	if !r.claimed() && name != "" {
		r.claimAtStores(name)
	}
	if !r.claimed() && last.Left() > 0 {
		if fresh, again := r.claimAtControl(body, unit, last); again == nil {
			view, err, name = fresh, nil, firstMeasurement(body, unit, fresh, true)
		}
	}
	switch {
	case r.claimed(), err == nil && name == "":
		return Result{}, true
	case err != nil:
		return r.Shed(point.SchemeUnsure, unclaimed), false
	}
	return r.refuseUnclaimed(body, unit, &view.Settings), false
}

// claimAtControl offers control a body's first measurement. It returns the view from before that, with an error unless control confirmed it.
func (r *Router) claimAtControl(body []byte, unit time.Duration, deadline sched.Deadline) (*cluster.View, error) {
	view, err := r.agent.Fresh(deadline.Left())
	if err == nil && view.Settings.Unclaimed() {
		if name := firstMeasurement(body, unit, view, true); name != "" && r.agent.Learn(cluster.Sighting{Claim: name}, deadline.Left()) == nil {
			_, _ = r.agent.Fresh(deadline.Left()) // the view may also come by itself
		}
	}
	return view, err
}

// refuseUnclaimed answers each line, by settings that control has just confirmed. Only the stores are lacking.
func (r *Router) refuseUnclaimed(body []byte, unit time.Duration, settings *cluster.Settings) Result {
	q, unavailable := r.newRequest(&Write{Unit: unit}), &failure{point.Unavailable, unclaimed}
	var line lineproto.Parser
	for line.Reset(body, unit, settings); line.Next(); q.points++ {
		if line.Fault != 0 {
			q.refuseInvalid(&line, settings)
		} else {
			q.refuse(unavailable, []uint32{uint32(line.Line)})
		}
	}
	result := q.end()
	result.Unconfirmed = nil
	return result
}

// firstMeasurement returns the name of the first line that has one and could be stored, or "". Only a fresh view
// can rule a line out as from the future, and then only by a margin, since the line is judged again a little later.
func firstMeasurement(body []byte, unit time.Duration, view *cluster.View, fresh bool) string {
	// A cluster that gets only rows of files never has a name, and must not pay for parsing them twice.
	for bytes.HasPrefix(body, []byte(cluster.NoMeasurement+",")) {
		_, body, _ = bytes.Cut(body, []byte{'\n'})
	}
	if len(body) == 0 {
		return ""
	}
	var line lineproto.Parser
	for line.Reset(body, unit, &view.Settings); line.Next(); {
		future := fresh && line.Time > view.Newest()+int64(claimPatience/2)
		if line.Fault == 0 && line.Time >= view.TooOldBelow() && !future && string(line.Measurement) != cluster.NoMeasurement {
			return string(line.Measurement)
		}
	}
	return ""
}

// Confirm returns the final form of a Result that has Unconfirmed settings. If control does not confirm those settings,
// or may have lost later ones in a recovery, the lines that are invalid or too old become retryable. It may wait for control.
func (r *Router) Confirm(result Result) Result {
	used := result.Unconfirmed
	if used == nil || result.Refused[0].Lines == nil {
		return result
	}
	result.Unconfirmed = nil
	now, view := r.rt.Elapsed(), r.agent.View()
	confirmed := now < time.Duration(r.series.confirmedUntil.Load())
	if !confirmed && now < result.confirmBy {
		fresh, err := r.agent.Fresh(min(confirmPatience, max(result.confirmBy-now, silentPatience)))
		if confirmed = err == nil; confirmed {
			view = fresh
			r.series.confirmedUntil.Store(int64(now + confirmedFor))
		}
	}
	if confirmed && !view.OrdersInDoubt() &&
		view.Settings.SameRules(&used.Series) && used.HasFields(view.Settings.Fields) && used.AgeLimit() >= view.Settings.AgeLimit() {
		return result
	}
	unsure, others := Refusal{Reason: point.SchemeUnsure, Detail: unconfirmed}, []Refusal(nil)
	for _, refusal := range result.Refused {
		switch refusal.Reason {
		case point.Invalid, point.TooOld:
			r.refused[refusal.Reason].Add(-int64(refusal.Lines.Len()))
			r.refused[point.SchemeUnsure].Add(int64(refusal.Lines.Len()))
			fallthrough
		case point.SchemeUnsure:
			unsure.Lines.AddAll(refusal.Lines)
		default:
			others = append(others, refusal)
		}
	}
	result.Refused = slices.Concat(others, []Refusal{unsure})
	return result
}

// reportDropped tells control, in the background, of names that the cluster drops and does not list yet. A report
// that is skipped or lost is made again by the next request that has those names.
func (r *Router) reportDropped(names map[string]cluster.Names) {
	if names == nil || r.series.reporting.Swap(true) {
		return
	}
	r.rt.Go(func() {
		defer r.series.reporting.Store(false)
		_ = r.agent.Learn(cluster.Sighting{Dropped: names}, claimPatience)
	})
}

// Advice returns a hint to append to the description of a line's fault, based on the settings, or "".
func Advice(line *lineproto.Parser, settings *cluster.Settings) string {
	switch line.Fault {
	case lineproto.NoMeter:
		return fmt.Sprintf(", as in reading,%s=ID", settings.MeterTag)
	case lineproto.OtherMeasurement:
		return "; it takes " + strings.Join(settings.Measurements, ", ") + ", which `wattshed settings --measurements` changes"
	case lineproto.UnknownField:
		known := "; it has " + strings.Join(settings.Fields, ", ") + ", and `wattshed settings --add-fields` adds more"
		if len(line.Suffix) > 0 {
			return " once the values of --field-tags are added to its name" + known
		}
		return known
	}
	return ""
}
