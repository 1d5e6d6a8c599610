package trial

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The fields of a point, in the order of the default settings.
const (
	voltageField = iota
	loadField
	temperatureField
)

// maxPerBucket keeps the sum of a bucket's loads exact.
const maxPerBucket = 40

// ledger is the clients' own record of the points that they sent. It shares no logic with the cluster.
//
// The nth point of a meter in a cold bucket has the load 2^n. The sum in a summary therefore names the very
// points that it holds, and a point counted twice shows as a count that the sum does not explain.
type ledger struct {
	bucket  int64
	all     []*entry
	byID    map[identity]*entry
	buckets map[identity][]*entry
}

type identity struct {
	meter string
	time  int64
}

// entry is one point. Clients may send it with either of two voltages, and with or without a temperature.
type entry struct {
	identity
	load     float64
	voltages [2]float64
	extras   uint64 // the fields from firstExtraField on that its lines have, unless they toggle some
	// offered has the optional fields of each attempt that may be stored, and gains those that a client has learned to be stored.
	offered []uint64
	gains   []gain
	// open counts, for each voltage, the attempts that may have stored it.
	open [2]int
	// stored is when a client first learned that the point is stored, and winner is then its voltage, if known.
	stored time.Duration
	winner int
	// warmed is when a client first learned that it has its temperature.
	warmed time.Duration
	// contested is set once a client has sent the other voltage to a cluster that had forgotten the first. Either may then stand.
	contested bool
	partition uint32 // where a replica was seen to hold it
}

const (
	never       = sched.Forever
	unknown     = -1
	temperature = -7.25
)

func newLedger(bucket time.Duration) *ledger {
	return &ledger{bucket: int64(bucket), byID: map[identity]*entry{}, buckets: map[identity][]*entry{}}
}

// entry returns the point with an identity, which it makes if need be. It returns nil if the bucket is full.
func (l *ledger) entry(id identity, voltage float64) *entry {
	bucket := identity{id.meter, id.time - id.time%l.bucket}
	if n := len(l.buckets[bucket]); l.byID[id] == nil && n < maxPerBucket {
		e := &entry{
			identity: id, load: float64(int64(1) << n), voltages: [2]float64{voltage, voltage + 1},
			stored: never, winner: unknown, warmed: never,
		}
		l.all, l.byID[id], l.buckets[bucket] = append(l.all, e), e, append(l.buckets[bucket], e)
	}
	return l.byID[id]
}

func (id identity) String() string {
	return fmt.Sprintf("%s at %s", id.meter, clock(id.time))
}

// learn records that the point is stored, with one of its voltages or an unknown one.
func (e *entry) learn(voltage int, now time.Duration) error {
	switch {
	case voltage == unknown && e.open[0]+e.open[1] == 0 || voltage != unknown && e.open[voltage] == 0:
		return fmt.Errorf("invented: %v is stored, though every attempt was refused", e.identity)
	case e.contested:
	case voltage != unknown && e.winner != unknown && e.winner != voltage:
		return fmt.Errorf("changed: %v has had two voltages", e.identity)
	case voltage != unknown:
		e.winner = voltage
	}
	e.stored = min(e.stored, now)
	return nil
}

// tally checks one answer, row by row, and then for what it lacks.
type tally struct {
	*ledger
	began time.Duration
	now   func() time.Duration
	found map[*entry]bool
	// optional has a bit for each field that rows need no column for. An answer keeps the fields with which it began.
	optional uint64
}

func (l *ledger) newTally(rt sched.Runtime) *tally {
	return &tally{ledger: l, began: rt.Elapsed(), now: rt.Elapsed, found: map[*entry]bool{}}
}

func (t *tally) find(e *entry, voltage int) error {
	if t.found[e] {
		return fmt.Errorf("doubled: %v is in the answer twice", e.identity)
	}
	t.found[e] = true
	return e.learn(voltage, t.now())
}

func (t *tally) rawRow(id identity, values [][]point.Value, i int) (*entry, error) {
	e, voltage := t.byID[id], 0
	if e == nil {
		return nil, fmt.Errorf("invented: no one sent %v", id)
	}
	if values[voltageField][i].Float() == e.voltages[1] {
		voltage = 1
	}
	warm := values[temperatureField][i] != point.Missing
	switch {
	case values[voltageField][i].Float() != e.voltages[voltage] || values[loadField][i].Float() != e.load,
		warm && values[temperatureField][i].Float() != temperature:
		return nil, fmt.Errorf("changed: %v has values that no one sent", id)
	case !warm && e.warmed < t.began:
		return nil, fmt.Errorf("lost: %v lacks the temperature that it had at %v", id, e.warmed)
	case warm:
		e.warmed = min(e.warmed, t.now())
	}
	return e, cmp.Or(t.find(e, voltage), t.checkFields(e, values, i))
}

// summaryRow checks a row that sums up some of one meter's points in one bucket.
func (t *tally) summaryRow(rows *query.Rows, i int) error {
	id := identity{string(rows.Meter), rows.Times[i]}
	members, mask := t.buckets[id], uint64(rows.Fields[loadField].Sum[i].Float())
	if int64(bits.OnesCount64(mask)) != rows.Counts[i] || mask>>len(members) != 0 {
		return fmt.Errorf("doubled: the summary of %v counts %d points with loads %b, of %d sent", id, rows.Counts[i], mask, len(members))
	}
	low, high, sum, known, warm := math.Inf(1), math.Inf(-1), 0.0, true, int64(0)
	for n, e := range members {
		if mask>>n&1 == 0 {
			continue
		}
		if err := t.find(e, unknown); err != nil {
			return err
		}
		if e.warmed < t.began {
			warm++
		}
		v := e.voltages[max(0, e.winner)]
		low, high, sum, known = min(low, v), max(high, v), sum+v, known && (e.winner != unknown || e.open[1] == 0)
	}
	got := rows.Fields[voltageField]
	if known && (got.Min[i].Float() != low || got.Max[i].Float() != high || math.Abs(got.Sum[i].Float()-sum) > sum*1e-12) {
		return fmt.Errorf("changed: the summary of %v has the wrong voltages", id)
	}
	if rows.Fields[temperatureField].Counts[i] < warm {
		return fmt.Errorf("lost: the summary of %v has fewer than %d temperatures", id, warm)
	}
	return t.checkSummedExtras(rows, i, members, mask)
}

// finish checks that the answer holds only points that were asked for, and each of those that is required and
// was known to be stored before the question was put.
func (t *tally) finish(asked, required func(*entry) bool) error {
	for _, e := range t.all {
		if t.found[e] && !asked(e) {
			return fmt.Errorf("invented: %v lies outside the answer's range", e.identity)
		}
		if !t.found[e] && e.stored < t.began && asked(e) && required(e) {
			return fmt.Errorf("lost: %v, known to be stored since %v, is not in an answer begun at %v", e.identity, e.stored, t.began)
		}
	}
	return nil
}
