package test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const (
	tick        = 250 * time.Millisecond
	stormMeters = 24
)

// A storm is a cluster whose points go cold within seconds. Each meter has a point at each tick, so SQL can say what any range holds.
type storm struct {
	*world
	start time.Time
	// acknowledged is how many ticks are stored.
	acknowledged atomic.Int64
	stopped      atomic.Bool
}

const stormTables = `
CREATE TABLE customers AS SELECT chr(97 + n) || '/1' AS meter, n, 'F' || n % 3 AS feeder FROM generate_series(0, 23) n;
CREATE SCHEMA plain;
CREATE TABLE plain.readings AS SELECT meter COLLATE "C", timestamptz $start + t * interval '250 ms' AS time, ((t * 7 + n) % 101)::float8 AS load, feeder
FROM customers, generate_series(0, 1200) t;
CREATE VIEW plain.summaries AS SELECT meter, date_bin('2 s', time, 'epoch') AS time, count(*), sum(load) AS load_sum FROM plain.readings GROUP BY 1, 2;
ANALYZE`

var stormQueries = []string{
	"SELECT count(*), sum(load), min(load), max(load) FROM readings WHERE $range",
	"SELECT feeder, floor(extract(epoch from time) / 4), count(*), avg(load) FROM readings WHERE $range GROUP BY 1, 2 ORDER BY 1, 2",
	"SELECT floor(extract(epoch from time) / 1), sum(load) FROM readings WHERE feeder = 'F1' AND $range GROUP BY 1 ORDER BY 1",
	"SELECT n, sum(load) FROM readings JOIN public.customers USING (meter) WHERE n % 2 = 0 AND $range GROUP BY 1 ORDER BY 1",
	"SELECT meter, time, load FROM readings WHERE meter > 'k' AND $range ORDER BY 1, 2",
	"SELECT meter, time FROM readings WHERE load > 99 AND $range ORDER BY 1, 2",
	"SELECT time, meter, load FROM readings WHERE $range ORDER BY 1 DESC, 2 LIMIT 100",
	"SELECT meter, time, count, load_sum FROM summaries WHERE $range ORDER BY 1, 2",
}

func (s *storm) write() {
	for !s.stopped.Load() {
		var lines []byte
		due := int64(time.Since(s.start) / tick)
		for t := s.acknowledged.Load(); t < due; t++ {
			for n := range int64(stormMeters) {
				lines = fmt.Appendf(lines, "reading,meter=%c/1 load=%d %d\n", 'a'+n, (t*7+n)%101, s.start.Add(time.Duration(t)*tick).UnixNano())
			}
		}
		if len(lines) > 0 {
			if result, err := s.api.WriteLines(s.Context(), lines, client.Nanoseconds); err != nil || len(result.Refused) > 0 {
				s.Errorf("a write was refused: %.200s (%v)", fmt.Sprint(result.Refused), err)
				return
			}
			s.acknowledged.Store(due)
		}
		time.Sleep(tick)
	}
}

// strike changes the scheme, and kills or pauses one process at a time.
func (s *storm) strike(random *rand.Rand) {
	partitions, err := s.api.Partitions(s.Context(), time.Now().Add(time.Hour), time.Time{})
	s.must(err)
	p := pick(random, partitions...)
	change := client.Change{Move: p.ID}
	if at := string(rune('b' + random.IntN(stormMeters))); p.Start < at && (p.End == "" || at < p.End) {
		change = client.Change{Split: p.ID, At: []string{at}}
	}
	_, err = s.api.Change(s.Context(), "", change)
	victim := pick(random, s.cluster.Processes()...)
	s.Logf("%+v gave %v, and %s is struck", change, err, victim.Name)
	if random.IntN(2) == 0 {
		victim.Pause()
		time.Sleep(1500 * time.Millisecond)
		victim.Resume()
	} else {
		victim.Kill()
		time.Sleep(time.Second)
		s.must(victim.Start())
	}
	s.must(victim.WaitReady(s.Context()))
	time.Sleep(time.Second)
}

// read asks about acknowledged time until the storm stops, and counts each outcome.
func (s *storm) read(own *session, random *rand.Rand, count func(outcome string)) {
	for ; !s.stopped.Load(); time.Sleep(10 * time.Millisecond) {
		// A bucket that begins in the range is whole.
		known := time.Duration(s.acknowledged.Load())*tick - 2*time.Second
		if known < 0 {
			continue
		}
		grain := pick(random, time.Millisecond, 2*time.Second, 2*time.Second)
		to := s.start.Add(known - time.Duration(random.Int64N(1+int64(known)/2))).Truncate(grain)
		from := to.Add(-time.Duration(random.Int64N(int64(pick(random, 3*time.Second, 20*time.Second))))).Truncate(grain)
		sql := strings.ReplaceAll(pick(random, stormQueries...), "$range", fmt.Sprintf("time >= %s AND time < %s", literal(from), literal(to)))
		want, err := own.ask("SET search_path = plain; " + sql)
		if err != nil {
			s.Errorf("%s: %v", sql, err)
			return
		}
		got, err := own.ask("SET search_path = public; " + sql)
		switch state := sqlError(err).Code; {
		case state == notExact || state == "HV000":
			count(state)
		case err != nil:
			s.Errorf("%s: %s", sql, describe(err))
		case spellRows(got) != spellRows(want):
			s.Errorf("%s: %s; warnings: %q", sql, firstDifference(strings.Split(spellRows(got), "\n"), strings.Split(spellRows(want), "\n")), own.warnings)
		default:
			count("exact")
		}
	}
}

func TestAnswersAreExactOrErrorsBesideFaultsMovesAndGoingCold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{Stores: 4, Routers: 2}, "--lead=1s", "--late-window=8s", "--hot-retention=12s", "--cold-bucket=2s", "--cold-retention=1h")
	s := &storm{world: w, start: time.Now().Truncate(tick)}
	var running sync.WaitGroup
	defer running.Wait()
	defer s.stopped.Store(true)
	running.Go(s.write)
	w.exec(strings.ReplaceAll(stormTables, "$start", literal(s.start)))
	labels, err := w.ask("SELECT meter, feeder FROM customers")
	w.must(err)
	w.label(client.LabelOptions{}, append([][]string{{"meter", "feeder"}}, labels...)...)

	var mu sync.Mutex
	outcomes := map[string]int{}
	for i := range uint64(2) {
		own := w.otherSession()
		running.Go(func() {
			s.read(own, rand.New(rand.NewPCG(*seed, i)), func(outcome string) {
				mu.Lock()
				defer mu.Unlock()
				outcomes[outcome]++
			})
		})
	}
	for random := rand.New(rand.NewPCG(*seed, 9)); time.Since(s.start) < breadth.Of(30*time.Second, 45*time.Second); {
		s.strike(random)
	}
	// The first points are cold by the end, and all are there.
	localtest.Eventually(t, func() error {
		_, err := w.ask("SELECT * FROM readings ORDER BY time LIMIT 1")
		return localtest.Contains(fmt.Sprint(err), notExact)
	})
	s.stopped.Store(true)
	running.Wait()
	w.expect("SELECT count(*) FROM readings", strconv.FormatInt(stormMeters*s.acknowledged.Load(), 10))
	if t.Logf("the outcomes were %v", outcomes); outcomes["exact"] < 50 {
		t.Error("too few queries were answered")
	}
}

func TestAQueryThatNamesNoLabelDoesWithoutTheLabels(t *testing.T) {
	w, _, hot := smallWorld(t)
	// A store that has started anew has yet to open the labels.
	w.cluster.Process("cold").Kill()
	w.cluster.Process("s1").Kill()
	w.must(w.cluster.Process("s1").Start())
	w.session = connect(t, w.database, "") // The first has kept the schema.
	since := " WHERE meter = 'a' AND time >= " + literal(hot)
	localtest.Eventually(t, func() error {
		rows, err := w.ask("SELECT (SELECT count(*) FROM readings" + since + "), (SELECT sum(load_sum) FROM summaries" + since + ")")
		return cmp.Or(err, localtest.Contains(spellRows(rows), "20|210"))
	})
}
