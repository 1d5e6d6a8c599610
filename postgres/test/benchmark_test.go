package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

var fleetDir = flag.String("fleet", "", "a folder that keeps the benchmark's cluster, so that a later run on the same day need not fill it")

const (
	feeders, metersOfAFeeder = 20, 100
	pointsOfAMeter           = 5760
)

// shapes are timed over one day of 2,000 meters that report every 15 s. $day chooses that day.
var shapes = []struct{ name, sql string }{
	{"one meter's day", "SELECT * FROM readings WHERE meter = 'f03/m007' AND $day"},
	{"a feeder's day by quarter-hour", "SELECT floor(extract(epoch from time)/900)*900, avg(load), max(load) FROM readings WHERE feeder = 'F3' AND $day GROUP BY 1 ORDER BY 1"},
	{"the fleet's sum", "SELECT sum(load), count(*) FROM readings WHERE $day"},
	{"a percentile", "SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY load) FROM readings WHERE $day"},

	{"a window", "SELECT max(d) FROM (SELECT load - lag(load) OVER (PARTITION BY meter ORDER BY time) AS d FROM readings WHERE meter LIKE 'f03/%' AND $day) x"},
	{"a probe", "SELECT * FROM readings LIMIT 10"},
	{"a probe of summaries", "SELECT * FROM summaries LIMIT 10"},
	{"a probe of energy", "SELECT * FROM energy LIMIT 10"},
	{"a meter's last ten", "SELECT * FROM readings WHERE meter = 'f03/m007' ORDER BY time DESC LIMIT 10"},
	{"the newest hundred", "SELECT * FROM readings ORDER BY time DESC LIMIT 100"},
	{"the range of time", "SELECT min(time), max(time) FROM readings"},
	{"last heard", "SELECT meter, max(time) FROM readings GROUP BY 1"},
	{"last readings", "SELECT DISTINCT ON (meter) meter, time, load FROM readings ORDER BY meter, time DESC"},
	{"a search that reads all", "SELECT * FROM readings WHERE load + voltage < 207 ORDER BY time DESC LIMIT 200"},
	{"a meter's days", "SELECT time::date, avg(load) FROM readings WHERE meter = 'f03/m007' AND time >= current_date - 30 GROUP BY 1"},
	{"latest", "SELECT * FROM latest"},
	{"dips", "SELECT meter, time, voltage FROM readings WHERE voltage < 207 AND $day"},
	{"a filter's values", "SELECT DISTINCT feeder FROM readings LIMIT 1000"},
	{"a variable's values", "SELECT DISTINCT meter FROM labels WHERE feeder = 'F3' ORDER BY 1"},
	{"Grafana by feeder", "SELECT floor(extract(epoch from time)/60)*60, feeder, avg(load) FROM readings WHERE $day GROUP BY 1, 2 ORDER BY 1"},
	{"Grafana of two meters", "SELECT floor(extract(epoch from time)/20)*20, meter, avg(voltage) FROM readings WHERE meter IN ('f03/m007', 'f11/m050') AND $day GROUP BY 1, 2 ORDER BY 1"},
	{"Superset by day", "SELECT date_trunc('day', time), feeder, count(*), count(DISTINCT meter), avg(load) FROM readings GROUP BY 1, 2 ORDER BY 5 DESC LIMIT 10000"},
	{"Superset's top series", "SELECT date_trunc('hour', time), meter, max(load) FROM readings JOIN (SELECT meter AS m, max(load) FROM readings WHERE $day GROUP BY 1 ORDER BY 2 DESC LIMIT 5) top ON meter = m WHERE $day GROUP BY 1, 2"},
	{"a scaled sum", "SELECT feeder, sum(load * 15 / 3600) FROM readings WHERE $day GROUP BY 1"},
	{"one customer", "SELECT date_trunc('hour', time), avg(load) FROM readings JOIN customers USING (meter) WHERE name = 'customer 77' AND $day GROUP BY 1"},
	{"a street of customers", "SELECT name, max(load) FROM readings JOIN customers USING (meter) WHERE street = 7 AND $day GROUP BY 1"},
	{"all customers by tariff", "SELECT tariff, sum(load), count(*) FROM readings JOIN customers USING (meter) WHERE $day GROUP BY 1"},
	{"all customers' bills", "SELECT name, sum(value) FROM energy JOIN customers USING (meter) WHERE step = '1 day' AND $day GROUP BY 1"},
	{"silent customers", "SELECT name FROM customers c WHERE NOT EXISTS (SELECT FROM readings r WHERE r.meter = c.meter AND $day)"},
	{"energy by feeder", "SELECT feeder, time, sum(value) FROM energy WHERE step = '1 hour' AND $day GROUP BY 1, 2"},
}

// fillFleet stores a day in which a few meters draw far more than the rest, and one in a hundred has a dip.
func (w *world) fillFleet(start time.Time) {
	edit, err := w.api.BeginImport(w.Context(), "", false)
	w.must(err)
	random, labels := rand.New(rand.NewPCG(1, 2)), [][]string{{"meter", "feeder"}}
	for m := range feeders * metersOfAFeeder {
		meter, size := fmt.Sprintf("f%02d/m%03d", m/metersOfAFeeder, m%metersOfAFeeder), random.ExpFloat64()*random.ExpFloat64()
		labels = append(labels, []string{meter, fmt.Sprint("F", m/metersOfAFeeder)})
		var lines []byte
		for i := range pointsOfAMeter {
			voltage := 228 + 4*random.Float64()
			if m%100 == 7 && i%1000 == m%1000 {
				voltage = 195
			}
			lines = strconv.AppendFloat(append(lines, "reading,meter="+meter+" voltage="...), voltage, 'f', 1, 64)
			lines = strconv.AppendFloat(append(lines, ",load="...), size*random.ExpFloat64(), 'f', 3, 64)
			lines = fmt.Appendf(lines, ",temperature=%d %d\n", 15+i/600, start.Unix()+int64(15*i+m%15))
		}
		_, err := w.api.ImportLines(w.Context(), client.Piece{Edit: edit, Number: uint64(m)}, lines, client.Seconds, m == feeders*metersOfAFeeder-1)
		w.must(err)
	}
	w.command("settings", "--field-kind", "load=power")
	w.label(client.LabelOptions{}, labels...)
}

// BenchmarkShapes reports the median and the worst time of each shape, as a client sees it.
func BenchmarkShapes(b *testing.B) {
	w := newWorld(b, local.Config{Dir: *fleetDir, Stores: 3})
	start := time.Now().Add(-2 * day).Truncate(day)
	if w.exec("SELECT count(*) FROM readings") == "0" {
		w.fillFleet(start)
	}
	theDay := fmt.Sprintf("time >= %s AND time < %s", literal(start), literal(start.Add(day)))
	w.expect("SELECT count(*) FROM readings WHERE "+theDay, fmt.Sprint(feeders*metersOfAFeeder*pointsOfAMeter))
	w.exec(`CREATE TABLE customers AS SELECT meter COLLATE "default" AS meter, 'customer ' || n AS name, n % 40 AS street, 'T' || n % 3 AS tariff
		FROM (SELECT meter, row_number() OVER () AS n FROM labels) l; ALTER TABLE customers ADD PRIMARY KEY (meter); ANALYZE customers`)
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			var took []time.Duration
			var rows int
			for b.Loop() {
				began := time.Now()
				result := w.conn.PgConn().ExecParams(b.Context(), strings.ReplaceAll(shape.sql, "$day", theDay), nil, nil, nil, nil)
				for rows = 0; result.NextRow(); {
					rows++
				}
				if _, err := result.Close(); err != nil {
					b.Fatal(describe(err))
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
			b.ReportMetric(float64(rows), "rows")
		})
	}
}
