package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const checkers = 8

// question is a query, with the numbers of the meters that it chooses.
type question struct {
	client.Query
	aggregate bool
	meters    []int
}

func (q question) path() string {
	if q.aggregate {
		return "aggregate"
	}
	return "readings"
}

func oneMeter(meter int, from, to time.Time) question {
	return question{Query: client.Query{Meters: []string{meterID(meter)}, From: from, To: to}, meters: []int{meter}}
}

// underPrefix chooses the 10^digits meters that share all but the last digits of an id with one.
func (r *record) underPrefix(meter, digits int, from, to time.Time) question {
	id, size := meterID(meter), int(math.Pow10(digits))
	q := question{Query: client.Query{Prefix: id[:len(id)-digits], From: from, To: to}}
	for m := meter / size * size; m < min(r.Meters, (meter/size+1)*size); m++ {
		q.meters = append(q.meters, m)
	}
	return q
}

// scattered lists up to n meters, drawn by the seed.
func (r *record) scattered(seed, n int, from, to time.Time) question {
	q := question{Query: client.Query{From: from, To: to}, meters: rand.New(rand.NewPCG(uint64(seed), 7)).Perm(r.Meters)[:min(n, r.Meters)]}
	for _, meter := range q.meters {
		q.Meters = append(q.Meters, meterID(meter))
	}
	return q
}

// randomQuestion draws a range of any length at any age, for fewer meters the longer it is.
func (r *record) randomQuestion(rng *rand.Rand) question {
	logUniform := func(most time.Duration) time.Duration {
		return time.Duration(float64(time.Minute) * math.Pow(float64(most/time.Minute), math.Sqrt(rng.Float64())))
	}
	history := r.End.Sub(r.oldest())
	from := r.End.Add(-logUniform(history))
	length := logUniform(history)
	q := r.underPrefix(rng.IntN(r.Meters), min(rng.IntN(4), int(math.Log10(float64(history/length)))), from, from.Add(length))
	if len(q.meters) <= 10 && rng.IntN(2) == 0 {
		for i := range q.meters {
			q.meters[i] = rng.IntN(r.Meters)
		}
		slices.Sort(q.meters)
		q.meters, q.Prefix = slices.Compact(q.meters), ""
		for _, meter := range q.meters {
			q.Meters = append(q.Meters, meterID(meter))
		}
	}
	q.aggregate = len(q.meters) > 100 || rng.IntN(2) == 0
	if q.aggregate {
		q.Step, q.ByMeter = []time.Duration{0, 15 * time.Minute, time.Hour, day}[rng.IntN(4)], rng.IntN(2) == 0
	}
	return q
}

// check holds the answers to random queries, and every meter's daily totals, against the record.
func check(ctx context.Context, o options) error {
	s, err := serve(ctx, o, 0)
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	rng := rand.New(rand.NewPCG(3, 4))
	var questions []question
	for range o.samples {
		questions = append(questions, s.randomQuestion(rng))
	}
	list := s.scattered(0, 500, s.oldest(), s.oldest().Add(day))
	questions = append(questions, list)
	for meter := 0; meter < s.Meters; meter += 10 {
		q := s.underPrefix(meter, 1, s.oldest(), s.End)
		q.aggregate, q.ByMeter, q.Step = true, true, day
		questions = append(questions, q)
	}
	var points atomic.Int64
	err = sched.Parallel(sched.Real{}, len(questions), checkers, func(i int) error {
		n, err := s.verify(ctx, questions[i])
		points.Add(n)
		if err != nil {
			return fmt.Errorf("/v1/%s?%s: %w", questions[i].path(), questions[i].Values().Encode(), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d random answers and every meter's every day are right; they stand for %d points\n", o.samples, points.Load())
	return s.describe(ctx)
}

// figures is a row in units of each field's resolution.
type figures struct {
	count         int64
	min, max, sum [3]int64
}

func (f *figures) add(values [3]uint64) {
	for i, scaled := range values {
		if f.count == 0 {
			f.min[i] = math.MaxInt64
		}
		f.min[i], f.max[i], f.sum[i] = min(f.min[i], int64(scaled)), max(f.max[i], int64(scaled)), f.sum[i]+int64(scaled)
	}
	f.count++
}

type answerRow struct {
	from, to  int64
	got, want figures
}

func parseRow(row *client.Row) (answerRow, error) {
	parsed := answerRow{from: row.Time.UnixNano(), to: row.Time.UnixNano() + 1, got: figures{count: row.Count}}
	if row.IsSummary() {
		parsed.to = row.End.UnixNano()
	}
	for _, f := range row.Fields {
		i := slices.Index(fieldNames, f.Name)
		unit := math.Pow10(fleet.Decimals[i])
		scaled := func(v float64) int64 { return int64(math.Round(v * unit)) }
		parsed.got.min[i], parsed.got.max[i], parsed.got.sum[i] = scaled(f.Min), scaled(f.Max), scaled(f.Sum)
		if f.Count != row.Count || float64(scaled(f.Min))/unit != f.Min || float64(scaled(f.Max))/unit != f.Max {
			return parsed, fmt.Errorf("row %+v has a field that no meter sent", row)
		}
	}
	return parsed, nil
}

var fieldNames = cluster.DefaultSettings().Fields

// verify requires that each of the record's points lies in one row of the answer, and that each row is the
// total of its points. It returns how many points that is.
func (s *served) verify(ctx context.Context, q question) (points int64, err error) {
	rows, err := s.api.Ask(ctx, q.path(), q.Values())
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	byMeter := map[string][]answerRow{}
	for rows.Next() {
		row, err := parseRow(rows.Row())
		if err != nil {
			return 0, err
		}
		byMeter[rows.Row().Meter] = append(byMeter[rows.Row().Meter], row)
	}
	extent := rows.Extent()
	if rows.Err() != nil || extent.From.After(q.From) || extent.To.Before(q.To) || extent.RetainedFrom.After(q.From) {
		return 0, fmt.Errorf("the answer covers %+v, with the error %w", extent, rows.Err())
	}
	for _, meter := range q.meters {
		list := byMeter[""]
		if !q.aggregate || q.ByMeter {
			list = byMeter[meterID(meter)]
		}
		for stamp, values := range s.points(meter, extent.From, extent.To) {
			if len(list) > 0 && list[0].to <= stamp {
				list = list[sort.Search(len(list), func(i int) bool { return list[i].to > stamp }):]
			}
			if len(list) == 0 || list[0].from > stamp {
				return 0, fmt.Errorf("no row holds the point of %s at %d", meterID(meter), stamp)
			}
			list[0].want.add(values)
			points++
		}
	}
	for meter, list := range byMeter {
		if i := slices.IndexFunc(list, func(r answerRow) bool { return r.got != r.want }); i >= 0 {
			return 0, fmt.Errorf("a row of meter %q is wrong: %+v", meter, list[i])
		}
	}
	return points, nil
}
