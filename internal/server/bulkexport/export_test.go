package bulkexport

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const hour = int64(time.Hour)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// flaky loses some requests to put an object, and some answers.
type flaky struct {
	bucket.Bucket
	rng *rand.Rand
}

var errLost = errors.New("lost")

func (f flaky) PutNew(name string, data []byte) error {
	switch f.rng.IntN(6) {
	case 0:
		return errLost
	case 1:
		_ = f.Bucket.PutNew(name, data)
		return errLost
	}
	return f.Bucket.PutNew(name, data)
}

type exported struct {
	Meter string `parquet:"meter,optional"`
	Time  int64  `parquet:"time,optional,timestamp(nanosecond)"`
	End   int64  `parquet:"end,optional,timestamp(nanosecond)"`
	Count int64  `parquet:"count,optional"`
}

// race has three stores write a part at once, each with its own size of file, and returns the files on which they agree.
func race(t *testing.T, p part, objects bucket.Bucket, reader *query.Reader) []File {
	var jobs [3]*job[partState]
	var all sync.WaitGroup
	for i := range jobs {
		all.Go(func() {
			f, err := folder{flaky{objects, rand.New(rand.NewPCG(uint64(i), uint64(p.From)))}}, errLost
			for errors.Is(err, errLost) {
				jobs[i] = new(job[partState])
				err = (&chain{p, f, reader, jobs[i], int64(1 + 20_000*i)}).write(t.Context())
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	for _, j := range jobs {
		if !slices.Equal(j.state.Files, jobs[0].state.Files) {
			t.Fatalf("one store found the files %v, and another %v", j.state.Files, jobs[0].state.Files)
		}
	}
	return jobs[0].state.Files
}

func TestStoresThatRaceAndFailPutEachRowInOneFileOfItsDay(t *testing.T) {
	ids, rng := []string{"a", "b", "c", "d", "e", "é"}, rand.New(rand.NewPCG(1, 1))
	points := querytest.Points(rng, ids, 10*day, 13*day, 40*time.Second)
	c := querytest.New(querytest.Settings(5*time.Minute), querytest.Timeline(rng, 3, ids, 10*day+hour, 11*day+61e9, 12*day+hour), points)
	c.Current.Cluster, c.Current.Clock.Horizon = "c", 13*day
	c.SetTiers(querytest.Tiers{ColdBelow: 11*day + 2*hour})
	reader, from, to := query.NewReader(sched.Real{}, c), 10*day+3*hour, 12*day+20*hour+1
	for _, r := range []Request{{}, {Step: 5 * time.Minute}, {Step: 7 * time.Hour}, {Period: "day", Zone: "Asia/Tokyo"}, {Prefix: "\u00e9"}} {
		r.From, r.To = time.Unix(0, from), time.Unix(0, to)
		steps, aggregated, _ := r.grouping(5 * time.Minute)
		want, got, objects := map[exported]int64{}, map[exported]int64{}, membucket.New()
		for _, p := range points {
			row := exported{Meter: p.Meter, Time: p.Time}
			if aggregated || p.Time < 11*day+2*hour {
				row.Time, row.End = query.StepAt(steps, p.Time)
			}
			if from <= p.Time && p.Time < to && strings.HasPrefix(p.Meter, r.Prefix) {
				want[row]++
			}
		}
		p, listed, stored := must(newPlan(r, c.Current, 0)), 0, 0
		for i := range p.parts() {
			for _, file := range race(t, p.part(i, steps), objects, reader) {
				rows := must(parquet.Read[exported](object{folder{objects}, file.Path}, file.Bytes))
				for _, row := range rows {
					key := exported{row.Meter, row.Time, row.End, 0}
					if got[key] != 0 || int(file.Rows) != len(rows) || !strings.HasPrefix(file.Path, time.Unix(0, row.Time).UTC().Format("day=2006-01-02/")) {
						t.Fatalf("%v: %+v has %d rows, one of them %+v, of which %d points came before", r, file, len(rows), row, got[key])
					}
					got[key] = row.Count
				}
				listed++
			}
		}
		must(0, objects.List("", func(string, int64) error { stored++; return nil }))
		if !maps.Equal(got, want) || len(got) == 0 || listed != stored || r.Prefix == "" && !aggregated && listed <= p.parts() {
			t.Errorf("%v: %d rows of %d, in %d listed files of %d", r, len(got), len(want), listed, stored)
		}
	}
}

func TestAFolderTakesOnlyItsOwnExport(t *testing.T) {
	own := &exportPlan{identity: identity{Cluster: "c", Request: Request{Prefix: "a", Fields: []string{"x", "y"}}}, Times: []int64{1, 2}}
	for name, c := range map[string]struct {
		object string
		text   []byte
		want   string
	}{
		"a stranger's file":        {"notes.txt", nil, "conflict"},
		"files with no plan":       {"day=2027-01-01/part-00000-0000.parquet", nil, "conflict"},
		"another program's marker": {successName, nil, "conflict"},
		"another range":            {planName, encode(identity{Cluster: "c", Request: Request{Prefix: "b"}}), "conflict"},
		"another cluster":          {successName, encode(identity{Cluster: "d", Request: own.Request}), "conflict"},
		"its end":                  {successName, encode(own.identity), "whole"},
		"its first plan":           {planName, encode(exportPlan{identity: identity{Cluster: "c", Request: Request{Prefix: "a", Fields: []string{"y", "x"}}}, Times: []int64{1, 3}}), "[1 3]"},
	} {
		f := folder{membucket.New()}
		must(0, f.Put(c.object, bytes.NewReader(c.text), int64(len(c.text))))
		var got string
		switch p, end, err := f.claim(own); {
		case rpc.CodeOf(err) == rpc.Conflict:
			got = "conflict"
		case end != nil:
			got = "whole"
		case err == nil:
			got = fmt.Sprint(p.Times)
		}
		if _, err := f.size(planName); got != c.want || err == nil && c.object != planName {
			t.Errorf("%s: got %q, and looking for a plan gave %v", name, got, err)
		}
	}
}
