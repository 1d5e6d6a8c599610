package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// smallWorld has the meters a and b. Each has a load of 1, 2, 3 and so on, a minute apart, for 20 minutes from a cold hour and a hot one.
func smallWorld(t *testing.T) (w *world, cold, hot time.Time) {
	t.Parallel()
	w = newWorld(t, local.Config{})
	cold, hot = time.Now().Add(-30*day).Truncate(day), time.Now().Add(-2*day).Truncate(day)
	stored := points{}
	for _, meter := range []string{"a", "b"} {
		for _, start := range []time.Time{cold, hot} {
			for i := range 20 {
				stored[pointKey{meter, start.Add(time.Duration(i) * time.Minute).UnixNano()}] = map[string]float64{"load": float64(1 + i)}
			}
		}
	}
	w.load(stored)
	w.label(client.LabelOptions{}, []string{"meter", "feeder"}, []string{"a", "F1"})
	return w, cold, hot
}

func TestColdTimeIsExactOrSaysWhatToAsk(t *testing.T) {
	w, cold, _ := smallWorld(t)
	at := func(minutes int) string { return literal(cold.Add(time.Duration(minutes) * time.Minute)) }

	hint := w.expectError(fmt.Sprintf("SELECT sum(load) FROM readings WHERE time BETWEEN %s AND %s", at(2), at(10)), notExact, "cuts a cold bucket")
	bounds, _, _ := strings.Cut(strings.TrimPrefix(hint, "Ask for "), ", or ")
	w.expect("SELECT sum(load), count(*) FROM readings WHERE "+bounds, "240|30")
	// A bound may cut a bucket that has no point.
	w.expect(fmt.Sprintf("SELECT sum(load) FROM readings WHERE time BETWEEN %s AND %s", at(-2), at(22)), "420")
	w.expect(fmt.Sprintf("SELECT sum(load_sum) FROM summaries WHERE time BETWEEN %s AND %s", at(2), at(10)), "210")

	w.expectError("SELECT date_trunc('minute', time), max(load) FROM readings GROUP BY 1", notExact, "steps of 1m0s", "multiples of 5m0s")
	const median = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY load) FROM readings"
	hint = w.expectError(median, notExact, "needs single points", `meter "a"`, "summaries")
	bounds, _, _ = strings.Cut(strings.TrimPrefix(hint, "Ask for "), ", or ")
	w.expect(median+" WHERE "+bounds, "10.5")

	// Summaries can show that no cold point passes a filter.
	w.load(points{{"b", time.Now().Add(-day).UnixNano()}: {"load": 99}})
	w.expect("SELECT meter, load FROM readings WHERE load > 20", "b|99")
	w.expectError("SELECT meter, load FROM readings WHERE load >= 20", notExact)
	_, err := w.api.Delete(t.Context(), client.Deletion{Meters: []string{"b"}, From: time.Now().Add(-day - time.Hour)})
	w.must(err)

	// A tool's first look, and a look at the newest rows, need no bound while hot rows are enough.
	w.expect("SELECT count(*) FROM (SELECT * FROM readings LIMIT 40) r", "40")
	w.expectError("SELECT * FROM readings LIMIT 41", notExact)
	w.expect("SELECT load FROM readings WHERE meter = 'b' ORDER BY time DESC LIMIT 2", "20\n19")
	w.expect("SELECT min(load) FROM (SELECT load FROM readings ORDER BY time DESC LIMIT 39) r", "1")
	w.expectError("SELECT load FROM readings ORDER BY time DESC LIMIT 41", notExact)
	w.expectError("SELECT min(time) FROM readings", notExact)
	w.expect("SELECT DISTINCT ON (meter) meter, load FROM readings ORDER BY meter, time DESC", "a|20\nb|20")
	w.expectError("SELECT meter, max(time) FROM readings WHERE time < "+at(10)+" GROUP BY 1", notExact, "table latest")

	w.expect("SELECT count(*) FROM readings WHERE time > '2001-01-01'", "80")
	if len(w.warnings) != 1 || !strings.Contains(w.warnings[0], "have expired") {
		t.Errorf("a range that has partly expired gave the warnings %q", w.warnings)
	}
}

func TestExplainShowsWhatIsPushed(t *testing.T) {
	w, _, hot := smallWorld(t)
	w.expectPlan("SELECT time::date, avg(load) FROM readings WHERE meter LIKE 'a%' AND time > now() - interval '1 day' AND feeder <> 'F2' GROUP BY 1",
		"Stores send: merged rows: time, label feeder, mean_state load", "Stores keep apart: each day", "Filter: (readings.feeder <> 'F2'::text)",
		"Stores filter: (meter ~~ 'a%'::text", `("time" > (now() - '1 day'::interval))`)
	w.expectPlan("SELECT stddev(load) FROM readings", "Stores send: single rows: value load")
	product := "SELECT sum(2 * load" + strings.Repeat(" * 1", 100) + ") FROM readings"
	w.expectPlan(product, "merged rows")
	w.expect(product, "1680")
	aliased := "SELECT count(*) FROM (readings JOIN labels USING (meter)) AS j WHERE upper(meter) = 'A' AND time >= " + literal(hot)
	w.expectPlan(aliased, `Stores filter: ("time" >=`)
	w.expect(aliased, "20")

	w.exec(`CREATE TABLE customers AS SELECT n::text AS meter, n FROM generate_series(1, 5000) n; INSERT INTO customers VALUES ('a', 0);
		CREATE UNIQUE INDEX ON customers (n); ANALYZE customers`)
	join := "SELECT sum(load) FROM readings JOIN customers c USING (meter) WHERE time >= " + literal(hot)
	w.expectPlan(join, "merged rows", "(meter is among those of c)")
	w.expect(join, "210")
	w.exec("CREATE TABLE streets AS SELECT n, n / 10 AS town FROM customers; ANALYZE streets")
	w.expectPlan(strings.Replace(join, "WHERE", "JOIN streets USING (n) WHERE town = 0 AND", 1), "InitPlan", "streets streets_1")
	// The outer rows of a join bound the time too.
	lookup := fmt.Sprintf(`SELECT sum(load) FROM (VALUES ('a', timestamptz %s), ('b', %s)) v (id, start)
		JOIN readings ON meter = id AND time >= start`, literal(hot), literal(hot.Add(19*time.Minute)))
	w.expectPlan(lookup, "Nested Loop", "Stores filter: (a test of")
	w.expect(lookup, "230")

	// A plan that is kept follows its parameters and the session's zone.
	w.exec(`SET plan_cache_mode = force_generic_plan; PREPARE days (text[], timestamptz) AS
		SELECT extract(hour from time), count(*) FROM readings WHERE meter = ANY ($1) AND time >= $2 GROUP BY 1 ORDER BY 1`)
	w.expect("EXECUTE days ('{a}', '-infinity')", "0|40")
	w.expect(fmt.Sprintf("SET TimeZone = 'Asia/Kathmandu'; EXECUTE days ('{a,b}', %s)", literal(hot)), "5|30\n6|10")
	w.expect("EXECUTE days (NULL, now())", "")

	w.exec("BEGIN; UPDATE customers c SET n = -load FROM latest l WHERE l.meter = c.meter AND feeder = 'F1'")
	w.expect("SELECT min(n) FROM customers; ", "-20")
	w.exec("ROLLBACK")
	w.expectError("DELETE FROM readings", "cannot delete")
}

func TestTheBudgetOfRowsNamesTheFilterThatWasNotPushed(t *testing.T) {
	w, _, hot := smallWorld(t)
	w.exec("SET wattshed.max_rows = 30")
	since := " time >= " + literal(hot)
	w.expectError("SELECT * FROM readings WHERE upper(meter) = 'A' AND"+since, "53400", "over 30 rows", "upper(meter) = 'A'", "wattshed.max_rows")
	w.expect("SELECT count(*) FROM (SELECT * FROM readings WHERE meter = 'a' AND"+since+" OFFSET 0) r", "20")
	w.expect("SELECT count(*) FROM readings", "80")
	w.expectError("SELECT * FROM readings WHERE meter = 'a' AND"+since+" UNION ALL SELECT * FROM readings WHERE meter = 'b' AND"+since, "over 30 rows")
	// The queries that a statement's functions run count towards it. A cursor keeps its count from fetch to fetch.
	const inner = "SELECT count(query_to_xml(%s || repeat(' ', i), true, false, '')) FROM generate_series(1, %d) i"
	ofA := "SELECT * FROM readings WHERE meter = 'a' AND" + since
	w.expectError(fmt.Sprintf(inner, quote(ofA), 2), "over 30 rows")
	w.expect(fmt.Sprintf(inner+"; "+inner, quote(ofA), 1, quote(ofA), 1), "1")
	w.exec("BEGIN; DECLARE twice CURSOR FOR " + ofA + " UNION ALL " + ofA + "; FETCH 20 twice")
	w.exec(ofA)
	w.expectError("FETCH 1 twice", "over 30 rows")
	w.exec("ROLLBACK")
	w.exec("CREATE ROLE budgeted; SET ROLE budgeted")
	w.expectError("SET wattshed.max_rows = 0", "permission denied")
}

func TestRowsComeInOrderOfTimeHoweverManyShareOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{})
	start, stored := time.Now().Add(-day).Truncate(time.Hour), points{}
	// Each is more than the reader sorts at once: one instant of many meters, and one microsecond with many others around it.
	for i := range 30_000 {
		stored[pointKey{fmt.Sprint("m", i), start.UnixNano()}] = map[string]float64{"load": 1}
		stored[pointKey{fmt.Sprint("m", i%100), start.Add(time.Hour + time.Duration(i)*300).UnixNano()}] = map[string]float64{"load": float64(i)}
	}
	w.load(stored)
	w.exec("CREATE TABLE plain AS SELECT * FROM readings")
	for _, order := range []string{"time", "time DESC", "time DESC, meter", "time, load DESC"} {
		for _, where := range []string{"true", "load > 29000", fmt.Sprint("time_ns BETWEEN ", start.UnixNano()+1, " AND ", start.Add(time.Hour).UnixNano()+8e6+450)} {
			sql := fmt.Sprintf(`SELECT string_agg(time::text, ''), sum(load), count(DISTINCT (meter, time_ns, voltage, temperature, load))
				FROM (SELECT * FROM %%s WHERE %s ORDER BY %s LIMIT 60000) r`, where, order)
			w.expectPlan(fmt.Sprintf(sql, "readings"), "est first")
			if w.exec(fmt.Sprintf(sql, "readings")) != w.exec(fmt.Sprintf(sql, "plain")) {
				t.Errorf("these differ from a plain table's: %s", sql)
			}
		}
	}
	// These are more meters than one request takes.
	w.expect("SELECT count(*), sum(load) FROM readings WHERE meter = ANY (ARRAY(SELECT 'm' || generate_series(100, 99999)))", "29900|29900")
	w.expect("SELECT count(*) FROM readings WHERE load = 1", "30001")
}

func TestEnergyHasTheClustersRows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{}, "--fields=load,kwh,voltage")
	w.expectError("SELECT * FROM energy", "no field has a kind", "--field-kind")
	w.command("settings", "--field-kind", "load=power", "--field-kind", "kwh=register")
	berlin, err := time.LoadLocation("Europe/Berlin")
	w.must(err)
	now := time.Now().In(berlin)
	midnight := func(daysAgo int) time.Time {
		return time.Date(now.Year(), now.Month(), now.Day()-daysAgo, 0, 0, 0, 0, berlin)
	}
	stored := points{}
	for i := range 8 * 96 { // They reach from cold time into hot. Meter b has a gap of 6 hours, and c a break.
		at := midnight(10).Add(time.Duration(i) * 15 * time.Minute).UnixNano()
		stored[pointKey{"a", at}] = map[string]float64{"load": float64(i%7 - 2), "kwh": float64(i)}
		stored[pointKey{"c", at}] = map[string]float64{"kwh": float64(1000 + i%600)}
		if i < 200 || i >= 224 {
			stored[pointKey{"b", at}] = map[string]float64{"kwh": float64(2 * i)}
		}
	}
	w.load(stored)
	w.label(client.LabelOptions{}, []string{"meter", "from", "feeder"}, []string{"a", "", "F1"}, []string{"b", "", "F1"},
		[]string{"a", midnight(5).Add(90 * time.Minute).Format(time.RFC3339), "F2"})
	w.exec("SET TimeZone = 'Europe/Berlin'")

	for step, q := range map[string]client.Query{
		"true": {Step: 15 * time.Minute}, "step = '1 hour'": {Step: time.Hour}, "step = '1 day'": {Period: client.Day, Zone: "Europe/Berlin"},
	} {
		for _, field := range []string{"load", "kwh"} {
			q.From, q.To, q.Fields, q.ByMeter, q.By = midnight(9), midnight(3), []string{field}, true, []string{"feeder"}
			rows, err := w.api.Energy(t.Context(), q)
			w.must(err)
			var want []string
			for rows.Next() {
				r := rows.Row()
				want = append(want, fmt.Sprint(r.Meter, "|", r.Labels["feeder"], "|", r.Time.Unix(), "|", r.Value, "|", r.Import, "|", r.Export, "|", r.Meters, "|", r.Estimated))
			}
			w.must(rows.Err())
			// Bounds choose whole steps by their starts.
			from := fmt.Sprintf(" FROM energy WHERE field = '%s' AND %s AND time > %s AND time <= %s", field, step,
				literal(q.From.Add(-time.Minute)), literal(q.To.Add(-time.Minute)))
			got := strings.Split(w.exec("SELECT meter, coalesce(feeder, ''), extract(epoch from time)::int8, value, import, export, covered, estimated::text"+from), "\n")
			if slices.Sort(got); len(want) < 6 || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Errorf("%s: %s", from, firstDifference(got, slices.Sorted(slices.Values(want))))
			}
			const sums = "SELECT feeder, time::date, sum(value), sum(export * 2), bool_or(estimated) FROM (SELECT * %s %s) e GROUP BY 1, 2 ORDER BY 1, 2"
			w.expectPlan(fmt.Sprintf(sums, from, ""), "merged rows: time, figure value")
			w.expect(fmt.Sprintf(sums, from, ""), w.exec(fmt.Sprintf(sums, from, "OFFSET 0")))
		}
	}

	// A long rise is in no quarter-hour, but is in its day.
	w.expect("SELECT sum(value) FROM energy WHERE meter = 'b'", "1484")
	w.must(localtest.Contains(strings.Join(w.warnings, "\n"), "leave out 50 of energy"))
	w.expect("SELECT step, field, sum(value) FROM energy WHERE meter = 'b' AND step = '1 year' GROUP BY 1, 2", "1 year|kwh|1534")
	w.exec("SELECT * FROM energy WHERE meter = 'c'")
	w.must(localtest.Contains(strings.Join(w.warnings, "\n"), "is an estimate"))

	w.expect("SELECT count(*) FROM energy WHERE field = 'none'", "0")
	w.expectError("SELECT * FROM energy WHERE field = 'voltage'", "has no kind")
	w.expectError("SELECT * FROM energy WHERE step IN ('1 hour', '1 day')", "one step at a time")
	w.expectError("SELECT * FROM energy WHERE step = '3 days'", "no such step")
	w.expectError("SELECT * FROM energy WHERE step = '1 minute'", "bucket")
	w.expectError("SET TimeZone = 'UTC+3'; SELECT * FROM energy WHERE step = '1 day'", "no calendar")
}

func TestOddNamesStayText(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("v", 63)
	fields := []string{"select", "Load", "load", "time_ns", "xmin", long + "1", long + "2"}
	w := newWorld(t, local.Config{}, "--fields="+strings.Join(fields, ","))
	values := map[string]float64{}
	for i, field := range fields {
		values[field] = float64(i)
	}
	const meter = `'); DROP TABLE readings; --"`
	w.load(points{{meter, time.Now().Add(-time.Hour).UnixNano()}: values})
	longLabel := strings.Repeat("é", 32)
	w.label(client.LabelOptions{}, []string{"meter", "load", "it's (x) $$ %I", "value", longLabel}, []string{meter, `\'`, "$$", "{}", "é"})

	w.expect(`SELECT meter, "select", "Load", load, time_ns_2, xmin_2, load_2, "it's (x) $$ %I", value FROM readings`, meter+`|0|1|2|3|4|\'|$$|{}`)
	w.expect(fmt.Sprintf(`SELECT %s, %s_2, %s FROM latest WHERE load_2 = '\''' AND meter = %s`, long, long[:61], longLabel[:62], quote(meter)), "5|6|é")
	w.expect(fmt.Sprintf("SELECT %s_max, %s_m_2 FROM summaries", long[:59], long[:59]), "5|6")
	w.expect(`SELECT value, "it's (x) $$ %I" FROM labels`, "{}|$$")
	w.label(client.LabelOptions{}, []string{"meter", "_interval"}, []string{"other", "30m"})
	w.expect("SELECT meter, _rate FROM labels WHERE _interval = '30m' AND value IS NULL", "other|NULL")
	// A new import has the same columns as the refreshed one.
	w.exec("CREATE SCHEMA again; IMPORT FOREIGN SCHEMA wattshed LIMIT TO (readings) FROM SERVER wattshed INTO again")
	w.expect("TABLE again.readings", w.exec("TABLE readings"))

	w.exec(`ALTER FOREIGN TABLE readings RENAME "Load" TO other; CREATE VIEW kept AS SELECT value FROM readings`)
	w.command("settings", "--add-fields", "added")
	localtest.Eventually(t, func() error { return localtest.Contains(w.exec("SELECT * FROM wattshed_columns('wattshed')"), "added") })
	w.label(client.LabelOptions{Replace: true}, []string{"meter", "feeder"}, []string{meter, "F1"})
	w.must(localtest.Contains(strings.Join(w.warnings, "\n"), "readings was left as it is"))
	w.expectError("TABLE kept", "value")
	w.exec("DROP VIEW kept")
	w.expect("SELECT wattshed_refresh('wattshed')", "1")
	w.expect("SELECT wattshed_refresh('wattshed')", "0")
	w.expect("SELECT max(other), count(added), feeder FROM readings GROUP BY feeder", "1|0|F1")

	w.expectError("ALTER FOREIGN TABLE readings ALTER other TYPE text; TABLE readings", "wrong type")
	w.expectError("ALTER FOREIGN TABLE readings ADD mine int; TABLE readings", "option holds")
	w.expectError("ALTER SERVER wattshed OPTIONS (host 'x')", `no option "host"`)
	w.expectError("ALTER SERVER wattshed OPTIONS (SET url 'db1'); TABLE labels", "not a router URL")
}

func TestWhatSQLCannotHoldIsAnError(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{})
	at := time.Now().Add(-time.Hour).UnixNano()
	w.load(points{{"a", at}: {"load": 1.5e308}, {"a", at + 1}: {"load": 1.5e308}})
	w.expectError("SELECT sum(load) FROM readings", "22003", "too large")
	w.expect("SELECT max(load), count(load) FROM readings", "1.5e+308|2")

	// A sum cannot be multiplied by infinity in place of its points.
	w.load(points{{"b", at}: {"voltage": 2}, {"b", at + 1}: {"voltage": -1}})
	w.expect("SELECT sum(voltage * 'infinity') FROM readings", "NaN")
	w.exec("CREATE TABLE prices AS SELECT 'b' AS meter, 'infinity'::float8 AS price")
	w.expectError("SELECT sum(voltage * price) FROM readings JOIN prices USING (meter)", "22003", "infinite factor")
	// Each point gets its own draw.
	w.exec("CREATE SEQUENCE draws")
	w.expect("SELECT count(*) FROM readings WHERE (SELECT nextval('draws') + 0 * length(meter)) % 2 = 0", "2")
	w.expect("SELECT currval('draws')", "4")
}
