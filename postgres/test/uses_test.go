package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

// aDayOnTwoFeeders has a meter use 24 kWh on F1, and then 72 on F2. spell puts that day in a query.
func aDayOnTwoFeeders(t *testing.T) (w *world, spell func(string) string) {
	w = newWorld(t, local.Config{}, "--fields=kwh")
	w.command("settings", "--field-kind", "kwh=register")
	day, stored := time.Now().Truncate(24*time.Hour).Add(-48*time.Hour), points{}
	for i := range 97 {
		stored[pointKey{"a", day.Add(time.Duration(i) * 15 * time.Minute).UnixNano()}] = map[string]float64{"kwh": float64(i)}
	}
	w.load(stored)
	w.label(client.LabelOptions{}, []string{"meter", "from", "feeder", "region"}, []string{"a", "", "F1", "north"},
		[]string{"a", day.Add(6 * time.Hour).Format(time.RFC3339), "F2", "north"})
	w.exec("SELECT wattshed_refresh('grid'); SET TimeZone = 'UTC'; CREATE TABLE bills AS SELECT 'a' AS meter, 0::float8 AS kwh; ANALYZE bills")
	w.exec("CREATE TABLE feeders AS SELECT * FROM (VALUES ('F1', 'Hill', interval '1 day'), ('F2', 'Dale', '1 day')) f (id, name, lasts)")
	within := fmt.Sprintf("field = 'kwh' AND time >= %s AND time < %s", literal(day), literal(day.Add(24*time.Hour)))
	return w, strings.NewReplacer("DAY", within+" AND step = '1 day'", "ANY_STEP", within).Replace
}

func TestTheRowsOfEnergyDoNotDependOnHowAQueryIsWritten(t *testing.T) {
	t.Parallel()
	w, spell := aDayOnTwoFeeders(t)
	for query, want := range map[string]string{
		"SELECT name, value FROM energy JOIN feeders ON id = feeder WHERE DAY ORDER BY 2":                                                                                                                                           "Hill|24\nDale|72",
		"SELECT 'all', 0 UNION ALL SELECT feeder, value FROM energy WHERE DAY ORDER BY 2":                                                                                                                                           "all|0\nF1|24\nF2|72",
		"SELECT upper(f), value FROM (SELECT feeder AS f, value FROM energy WHERE DAY OFFSET 0) e ORDER BY 2":                                                                                                                       "F1|24\nF2|72",
		"SELECT count(DISTINCT feeder) FROM (SELECT * FROM energy WHERE DAY OFFSET 0) e":                                                                                                                                            "2",
		"SELECT max(kwh) FROM (SELECT max(value) AS kwh FROM energy WHERE DAY GROUP BY feeder) e":                                                                                                                                   "72",
		"WITH e AS (SELECT * FROM energy WHERE DAY) SELECT feeder, sum(value) FROM e GROUP BY 1 UNION ALL SELECT 'all', sum(value) FROM e ORDER BY 2":                                                                               "F1|24\nF2|72\nall|96",
		"WITH x AS MATERIALIZED (SELECT region, value FROM bills LEFT JOIN (SELECT *, coalesce(region, '') AS r FROM energy WHERE DAY) e USING (meter) JOIN feeders ON r = 'north' AND id = 'F1' AND name < r) SELECT value FROM x": "96",
		"WITH p AS MATERIALIZED (SELECT max(value * 3600 / extract(epoch FROM step)) AS kw FROM energy WHERE ANY_STEP) SELECT kw FROM p WHERE kw > 1":                                                                               "4",
		"SELECT step FROM energy, feeders WHERE ANY_STEP AND lasts > '1 hour' LIMIT 1":                                                                                                                                              "00:15:00",
		"UPDATE bills b SET kwh = value FROM energy e WHERE e.meter = b.meter AND DAY RETURNING kwh":                                                                                                                                "96",
		"UPDATE bills b SET kwh = value FROM energy e WHERE e.meter = b.meter AND feeder = 'F2' AND DAY RETURNING kwh":                                                                                                              "72",
		"SELECT value FROM bills b, energy e WHERE e.meter = b.meter AND DAY FOR UPDATE OF b":                                                                                                                                       "96",
		"WITH e AS (SELECT * FROM energy WHERE DAY) SELECT value FROM e WHERE value >= (SELECT avg(value) FROM e)":                                                                                                                  "96",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY) SELECT region, max(value) FROM e GROUP BY 1":                                                                                                                       "north|96",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY) SELECT feeder, value FROM e ORDER BY 1":                                                                                                                            "F1|24\nF2|72",
		"WITH e AS MATERIALIZED (SELECT feeder, value FROM energy WHERE DAY) SELECT max(value) FROM e":                                                                                                                              "96",
		"WITH e AS (SELECT feeder, value FROM energy WHERE DAY) SELECT feeder FROM e WHERE value > (SELECT avg(value) FROM e)":                                                                                                      "F2",
		"SELECT sum(value) FROM energy WHERE DAY AND feeder LIKE 'F%'":                                                                                                                                                              "96",
		"SELECT value FROM energy WHERE DAY AND region LIKE 'n%'":                                                                                                                                                                   "96",
		"SELECT feeder, value FROM energy WHERE DAY AND feeder LIKE 'F%' ORDER BY 1":                                                                                                                                                "F1|24\nF2|72",
		"SELECT count(*) FROM (SELECT * FROM energy WHERE ANY_STEP LIMIT 1000) e":                                                                                                                                                   "96",
		"SELECT step FROM (SELECT * FROM energy WHERE ANY_STEP LIMIT 1) e":                                                                                                                                                          "00:15:00",
		"SELECT value FROM energy WHERE DAY AND time + step = time + '1 day'":                                                                                                                                                       "96",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY) SELECT value FROM e WHERE time + step = time + '1 day'":                                                                                                            "96",
		"SELECT name, value FROM energy JOIN feeders ON step <= lasts AND id = 'F1' WHERE DAY":                                                                                                                                      "Hill|96",
		"SELECT count(*) FROM energy WHERE DAY AND step < '1 day'":                                                                                                                                                                  "0",
		"SELECT max(time + step) - min(time) FROM energy WHERE ANY_STEP":                                                                                                                                                            "1 day",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE ANY_STEP) SELECT sum(value) FROM e":                                                                                                                                     "96",
	} {
		if got := w.exec(spell(query)); got != want {
			t.Errorf("%s gives %q, want %q", query, got, want)
		}
	}
	w.exec(spell("MERGE INTO bills b USING (SELECT * FROM energy WHERE DAY) e ON e.meter = b.meter WHEN MATCHED THEN UPDATE SET kwh = -value"))
	if got := w.exec("SELECT kwh FROM bills"); got != "-96" {
		t.Errorf("MERGE bills %s", got)
	}
	for _, query := range []string{
		"SELECT value FROM energy WHERE DAY AND feeder LIKE 'F%'",
		"SELECT max(value) FROM energy WHERE DAY AND feeder IN (SELECT id FROM feeders)",
		"SELECT value FROM energy WHERE DAY AND feeder IN (SELECT id FROM (VALUES ('F1'), ('F2') LIMIT 2) f (id))",
		"UPDATE bills b SET kwh = value FROM energy e WHERE e.meter = b.meter AND DAY AND feeder IN (SELECT feeder FROM energy WHERE DAY GROUP BY 1 HAVING sum(value) > 10)",
		"UPDATE bills b SET kwh = value FROM energy e WHERE e.meter = b.meter AND DAY AND feeder IN (SELECT id FROM feeders)",
		"UPDATE bills b SET kwh = value FROM energy e, feeders WHERE e.meter = b.meter AND DAY AND feeder = id",
		"SELECT value FROM energy WHERE DAY AND NOT EXISTS (SELECT FROM feeders WHERE id = feeder AND name = '')",
		"SELECT value FROM bills b LEFT JOIN energy e ON e.meter = b.meter AND DAY WHERE feeder IS DISTINCT FROM 'test'",
		"SELECT value FROM (SELECT *, rank() OVER (ORDER BY value) FROM energy WHERE DAY) e WHERE feeder IN ('F1', 'F2')",
		"WITH e AS MATERIALIZED (SELECT *, lower(feeder) FROM energy WHERE DAY) SELECT value FROM e",
		"WITH e AS MATERIALIZED (SELECT feeder, value FROM energy WHERE DAY) SELECT value FROM e WHERE feeder LIKE 'F%'",
		"SELECT count(e) FROM energy e WHERE DAY",
		"UPDATE bills b SET kwh = value FROM (SELECT * FROM energy WHERE DAY OFFSET 0) e WHERE e.meter = b.meter",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY) SELECT max(value) FROM (SELECT * FROM e) f",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY) SELECT to_jsonb(e) FROM e",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE DAY UNION ALL SELECT * FROM energy WHERE DAY) SELECT max(value) FROM e",
	} {
		w.expectError(spell(query), "changes within a step", "name the columns")
	}
}

func TestAStepThatNoFilterChoseCannotBeTested(t *testing.T) {
	t.Parallel()
	w, spell := aDayOnTwoFeeders(t)
	for _, query := range []string{
		"SELECT value FROM (SELECT step, value, rank() OVER (ORDER BY value) FROM energy WHERE ANY_STEP) e WHERE step = '1 day'",
		"WITH e AS (SELECT * FROM energy WHERE ANY_STEP) SELECT (SELECT sum(value) FROM e WHERE step = '1 day'), (SELECT max(value) FROM e)",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE ANY_STEP) SELECT value FROM e WHERE time + step = time + '1 day'",
		"WITH e AS MATERIALIZED (SELECT time, time + step AS ends, value FROM energy WHERE ANY_STEP) SELECT value FROM e WHERE ends - time > '1 hour'",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE ANY_STEP) SELECT value FROM e, feeders WHERE step - lasts = '0'",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE ANY_STEP) SELECT value FROM e WHERE concat(field, step) = 'kwh1 day'",
		"WITH e AS MATERIALIZED (SELECT * FROM energy WHERE ANY_STEP) SELECT value FROM e WHERE CASE WHEN value > 0 THEN step END = '1 day'",
		"SELECT sum(value) FILTER (WHERE date_part('epoch', time + step) - date_part('epoch', time) = 86400) FROM energy WHERE ANY_STEP",
		"SELECT meter, step FROM energy WHERE ANY_STEP INTERSECT SELECT 'a', interval '1 day'",
		"SELECT sum(value) FILTER (WHERE step = '1 day') FROM energy WHERE ANY_STEP",
		"SELECT sum(CASE step WHEN '1 day' THEN value END) FROM energy WHERE ANY_STEP",
		"SELECT sum(value) FROM energy WHERE ANY_STEP GROUP BY ROLLUP (step) HAVING step = '1 day'",
		"SELECT value FROM (SELECT step::text AS s, value FROM energy WHERE ANY_STEP OFFSET 0) e WHERE s = '1 day'",
		"SELECT value FROM (SELECT step, value FROM energy UNION ALL SELECT step, value FROM energy) e JOIN (VALUES (interval '1 day'), ('1 week')) s (step) USING (step)",
	} {
		w.expectError(spell(query), "the step is tested too far", "in the WHERE")
	}
}
