package test

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

const day = 24 * time.Hour

// A world is a cluster, and a database whose schema public has its tables.
type world struct {
	*session
	cluster *local.Cluster
	api     *client.Client
}

func newWorld(t testing.TB, config local.Config, settings ...string) *world {
	t.Helper()
	w := &world{session: newDatabase(t)}
	config.Stores, config.Settings = cmp.Or(config.Stores, 1), append([]string{"--autopilot=false"}, settings...)
	w.cluster = localtest.Start(t, config)
	w.api = localtest.Client(t, w.cluster)
	w.exec("CREATE EXTENSION wattshed")
	w.exec(fmt.Sprintf("CREATE SERVER wattshed FOREIGN DATA WRAPPER wattshed OPTIONS (url %s)", quote(strings.Join(w.cluster.RouterURLs(), ","))))
	if !config.Secure {
		w.exec("IMPORT FOREIGN SCHEMA wattshed FROM SERVER wattshed INTO public")
	}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	localtest.Must(w, err)
}

// command runs the program against the cluster, and returns its standard output.
func (w *world) command(args ...string) string {
	w.Helper()
	args = append(args, "--url", w.cluster.RouterURLs()[0])
	if token := w.cluster.ClientConfig().Token; token != "" {
		args = append(args, "--token", token, "--ca", filepath.Join(w.cluster.CredentialsDir(), "ca.crt"))
	}
	var said bytes.Buffer
	program := exec.Command(localtest.Binary(w), args...)
	program.Stderr = &said
	output, err := program.Output()
	if err != nil {
		w.Fatalf("wattshed %v: %v\n%s%s", args, err, output, &said)
	}
	return strings.TrimSpace(string(output))
}

type pointKey struct {
	meter string
	time  int64
}

// points has the values of each point, by field.
type points map[pointKey]map[string]float64

func (p points) lines() (lines []byte) {
	escape := strings.NewReplacer(",", `\,`, "=", `\=`, " ", `\ `)
	for key, values := range p {
		var fields []string
		for name, value := range values {
			fields = append(fields, fmt.Sprint(name, "=", value))
		}
		lines = fmt.Appendf(lines, "reading,meter=%s %s %d\n", escape.Replace(key.meter), strings.Join(fields, ","), key.time)
	}
	return lines
}

func (w *world) load(p points, flags ...string) {
	w.Helper()
	file := filepath.Join(w.TempDir(), "points")
	w.must(os.WriteFile(file, p.lines(), 0o600))
	w.command(append([]string{"import", file}, flags...)...)
}

// label imports a table of labels, and gives the tables their columns.
func (w *world) label(options client.LabelOptions, table ...[]string) {
	w.Helper()
	var text bytes.Buffer
	w.must(csv.NewWriter(&text).WriteAll(table))
	_, err := w.api.ImportLabels(w.Context(), bytes.NewReader(text.Bytes()), int64(text.Len()), options)
	w.must(err)
	w.exec("SELECT wattshed_refresh('wattshed')")
}

// A history is a world with over a year of sparse points in both tiers. Its schema plain has the same in PostgreSQL's own tables.
type history struct {
	*world
	meters []string
	// Points lie around the moments, which are the zones' changes of the clocks and some others. None is within a day of hotFrom.
	moments []time.Time
	hotFrom time.Time
	keepRaw bool
}

const hotDays = 220

var (
	// Havana changes its clocks at midnight, and Lord Howe by half an hour.
	zones        = []string{"UTC", "Europe/Berlin", "Asia/Kathmandu", "America/Havana", "Australia/Lord_Howe", "America/St_Johns"}
	oddMeters    = []string{"o'brien", "50%_x", "a b,c=d", `q"uote`, "ünï/⚡", "NULL", "0417", "B/1", strings.Repeat("z", 128)}
	feederValues = []string{"F1", "F2", "F3", "f'; DROP--", "a:b,c", ""}
	regionValues = []string{"north", "süd", ""}
	fieldNames   = []string{"voltage", "load", "kwh"}
)

func newHistory(t testing.TB, seed uint64, keepRaw bool) *history {
	t.Helper()
	w := newWorld(t, local.Config{}, "--fields="+strings.Join(fieldNames, ","), fmt.Sprint("--hot-retention=", hotDays*day), fmt.Sprint("--keep-raw=", keepRaw))
	w.command("settings", "--field-kind", "kwh=energy")
	random := rand.New(rand.NewPCG(seed, 1))
	h := &history{world: w, meters: slices.Clone(oddMeters), hotFrom: time.Now().Add(-hotDays * day), keepRaw: keepRaw}
	for i := range 12 {
		h.meters = append(h.meters, fmt.Sprintf("%c/%d", "ab"[i%2], i))
	}
	h.chooseMoments(random)
	stored := h.drawPoints(random)
	w.load(stored)
	h.edit(random, stored)
	h.fillPlain(stored, h.drawLabels(random))
	return h
}

func (h *history) chooseMoments(random *rand.Rand) {
	now := time.Now()
	first := now.Add(-2 * hotDays * day)
	for _, name := range zones {
		zone, err := time.LoadLocation(name)
		h.must(err)
		for _, change := first.In(zone).ZoneBounds(); !change.IsZero() && change.Before(now); _, change = change.ZoneBounds() {
			h.moments = append(h.moments, change)
		}
	}
	h.moments = append(h.moments, time.Date(now.Year(), 1, 1, 0, 0, 0, 0, time.UTC), now.Add(-3*day))
	for range 4 {
		h.moments = append(h.moments, first.Add(time.Duration(random.Int64N(int64(now.Sub(first))))))
	}
	h.moments = slices.DeleteFunc(h.moments, func(t time.Time) bool { return t.Sub(h.hotFrom).Abs() < 3*day || now.Sub(t) < 2*day })
}

// drawTime returns a time near a moment, and often one on or just beside the start of some step.
func (h *history) drawTime(random *rand.Rand) time.Time {
	spread := pick(random, time.Hour, 3*time.Hour, 30*time.Hour)
	t := pick(random, h.moments...).Add(time.Duration(random.Int64N(int64(2*spread))) - spread)
	return t.Truncate(pick(random, 1, time.Second, time.Minute, 15*time.Minute, time.Hour)).Add(pick[time.Duration](random, 0, 0, 0, -1, 1, 999, 1000))
}

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

// drawValue returns a multiple of a quarter, so that sums are the same in any order.
func drawValue(random *rand.Rand) float64 { return float64(random.IntN(2000)-400) / 4 }

func (h *history) drawPoints(random *rand.Rand) points {
	stored := points{}
	for range 6000 {
		// Early meters are far busier than late ones, and one never has a load.
		meter := h.meters[random.IntN(1+random.IntN(len(h.meters)))]
		values := map[string]float64{"voltage": drawValue(random)}
		if meter != "0417" && random.IntN(4) > 0 {
			values["load"], values["kwh"] = drawValue(random), drawValue(random)
			if random.IntN(3) == 0 {
				delete(values, "voltage")
			}
		}
		if at := h.drawTime(random); meter != "NULL" || at.Before(h.hotFrom) { // That meter has been silent for long.
			stored[pointKey{meter, at.UnixNano()}] = values
		}
	}
	return stored
}

// edit corrects all of one meter's points, and erases some days of another's in each tier.
func (h *history) edit(random *rand.Rand, stored points) {
	corrected := points{}
	for _, key := range slices.SortedFunc(maps.Keys(stored), func(a, b pointKey) int { return cmp.Compare(a.time, b.time) }) {
		if key.meter == h.meters[1] {
			for _, field := range fieldNames {
				if _, has := stored[key][field]; has {
					stored[key][field] = drawValue(random)
				}
			}
			corrected[key] = stored[key]
		}
	}
	h.load(corrected, "--replace", "--yes")
	erased := client.Deletion{Meters: h.meters[2:3], From: h.hotFrom.Add(-100 * day).Truncate(day), To: h.hotFrom.Add(140 * day).Truncate(day)}
	_, err := h.api.Delete(h.Context(), erased)
	h.must(err)
	maps.DeleteFunc(stored, func(key pointKey, _ map[string]float64) bool {
		return key.meter == erased.Meters[0] && erased.From.UnixNano() <= key.time && key.time < erased.To.UnixNano()
	})
}

// drawLabels returns each meter, start, feeder and region. Each row differs from the one before, and the last meter has none.
func (h *history) drawLabels(random *rand.Rand) (rows [][]string) {
	for _, meter := range h.meters[:len(h.meters)-1] {
		starts := []string{""}
		for range random.IntN(5) {
			starts = append(starts, h.drawTime(random).Truncate(5*time.Minute).UTC().Format(time.RFC3339))
		}
		slices.Sort(starts)
		feeder := random.IntN(len(feederValues))
		for _, start := range slices.Compact(starts)[random.IntN(2):] {
			feeder = (feeder + 1 + random.IntN(len(feederValues)-1)) % len(feederValues)
			rows = append(rows, []string{meter, start, feederValues[feeder], pick(random, regionValues...)})
		}
	}
	h.label(client.LabelOptions{}, append([][]string{{"meter", "from", "feeder", "region"}}, rows...)...)
	return rows
}

// plainTables says in SQL what the five tables mean.
const plainTables = `
CREATE TABLE plain.labels AS SELECT * FROM (
	SELECT meter, nullif(start, '')::timestamptz AS valid_from, lead(nullif(start, '')) OVER (PARTITION BY meter ORDER BY start)::timestamptz AS valid_to,
		NULL::text AS _interval, NULL::text AS _rate, nullif(feeder, '') AS feeder, nullif(region, '') AS region FROM label_rows
) r WHERE coalesce(feeder, region) IS NOT NULL;
CREATE TABLE plain.readings AS SELECT p.*, feeder, region FROM (
	SELECT meter, 'epoch'::timestamptz + (time_ns / 1000 || ' microseconds')::interval AS time, time_ns, voltage, load, kwh FROM points
) p LEFT JOIN plain.labels l ON l.meter = p.meter AND tstzrange(valid_from, valid_to) @> time;
CREATE TABLE plain.summaries AS SELECT meter, date_bin('5 min', time, 'epoch') AS time, count(*),
	count(voltage) AS voltage_count, min(voltage) AS voltage_min, max(voltage) AS voltage_max, sum(voltage) AS voltage_sum,
	count(load) AS load_count, min(load) AS load_min, max(load) AS load_max, sum(load) AS load_sum,
	count(kwh) AS kwh_count, min(kwh) AS kwh_min, max(kwh) AS kwh_max, sum(kwh) AS kwh_sum, feeder, region
FROM plain.readings GROUP BY 1, 2, feeder, region;
CREATE TABLE plain.latest AS SELECT r.*, feeder, region FROM (
	SELECT DISTINCT ON (meter) * FROM (
		SELECT meter, time, time_ns, false AS is_summary, voltage, load, kwh FROM plain.readings WHERE time >= $raw_from
		UNION ALL SELECT meter, time, 0, true, voltage_sum / voltage_count, load_sum / load_count, kwh_sum / kwh_count FROM plain.summaries WHERE time < $raw_from
	) rows ORDER BY meter, time DESC, time_ns DESC
) r LEFT JOIN plain.labels l ON l.meter = r.meter AND valid_to IS NULL;
ALTER TABLE plain.latest DROP time_ns;
CREATE SCHEMA own;
CREATE TABLE own.customers AS SELECT meter COLLATE "default" AS meter, 'T' || length(meter) % 3 AS tariff, ascii(meter) AS rooms
FROM (SELECT DISTINCT meter FROM points WHERE meter <> 'B/1' UNION ALL VALUES ('a/0'), ('unknown'), (''), (NULL)) m;
ALTER TABLE own.customers ALTER meter TYPE varchar(200);
CREATE TABLE own.houses AS SELECT n AS rooms, n % 4 AS kind FROM generate_series(1, 300) n;
CREATE INDEX ON plain.readings (meter);
ANALYZE`

func (h *history) fillPlain(stored points, labels [][]string) {
	h.exec(`CREATE SCHEMA plain; CREATE TABLE points (meter text COLLATE "C", time_ns int8, voltage float8, load float8, kwh float8);
		CREATE TABLE label_rows (meter text COLLATE "C", start text COLLATE "C", feeder text, region text)`)
	var pointRows, labelRows [][]any
	for key, values := range stored {
		row := []any{key.meter, key.time, nil, nil, nil}
		for name, value := range values {
			row[2+slices.Index(fieldNames, name)] = value
		}
		pointRows = append(pointRows, row)
	}
	for _, row := range labels {
		labelRows = append(labelRows, []any{row[0], row[1], row[2], row[3]})
	}
	_, err := h.conn.CopyFrom(h.Context(), pgx.Identifier{"points"}, append([]string{"meter", "time_ns"}, fieldNames...), pgx.CopyFromRows(pointRows))
	h.must(err)
	_, err = h.conn.CopyFrom(h.Context(), pgx.Identifier{"label_rows"}, []string{"meter", "start", "feeder", "region"}, pgx.CopyFromRows(labelRows))
	h.must(err)
	rawFrom := literal(h.hotFrom)
	if h.keepRaw {
		rawFrom = "'-infinity'"
	}
	h.exec(strings.ReplaceAll(plainTables, "$raw_from", rawFrom))
}

func literal(t time.Time) string { return quote(t.UTC().Format("2006-01-02 15:04:05.999999Z07:00")) }
