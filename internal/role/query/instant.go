package query

import (
	"context"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// One answer may run many plans. They all use the labels, the exchanges and the present that the first of them saw, and none
// concludes anything from what the view lacks until that is confirmed. See journal/an-answer-has-one-moment.md.

// An instant has what the plans of one answer share. Each part is set when it is first needed.
type instant struct {
	tables    atomic.Pointer[tables]
	now       atomic.Pointer[int64]
	confirmed atomic.Bool
	wanted    uint64 // the version of the tables, or 0 for the current one
}

// tables names the files of labels and exchanges.
type tables struct {
	labelling.Listing
	hasNames bool
}

type instantKey struct{}

// WithInstant returns a context whose plans make one answer. A plan that is run without one is an answer by itself.
func WithInstant(ctx context.Context) context.Context {
	if ctx.Value(instantKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, instantKey{}, new(instant))
}

// AtVersion is WithInstant for a reader that goes on with the version in an earlier answer's Basis. It gets the current one if that is
// no longer known, or if it is limited by labels, since an import takes meters from it at once.
func AtVersion(ctx context.Context, version uint64) context.Context {
	if AccessOf(ctx).ByLabels() {
		version = 0
	}
	return context.WithValue(ctx, instantKey{}, &instant{wanted: version})
}

// version returns that to ask the first group for.
func (in *instant) version() uint64 {
	if first := in.tables.Load(); first != nil {
		return first.Current.Last
	}
	return in.wanted
}

func instantOf(ctx context.Context) *instant { return WithInstant(ctx).Value(instantKey{}).(*instant) }

var errLabelsChanged = rpc.Errorf(rpc.Unavailable, "the labels were imported anew during the query; ask again")

func errLabelsUnread(cause error) error {
	return rpc.Errorf(rpc.Unavailable, "the labels and exchanges cannot be read from replica group %d: %v", labels.Group, cause)
}

// tablesOf returns the answer's files, and the names of its labels if those are wanted. It calls describe unless it has them.
func (in *instant) tablesOf(names bool, describe func() (labelling.Listing, error)) (labelling.Listing, error) {
	if first := in.tables.Load(); first != nil && (first.hasNames || !names) {
		return first.Listing, nil
	}
	current, err := describe()
	if err != nil {
		return current, err
	}
	in.tables.CompareAndSwap(nil, &tables{current, names})
	switch first := in.tables.Load(); {
	case first.hasNames || !names:
		return first.Listing, nil
	case first.Object != current.Object:
		return current, errLabelsChanged
	default:
		current.Current = first.Current
		return current, nil
	}
}

// LabelNames returns the names of the labels that the context's answer uses.
func (r *Reader) LabelNames(ctx context.Context) ([]string, error) {
	version, err := instantOf(ctx).tablesOf(true, func() (labelling.Listing, error) { return r.currentLabels(ctx, true, pageTimeout) })
	return version.Names, err
}

// nowOf returns the live time of the context's answer.
func (r *Reader) nowOf(ctx context.Context) int64 {
	in := instantOf(ctx)
	in.now.CompareAndSwap(nil, new(r.now()))
	return *in.now.Load()
}

// now returns the live time. The view's stands still while control is down, and a router that has started since knows only from
// the stores' pledges how long that has lasted.
func (r *Reader) now() int64 {
	view := r.agent.View()
	clock := view.Clock
	clock.Time = max(clock.Time, r.agent.Reckon())
	if pledged := furthestPledge(view); pledged > clock.Horizon {
		return max(clock.Now(), pledged-int64(view.Settings.Reach()))
	}
	return clock.Now()
}

// furthestPledge is at least the view's horizon, which one store that is away holds back.
func furthestPledge(view *cluster.View) int64 {
	furthest := view.Horizon()
	for group := range view.Groups {
		furthest = max(furthest, view.Pledged(timeline.GroupID(group)))
	}
	return furthest
}

var errNoPresent = rpc.Errorf(rpc.Unavailable, "this router's clock is ahead of the last time that it heard, and nobody confirms either; give time, or ask again")

// Present returns the time for a question that names none, and whether this router's own clock bears that out. The live time trails
// the true one by a message's way, so a clock that is just ahead of it is believed.
func (r *Reader) Present(ctx context.Context) (_ time.Time, agreed bool, _ error) {
	// A router that has just started has only the time of its saved view.
	if view := r.View(); time.Duration(r.rt.Now()-r.now()) > cluster.SmallJump && furthestPledge(view) == view.Clock.Horizon {
		if view, err := r.agent.Fresh(coveringTimeout); err != nil && furthestPledge(view) == view.Clock.Horizon {
			return time.Time{}, false, errNoPresent
		}
	}
	live, own := r.nowOf(ctx), r.rt.Now()
	if time.Duration(own-live).Abs() > cluster.SmallJump {
		return time.Unix(0, live), false, nil
	}
	return time.Unix(0, max(live, own)), true, nil
}

var errOutdated = rpc.Errorf(rpc.Unavailable, "the cluster's fields or their kinds have changed since this router last reached control; ask another")

// confirm returns a view that has all that the selected meters' readings from the selector's start on depend on: their partitions,
// their fields and the kinds of those. If neither control nor their stores answer, it returns the router's own with an error.
func (r *Reader) confirm(sel point.Selector, timeout time.Duration) (*cluster.View, error) {
	sel.To = math.MaxInt64
	sel.From = min(max(0, sel.From), sel.To-1)
	_, err := r.agent.Covering(sel, min(coveringTimeout, timeout))
	view := r.View()
	if r.IsOutdated != nil && r.IsOutdated(view) { // Stores that are cut off from control pledge all the same.
		return view, errOutdated
	}
	if err != nil {
		return view, rpc.Errorf(rpc.Unavailable, "this router cannot confirm that it knows the cluster's fields; ask again: %v", err)
	}
	return view, nil
}

// ConfirmedView returns a view that has every field and kind that was declared before the context's answer began. It returns the
// router's own with an error if it cannot tell.
func (r *Reader) ConfirmedView(ctx context.Context) (*cluster.View, error) {
	in := instantOf(ctx)
	if in.confirmed.Load() {
		return r.View(), nil
	}
	view, err := r.confirm(point.Selector{}, coveringTimeout)
	in.confirmed.Store(err == nil)
	return view, err
}

// FieldsFor returns the cluster's fields. If they lack one of some names, so does the cluster.
func (r *Reader) FieldsFor(ctx context.Context, names []string) ([]string, error) {
	known := r.View().Settings.Fields
	if !slices.ContainsFunc(names, func(name string) bool { return name != "" && !slices.Contains(known, name) }) {
		return known, nil
	}
	view, err := r.ConfirmedView(ctx)
	return view.Settings.Fields, err
}

// Basis says which versions of the files, and which kind, the rows depend on. Answers that differ in none of these fit together.
// It also has the version by which to ask for the same files, which may differ all the same.
func (a *Answer) Basis() map[string]string {
	s, basis := a.program.survey, map[string]string{}
	if s == nil {
		return basis
	}
	if version := instantOf(a.ctx).version(); version != 0 {
		basis["version"] = strconv.FormatUint(version, 10)
	}
	if s.labels.Object != "" {
		basis["labels"] = strconv.FormatUint(s.labels.Number, 10)
	}
	if s.report == reportOfEnergy {
		basis["facts"] = strconv.FormatUint(s.facts.dated.Number, 10)
		basis["kind of "+a.Fields[0]] = s.terms.Kind.String()
	}
	if s.terms.Kind.Quantity.IsTotal() {
		basis["exchanges"] = strconv.FormatUint(s.facts.exchanges.Number, 10)
	}
	return basis
}
