package scenarios_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

// reshape returns a split, a move and a merge, to be made in turn.
func (r *rig) reshape() []func() time.Time {
	return []func() time.Time{
		func() time.Time { return r.split("m") },
		func() time.Time { return r.change(client.Change{Move: r.owner("m").ID}) },
		func() time.Time {
			return r.change(client.Change{Merge: []client.PartitionID{r.owner("a").ID, r.owner("m").ID}})
		},
	}
}

func TestANanosecondEitherSideOfEachKindOfChange(t *testing.T) {
	r := start(t, local.Config{Stores: 4, Routers: 2}, "--lead=1s")
	for _, change := range r.reshape() {
		threshold := change()
		for range 2 { // through both routers, before the threshold has come and after
			r.write(slices.Concat(spread(threshold.Add(-1)), spread(threshold), spread(threshold.Add(1))))
			time.Sleep(time.Until(threshold))
		}
	}
	r.audit()
}

func TestPointsUpToSixDaysLateAcrossSeveralCutovers(t *testing.T) {
	r := start(t, local.Config{Stores: 4, Routers: 2}, "--lead=1s")
	stop := r.load(r.api)
	for _, change := range slices.Repeat(r.reshape(), 2) {
		time.Sleep(time.Until(change()))
	}
	now := time.Now()
	var late []key
	for age := time.Millisecond; age < 10*time.Minute; age += age/20 + 50*time.Millisecond {
		late = append(late, spread(now.Add(-age))...)
	}
	for age := 10 * time.Minute; age < 6*24*time.Hour; age += age / 2 {
		late = append(late, spread(now.Add(-age))...)
	}
	r.write(late)
	r.write(late)
	stop()

	changed := fmt.Sprintf("reading,meter=a voltage=-1 %d\nreading,meter=a voltage=1 %d", now.Add(-10*time.Minute).UnixNano(), now.Add(-7*24*time.Hour-time.Minute).UnixNano())
	result, err := r.api.WriteLines(t.Context(), []byte(changed), client.Nanoseconds)
	r.must(err)
	reasons := map[client.Reason]int{}
	for _, refusal := range result.Refused {
		reasons[refusal.Reason] = refusal.Lines[0]
	}
	if !maps.Equal(reasons, map[client.Reason]int{client.Conflict: 1, client.TooOld: 2}) {
		t.Errorf("a changed value and a point past the hot retention got %v", result.Refused)
	}
	r.audit()
}

func TestARouterPausedForThirtySecondsWithAMillionPointsWaiting(t *testing.T) {
	const batches, batchPoints, pause = 260, 5000, 30 * time.Second
	r := start(t, local.Config{Stores: 4, Routers: 2})
	stale, err := client.New(client.Config{URLs: r.RouterURLs()[1:], RetryFor: 3 * pause})
	r.must(err)
	r.api, err = client.New(client.Config{URLs: r.RouterURLs()[:1]})
	r.must(err)
	r.must(r.send(stale, spread(time.Now())))

	r.Process("r2").Pause()
	paused := time.Now()
	var waiting sync.WaitGroup
	for i := range batches {
		time.Sleep(time.Until(paused.Add(pause * time.Duration(i) / batches)))
		if changes := r.reshape(); i%60 == 30 && i/60 < len(changes) {
			changes[i/60]()
		}
		keys, now := make([]key, batchPoints), time.Now().UnixNano()
		for j := range keys {
			keys[j] = key{fmt.Sprintf("%c/%d", 'a'+j%26, j), now}
		}
		waiting.Go(func() {
			if err := r.send(stale, keys); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(time.Until(paused.Add(pause)))
	r.Process("r2").Resume()
	waiting.Wait()
	r.audit()
}

func TestDataGoesColdDuringSplitsWhileQueriesSpanThem(t *testing.T) {
	r := start(t, local.Config{Stores: 4}, "--lead=1s", "--late-window=4s", "--hot-retention=4s", "--cold-bucket=2s", "--cold-retention=1h")
	from := time.Now().Add(-time.Minute)
	stop := r.load(r.api)
	var summaries int
	for round := 0; round < 9 || summaries == 0; round++ {
		if round == 30 {
			t.Fatal("nothing went cold")
		}
		for until := r.reshape()[round%3]().Add(500 * time.Millisecond); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			summaries = r.checkBothTiers(from)
		}
	}
	stop()
	r.checkBothTiers(from)
}

// checkBothTiers checks that each point acknowledged so far is one raw row or is counted in one summary. It
// returns the number of summaries.
func (r *rig) checkBothTiers(from time.Time) (summaries int) {
	r.Helper()
	due := map[string][]int64{}
	r.mu.Lock()
	for k := range r.acked {
		due[k.meter] = append(due[k.meter], k.time)
	}
	r.mu.Unlock()
	for _, times := range due {
		slices.Sort(times)
	}
	rows, err := r.api.Readings(r.Context(), client.Query{From: from, To: time.Now().Add(time.Minute)})
	r.must(err)
	for rows.Next() {
		row := rows.Row()
		times, end := due[row.Meter], row.Time.UnixNano()+1
		if row.IsSummary() {
			end = row.End.UnixNano()
			summaries++
		}
		// One writer sends in order of time, so a row beyond the record is of a later write.
		n, _ := slices.BinarySearch(times, end)
		if len(times) > 0 && (times[0] < row.Time.UnixNano() || int64(n) != row.Count) {
			r.Fatalf("the row %+v should hold %d points, the first at %d", row, n, times[0])
		}
		due[row.Meter] = times[n:]
	}
	r.must(rows.Err())
	for meter, times := range due {
		if len(times) > 0 {
			r.Fatalf("%d points of %s are missing", len(times), meter)
		}
	}
	return summaries
}
