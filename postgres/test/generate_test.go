package test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A draft is a query that is being drawn. It notes what may keep the cluster from answering it.
type draft struct {
	*history
	random *rand.Rand
	table  string
	// needsPoints is set if summaries would not do for the query, and isHot if it reads only hot time.
	needsPoints, isHot bool
	isOrdered          bool
}

// mustBeAnswered is false only where the manual allows an error.
func (d *draft) mustBeAnswered() bool {
	return d.table != "readings" || d.keepRaw || d.isHot || !d.needsPoints
}

func (d *draft) one(options ...string) string { return pick(d.random, options...) }

func (d *draft) oneIn(n int) bool { return d.random.IntN(n) == 0 }

// fine returns one of the options that summaries can answer, or now and then one that needs points.
func (d *draft) fine(coarse, fine []string) string {
	if d.oneIn(7) {
		d.needsPoints = true
		return d.one(fine...)
	}
	return d.one(coarse...)
}

// fill puts random values in the places of $meter, $feeder, $zone and $field.
func (d *draft) fill(sql string) string {
	choices := [][]string{
		append([]string{"$meter", "", "a/", "none", strings.Repeat("z", 127) + "éé"}, d.meters...),
		append([]string{"$feeder", "F9"}, feederValues...),
		append([]string{"$zone", "CET", "UTC+3", "<+0545>-05:45"}, zones...),
	}
	for _, options := range choices {
		for strings.Contains(sql, options[0]) {
			sql = strings.Replace(sql, options[0], quote(d.one(options[1:]...)), 1)
		}
	}
	return sql
}

func (d *draft) field(sql string) string {
	return strings.ReplaceAll(sql, "$field", d.one(fieldNames...))
}

func (d *draft) keyFilter() string {
	return d.one(
		"r.meter = $meter", "$meter = r.meter", "r.meter IN ($meter, $meter, $meter, NULL)", "r.meter = ANY (ARRAY[$meter, $meter])",
		"(r.meter = $meter OR r.meter IN ($meter, $meter))", "r.meter = (SELECT min(meter) FROM own.customers WHERE meter > $meter)",
		"r.meter LIKE 'a/%'", "r.meter LIKE 'a/1%'", `r.meter LIKE '50\%\_%'`, "r.meter LIKE 'b/_'", "r.meter LIKE '%/1%'", "r.meter LIKE $meter",
		"r.meter ILIKE 'b/%'", "starts_with(r.meter, $meter)", "r.meter ^@ 'ü'", "r.meter ~ '^a/[0-4]'", "r.meter <> $meter", "r.meter NOT IN ($meter, $meter)",
		"r.meter >= $meter", "r.meter > $meter", "r.meter < $meter", "$meter >= r.meter", "r.meter BETWEEN $meter AND $meter", `r.meter COLLATE "und-x-icu" < $meter`,
		"r.feeder = $feeder", "r.feeder IN ($feeder, $feeder)", "r.feeder IS NULL", "r.feeder IS NOT NULL", "(r.feeder IS NULL OR r.feeder = $feeder)",
		"r.feeder <> $feeder", "r.region = 'süd'", "(r.region = 'north' OR r.feeder = $feeder)", "r.feeder LIKE 'F%'", "r.feeder = r.region",
		"r.feeder = nullif(current_user, 'owner')", "now() > '2000-01-01'",
	)
}

// bound returns a test of time, in one of the ways that people and tools write it.
func (d *draft) bound(test string, at time.Time) string {
	if d.oneIn(5) {
		d.needsPoints = true
		return d.one(
			fmt.Sprintf("r.time %s %s", d.one(test[:1], test[:1]+"="), literal(at)),
			fmt.Sprintf("r.time + interval '0' %s %s", test, literal(at)),
			map[bool]string{true: fmt.Sprintf("r.time_ns %s %d", test[:1], at.UnixNano()), false: "r.time " + test + literal(at)}[d.table == "readings"],
		)
	}
	at, date := at.Truncate(15*time.Minute), quote(at.Format(time.DateOnly))
	return d.one(
		fmt.Sprintf("r.time %s %s", test, literal(at)), fmt.Sprintf("%s %s r.time", literal(at), map[string]string{">=": "<=", "<": ">"}[test]),
		fmt.Sprintf("r.time %s date %s", test, date), fmt.Sprintf("r.time %s timestamp %s + interval '30 min'", test, date),
		fmt.Sprintf("r.time %s (SELECT timestamptz %s)", test, literal(at)),
		fmt.Sprintf("date_trunc('day', r.time%s) %s %s", d.one("", " AT TIME ZONE $zone"), d.one(test[:1], test[:1]+"="), d.one(literal(at), date, "date "+date)),
		fmt.Sprintf("r.time::date %s %s", d.one(test[:1], test[:1]+"="), date), fmt.Sprintf("(r.time AT TIME ZONE $zone)::date %s %s", test, date),
	)
}

func (d *draft) where() string {
	filters := []string{"true"}
	for range d.random.IntN(3) {
		filters = append(filters, d.keyFilter())
	}
	if d.table == "labels" {
		return strings.Join(filters, " AND ")
	}
	from, to := d.drawTime(d.random), d.drawTime(d.random)
	if from.After(to) && !d.oneIn(10) {
		from, to = to, from
	}
	switch d.random.IntN(12) {
	case 0:
	case 1:
		filters = append(filters, d.one("r.time > '-infinity'", "r.time < 'infinity'", "r.time <= '9999-01-01'", "r.time >= '1900-01-01'", "r.time < date 'infinity'"))
	case 2:
		filters, d.isHot = append(filters, "r.time::date = "+quote(from.Format(time.DateOnly))), from.After(d.hotFrom)
	case 3:
		first, second := literal(from.Truncate(time.Hour)), literal(to.Truncate(time.Hour))
		filters = append(filters, d.one("r.time = "+first, "r.time IN ("+second+", NULL, "+first+")"))
		d.isHot, d.needsPoints = from.After(d.hotFrom) && to.After(d.hotFrom), true
	case 4:
		unit := d.one("week", "month")
		filters = append(filters, fmt.Sprintf("date_trunc('%s', r.time) %s date_trunc('%[1]s', timestamptz %[3]s)", unit, d.one("=", "=", "<=", ">"), literal(from)))
	default:
		start := d.bound(">=", from)
		filters, d.isHot = append(filters, start), from.After(d.hotFrom) && !strings.Contains(start, "interval '0'")
		if !d.oneIn(4) {
			filters = append(filters, d.bound("<", to))
		}
	}
	if d.oneIn(8) {
		d.needsPoints = true
		filters = append(filters, d.field(d.value(d.one("r.$field$ < 0", "r.$field$ > 350", "r.$field$ IS NULL", "r.$field$ BETWEEN 10 AND 90", "r.$field$ >= 399.5",
			"(r.$field$ > 399 OR r.$field$ <= -99.75)", "(r.$field$ < NULLIF(1, 1) OR r.$field$ > 398)", "r.$field$ = 100", "r.$field$ < 'NaN'"))))
	}
	return strings.Join(filters, " AND ")
}

// value completes the name of a column that has a field's value.
func (d *draft) value(sql string) string {
	if d.table == "summaries" {
		return strings.ReplaceAll(sql, "$field$", "$field"+d.one("_min", "_max", "_sum"))
	}
	return strings.ReplaceAll(sql, "$field$", "$field")
}

func (d *draft) key() string {
	if d.oneIn(3) {
		return d.one("r.meter", "r.feeder", "r.region", "left(r.meter, 1)", "coalesce(r.feeder, r.region)")
	}
	unit := d.one("hour", "day", "day", "week", "month", "quarter", "year")
	return d.fine([]string{
		"date_trunc('" + unit + "', r.time)", "date_trunc('" + unit + "', r.time, $zone)", "date_trunc('" + unit + "', r.time AT TIME ZONE $zone)",
		"extract(" + unit + " from r.time)", "date_part('" + unit + "', r.time::timestamp)", "extract(isodow from r.time AT TIME ZONE $zone) > 5",
		"r.time::date", "r.meter || r.time::date", "to_char(r.time, 'YYYY-MM')", "to_char(r.time, 'MM/DD HH24:00')",
		"floor(extract(epoch from r.time) / 900) * 900", "floor(date_part('epoch', r.time) / 86400)", "floor(extract(epoch from r.time::timestamp) / 7200)",
		"date_bin('20 min', r.time, '2000-01-01 00:05Z')", "date_bin('2 days', r.time AT TIME ZONE $zone, '2001-01-01 06:00')",
		"date_trunc('hour', r.time) + interval '15 minutes' * floor(extract(minute from r.time) / 15)",
	}, []string{
		"r.time", "date_trunc('minute', r.time)", "extract(second from r.time)", "floor(extract(epoch from r.time) / 7)", "to_char(r.time, 'MMM SS')",
		"date_bin('1 hour', r.time, '2000-01-01 00:01Z')", "floor(extract(minute from r.time) / 7)", "floor(extract(second from r.time) / 30)",
		"r.time > " + literal(d.drawTime(d.random)), d.field(d.value("sign(r.$field$)")),
	})
}

func (d *draft) aggregate() string {
	if d.table == "summaries" {
		return d.field(d.one("sum(r.count)", "sum(r.$field_sum)", "min(r.$field_min)", "max(r.$field_max)", "sum(r.$field_sum) / nullif(sum(r.$field_count), 0)",
			"count(DISTINCT r.meter)", "sum(r.$field_sum) FILTER (WHERE r.region = 'north')", "max(r.time)", "count(*)", "sum(r.$field_sum * ascii(r.meter))", "max(r.$field_sum)", "avg(r.$field_max)"))
	}
	return d.field(d.fine([]string{
		"count(*)", "count(1)", "count(r.time)", "count(r.$field)", "min(r.$field)", "max(r.$field)", "sum(r.$field)", "avg(r.$field)", "max(r.$field) - min(r.$field)",
		"count(DISTINCT r.meter)", "count(DISTINCT r.time::date)", "max(r.feeder)", "count(*) FILTER (WHERE extract(hour from r.time) < 6)",
		"avg(r.$field) FILTER (WHERE r.feeder = $feeder)", "sum(count(*)) OVER ()", "sum(r.$field * 2)", "sum(length(r.meter) * r.$field / 4)",
		"sum(CASE WHEN extract(hour from r.time) < 6 THEN r.load * 0.5 WHEN r.region = 'north' THEN r.kwh ELSE 0 END)",
	}, []string{
		"sum(r.$field + 2)", "sum(r.load * r.kwh)", "sum(CASE WHEN r.load > 0 THEN r.load END)", "sum(CASE r.region WHEN 'north' THEN r.load ELSE 1 END)",
		"count(DISTINCT r.$field)", "max(r.time)", "min(r.time)", "max(r.time_ns)", "count(r.feeder)", "count(*) FILTER (WHERE r.$field > 100)",
		"percentile_cont(0.5) WITHIN GROUP (ORDER BY r.$field)", "sum(length(r.meter))", "sum(DISTINCT r.$field)",
	}))
}

// from returns the table, perhaps in a subquery or a join.
func (d *draft) from() (sql string, hasCustomers bool) {
	table := fmt.Sprintf("(SELECT * FROM %s r WHERE %s) r", d.table, d.where())
	customers := "(SELECT * FROM own.customers WHERE " + d.one("true", "tariff = 'T0'", "meter = $meter", "rooms = 97",
		"rooms IN (SELECT rooms FROM own.houses WHERE kind = 1)", "rooms NOT IN (SELECT rooms FROM own.houses WHERE kind = 1)") + ") c"
	if d.oneIn(4) {
		customers = "(SELECT c.* FROM own.customers c " + d.one("", "LEFT", "RIGHT") + " JOIN own.houses h ON c.rooms = h.rooms AND kind = 2) c"
	}
	switch d.random.IntN(8) {
	case 0, 1:
		return table + " JOIN " + customers + " ON c.meter = r.meter", true
	case 2:
		return table + d.one(" LEFT", " RIGHT", " FULL") + " JOIN " + customers + " ON c.meter = r.meter", true
	case 3:
		return table + " WHERE " + d.one("", "NOT ") + "EXISTS (SELECT FROM " + customers + " WHERE c.meter = r.meter)", false
	}
	return table, false
}

func (d *draft) grouped() string {
	from, hasCustomers := d.from()
	var keys, outputs []string
	for range d.random.IntN(3) {
		keys = append(keys, d.fill(d.key()))
	}
	for range 1 + d.random.IntN(3) {
		outputs = append(outputs, d.aggregate())
	}
	if hasCustomers && d.oneIn(2) {
		keys, outputs = append(keys, "c.tariff"), append(outputs, d.fine([]string{"max(c.rooms)", "count(DISTINCT c.meter)", d.field(d.value("sum(r.$field$ * c.rooms)"))}, []string{"sum(c.rooms)"}))
	}
	sql := fmt.Sprintf("SELECT %s FROM %s", strings.Join(slices.Concat(outputs, keys), ", "), from)
	if len(keys) > 0 {
		sql += " GROUP BY " + fmt.Sprintf(d.one("%s", "%s", "%s", "ROLLUP (%s)"), strings.Join(keys, ", "))
	}
	if having := d.aggregate(); d.oneIn(5) && !strings.Contains(having, "OVER") {
		sql += " HAVING " + having + " IS NOT NULL"
	}
	// PostgreSQL 15 itself missorts a ROLLUP whose key a filter has made constant.
	if d.isOrdered = d.oneIn(2) && !strings.Contains(sql, "ROLLUP"); d.isOrdered {
		sql += " ORDER BY 1 DESC"
		for i := 2; i <= len(outputs)+len(keys); i++ {
			sql += fmt.Sprint(", ", i)
		}
		sql += d.one("", " LIMIT 5")
	}
	return sql
}

func (d *draft) single() string {
	d.needsPoints = true
	from, _ := d.from()
	if d.table == "labels" || d.table == "latest" {
		return fmt.Sprintf("SELECT %s FROM %s", d.one("*", "r.meter", "r.feeder", "count(*)", "r"), from)
	}
	columns := d.field(d.value(d.one("*", "r", "r.$field$", "r.meter, r.time", "r.time, r.region, r.$field$", "1", "count(*) OVER (PARTITION BY r.meter ORDER BY r.time)")))
	if d.isOrdered = d.oneIn(2); !d.isOrdered {
		return fmt.Sprintf("SELECT %s FROM %s", columns, from)
	}
	order := d.one("r.meter, r.time", "r.time", "r.time DESC", "r.time DESC", "r.meter", "r.meter DESC, r.time", "r.time DESC, r.meter")
	return fmt.Sprintf("SELECT %s FROM %s ORDER BY %s %s", strings.ReplaceAll(order, " DESC", ""), from, order, d.one("", "LIMIT 1", "LIMIT 40"))
}

// perCustomer has a scan that starts again for each row of another table.
func (d *draft) perCustomer() string {
	rows := fmt.Sprintf("FROM %s r WHERE r.meter = c.meter AND %s", d.table, d.where())
	if d.oneIn(2) {
		return fmt.Sprintf("SELECT c.meter FROM own.customers c WHERE %s EXISTS (SELECT %s)", d.one("", "NOT"), rows)
	}
	return fmt.Sprintf("SELECT c.meter, x.* FROM own.customers c, LATERAL (SELECT %s %s) x", d.aggregate(), rows)
}

func (d *draft) query() string {
	d.table = d.one("readings", "readings", "readings", "readings", "readings", "summaries", "summaries", "latest", "labels")
	switch shape := d.random.IntN(12); {
	case shape < 2 || d.table == "latest" || d.table == "labels":
		return d.fill(d.single())
	case shape == 4 && d.oneIn(2):
		d.needsPoints = true
		return d.fill(fmt.Sprintf("SELECT %s FROM %s r WHERE %s", d.one("min(time)", "max(time)", "min(time), max(time)", "min(meter)"), d.table, d.where()))
	case shape == 5 && d.oneIn(2):
		d.needsPoints = true
		from, _ := d.from()
		return d.fill(fmt.Sprintf(d.one("SELECT r.meter, max(r.time) FROM %s GROUP BY 1", "SELECT left(r.meter, 1), max(r.time), count(*) FROM %s GROUP BY 1",
			"SELECT DISTINCT ON (r.meter) r.meter, r.time FROM %s ORDER BY 1, 2 DESC", "SELECT DISTINCT ON (r.meter) r.meter, r.time FROM %s ORDER BY 1, 2",
			"SELECT DISTINCT ON (r.meter) r.meter, r.time, r.feeder FROM %s ORDER BY 1, 2 DESC"), from))
	case shape == 2:
		return d.fill(d.perCustomer())
	case shape == 3:
		from, _ := d.from()
		return d.fill(fmt.Sprintf("SELECT DISTINCT %s FROM %s", d.key(), from))
	}
	return d.fill(d.grouped())
}
