// Package bulkexport has the stores write a range of readings to a bucket, as Parquet files.
//
// One store coordinates an export. It fixes a plan in the bucket, which cuts the range into parts by day and by ids, and hands each part
// to the store that holds most of it. A part is a chain of files, each of which says where the next begins. No object is ever
// replaced, so however many stores work on a part, at once or in turn, they all follow the same chain and each row is in one file.
package bulkexport

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	day = int64(24 * time.Hour)
	// maxParts keeps the list of an export's files within about 50 MB.
	maxParts = 500_000
)

// Request is what an admin asks for.
type Request struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	Prefix string    `json:"prefix"`
	// With a Step or a Period, the rows are each meter's aggregates.
	Step   time.Duration `json:"step_ns,omitempty"`
	Period string        `json:"period,omitempty"`
	Zone   string        `json:"tz,omitempty"`
	// Fields is empty for all that the cluster has.
	Fields []string `json:"fields,omitempty"`
	// Microseconds is set if the files' times count those. A store knows it from cluster format 5 on.
	Microseconds bool `json:"microseconds,omitempty"`
}

func (r Request) String() string {
	r.From, r.To, r.Fields = r.From.UTC(), r.To.UTC(), slices.Compact(slices.Sorted(slices.Values(r.Fields)))
	return string(encode(r))
}

// encode is for this package's own types, which always encode.
func encode(value any) []byte {
	text, _ := json.Marshal(value)
	return text
}

// grouping returns the steps of the rows. Readings are best cut between the cluster's buckets, which may turn into summaries at any time.
func (r Request) grouping(bucket time.Duration) (g plan.Group, aggregated bool, err error) {
	g = plan.Group{Step: cmp.Or(r.Step, bucket), Period: plan.Periods[r.Period], ByMeter: true}
	if g.Zone, err = time.LoadLocation(r.Zone); err != nil {
		err = rpc.Errorf(rpc.Invalid, "%v", err)
	}
	return g, r.Step > 0 || g.Period != 0, err
}

// identity tells an export from any other.
type identity struct {
	Cluster string  `json:"cluster"`
	Request Request `json:"request"`
	// ID is drawn with the plan, and seals each file. A plan from before cluster format 4 has none.
	ID string `json:"id,omitempty"`
}

// exportPlan is all that decides which rows go into which part.
type exportPlan struct {
	identity
	Fields []string `json:"fields"`
	// Keys and Times are the bounds of the parts, in order. Keys are bytes, since the end of a prefix need not be UTF-8.
	Keys  [][]byte `json:"keys"`
	Times []int64  `json:"times"`
	// Losses has each group's LossChangedAt, as it was when the plan was made.
	Losses []int64 `json:"losses,omitempty"`
}

// part is the rows of some ids that start in one day.
type part struct {
	Name       string // which its files' names begin with
	Export     string // the plan's ID
	Request    Request
	Fields     []string
	Start, End []byte
	From, To   int64
}

func (p *part) selector() point.Selector {
	return point.Selector{Keys: point.KeyRange{Start: string(p.Start), End: string(p.End)}, From: p.From, To: p.To}
}

// newPlan cuts the ids where the partitions at the end of the range do. It leaves out the time in which there can be no points.
func newPlan(r Request, view *cluster.View, retainedFrom int64) (*exportPlan, error) {
	g, _, err := r.grouping(view.Settings.ColdBucket)
	if err != nil {
		return nil, err
	}
	p := &exportPlan{identity: identity{Cluster: view.Cluster, Request: r, ID: rand.Text()}, Fields: r.Fields}
	for i := range view.Groups {
		p.Losses = append(p.Losses, view.Groups[i].LossChangedAt)
	}
	if len(p.Fields) == 0 {
		p.Fields = view.Settings.Fields
	}
	keys := point.PrefixRange(r.Prefix)
	from, to := max(r.From.UnixNano(), retainedFrom, 0), min(r.To.UnixNano(), max(view.Horizon(), view.Clock.Now())+day)
	starts := []string{keys.Start}
	for _, partition := range view.Timeline.Touching(point.Selector{Keys: keys, From: to - 1, To: to}) {
		starts = append(starts, max(partition.Keys.Start, keys.Start))
	}
	slices.Sort(starts)
	for _, key := range append(slices.Compact(starts), keys.End) {
		p.Keys = append(p.Keys, []byte(key))
	}
	for p.Times = []int64{from}; from < to; p.Times = append(p.Times, from) {
		first, _ := query.StepAt(g, from)
		_, end := query.StepAt(g, point.AlignDown(first, day)+day-1)
		from = min(end, to)
	}
	if p.parts() > maxParts {
		return nil, rpc.Errorf(rpc.Invalid, "%d days of %d partitions are over the limit of %d parts; export a shorter range", len(p.Times)-1, len(p.Keys)-1, maxParts)
	}
	return p, nil
}

func (p *exportPlan) parts() int { return max(0, len(p.Times)-1) * max(0, len(p.Keys)-1) }

// part returns one of the parts, which are numbered day by day.
func (p *exportPlan) part(i int, g plan.Group) part {
	t, k := i/(len(p.Keys)-1), i%(len(p.Keys)-1)
	first, _ := query.StepAt(g, p.Times[t])
	name := fmt.Sprintf("%s=%s/part-%05d", p.dayKey(), time.Unix(0, first).UTC().Format(time.DateOnly), k)
	return part{name, p.ID, p.Request, p.Fields, p.Keys[k], p.Keys[k+1], p.Times[t], p.Times[t+1]}
}

// dayKey returns the key in the folders' names. Readers show it in place of a column of that name, so it avoids the fields.
func (p *exportPlan) dayKey() string {
	key := "day"
	for p.ID != "" && slices.ContainsFunc(p.Fields, func(field string) bool { return strings.EqualFold(field, key) }) {
		key = "utc_" + key
	}
	return key
}

// checkLosses fails if a group that the export reads has declared a loss since the plan was made. A file from before
// that may lack points, even once they are back in the cluster.
func (p *exportPlan) checkLosses(view *cluster.View) error {
	for _, partition := range view.Timeline.Touching(p.Request.selector()) {
		var known int64
		if int(partition.Group) < len(p.Losses) {
			known = p.Losses[partition.Group]
		}
		if view.LossChangedAt(partition.Group) > known {
			return rpc.Errorf(rpc.Conflict, "group %d was found to lack points, and the files so far may lack them too; %s", partition.Group, afresh)
		}
	}
	return nil
}

func (r Request) selector() point.Selector {
	return point.Selector{Keys: point.PrefixRange(r.Prefix), From: r.From.UnixNano(), To: r.To.UnixNano()}
}

// open returns the answer that has a request's rows within the selector.
func (r Request) open(ctx context.Context, reader *query.Reader, sel point.Selector, fields []string) (*query.Answer, error) {
	settings := &reader.View().Settings
	if len(fields) > 0 {
		sel.Skip = point.AllFields
	}
	for _, name := range fields {
		i := slices.Index(settings.Fields, name)
		if i < 0 {
			return nil, rpc.Errorf(rpc.Unavailable, "a store has not heard of the field %s yet", name)
		}
		sel.Skip &^= 1 << i
	}
	q := plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: sched.Forever}}
	switch g, aggregated, err := r.grouping(settings.ColdBucket); {
	case err != nil:
		return nil, err
	case aggregated:
		return reader.Run(ctx, q.Grouped(g, plan.Summary{}))
	}
	return reader.Run(ctx, q)
}
