package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A host may have no zone database of its own.

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The fields' places, and how many meters top returns.
const voltage, load, topMeters = 0, 1, 10

const quarterHour = 3 * bucketWidth

// row is what is compared of an answer's row.
type row struct {
	meter string
	time  int64
	figures
}

// fleetQuestion is a question about a forged cluster, with its right answer.
type fleetQuestion struct {
	name, path string
	parameters url.Values
	rows       func(yield func(row))
	// promQL, if set, asks for the sums of the load in those rows. Its windows are as wide as its steps.
	promQL         string
	from, to, step int64
}

// suits reports whether an interface can ask the question.
func (q fleetQuestion) suits(through string) bool {
	switch through {
	case "promql":
		return q.promQL != ""
	case "export":
		return q.parameters.Has("prefix") && q.parameters.Has("by")
	}
	return true
}

func rfc3339(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// choice is some meters, as each interface names them.
type choice struct {
	meters     []int
	parameters url.Values
	matcher    string
}

func (f *forgery) prefix(prefix string) choice {
	return choice{f.under(prefix), url.Values{"prefix": {prefix}}, fmt.Sprintf("{meter=~%q}", prefix+".*")}
}

// scattered draws up to n meters. Each run draws others, so that no cache has seen them.
func (f *forgery) scattered(n int) choice {
	c := choice{meters: slices.Sorted(slices.Values(rand.Perm(f.Meters)[:min(n, f.Meters)])), parameters: url.Values{}}
	for _, meter := range c.meters {
		c.parameters.Add("meter", f.id(meter))
	}
	c.matcher = fmt.Sprintf("{meter=~%q}", strings.Join(c.parameters["meter"], "|"))
	return c
}

func (c choice) ask(name, path string, from, to int64, more ...string) fleetQuestion {
	q := fleetQuestion{name: name, path: path, parameters: url.Values{"from": {rfc3339(from)}, "to": {rfc3339(to)}}, from: from, to: to}
	for key, values := range c.parameters {
		q.parameters[key] = values
	}
	for pair := range slices.Chunk(more, 2) {
		q.parameters.Set(pair[0], pair[1])
	}
	return q
}

// stepping is a way to cut time into rows.
type stepping struct {
	parameters []string
	span       func(t int64) (start, end int64)
	width      int64 // 0 for a calendar
}

func every(width int64) stepping {
	return stepping{[]string{"step", time.Duration(width).String()}, func(t int64) (int64, int64) {
		return point.AlignDown(t, width), point.AlignDown(t, width) + width
	}, width}
}

func daysOf(zoneName string) stepping {
	zone, _ := time.LoadLocation(zoneName) // The program carries the zones that it names.
	return stepping{parameters: []string{"step", "day", "tz", zoneName}, span: func(t int64) (int64, int64) {
		year, month, date := time.Unix(0, t).In(zone).Date()
		return time.Date(year, month, date, 0, 0, 0, 0, zone).UnixNano(), time.Date(year, month, date+1, 0, 0, 0, 0, zone).UnixNano()
	}}
}

// totals yields a row for each step in which the meters have a point.
func (f *forgery) totals(id string, meters []int, from, to int64, steps stepping, yield func(row)) {
	const metersPerCore = 2000
	var rows []row
	bounds := []int64{from}
	for t := from; t < to; {
		start, end := steps.span(t)
		rows, bounds, t = append(rows, row{meter: id, time: start}), append(bounds, min(end, to)), end
	}
	_ = sched.Parallel(sched.Real{}, len(rows), min(1+len(meters)/metersPerCore, runtime.NumCPU()), func(i int) error {
		var sum figures
		for _, meter := range meters {
			sum.join(new(f.total(meter, bounds[i], bounds[i+1])))
		}
		rows[i].figures = sum
		return nil
	})
	listed(slices.DeleteFunc(rows, func(r row) bool { return r.count == 0 }))(yield)
}

func (f *forgery) sum(name string, c choice, from, to int64, steps stepping) fleetQuestion {
	q := c.ask(name, "aggregate", from, to, steps.parameters...)
	q.rows = func(yield func(row)) { f.totals("", c.meters, from, to, steps, yield) }
	if q.step = steps.width; q.step > 0 {
		q.promQL = fmt.Sprintf("sum(sum_over_time(load%s[%ds]))", c.matcher, q.step/1e9)
	}
	return q
}

func (f *forgery) byMeter(name string, c choice, from, to int64, steps stepping) fleetQuestion {
	q := c.ask(name, "aggregate", from, to, append([]string{"by", "meter"}, steps.parameters...)...)
	q.rows = func(yield func(row)) {
		for _, meter := range c.meters {
			f.totals(f.id(meter), []int{meter}, from, to, steps, yield)
		}
	}
	if q.step = steps.width; q.step > 0 {
		q.promQL = fmt.Sprintf("sum_over_time(load%s[%ds])", c.matcher, q.step/1e9)
	}
	return q
}

// asStored asks for the readings of cold time.
func (f *forgery) asStored(name string, c choice, from, to int64) fleetQuestion {
	q := c.ask(name, "readings", from, to)
	q.rows = f.byMeter(name, c, from, to, every(bucketWidth)).rows
	return q
}

// ofEveryMeter returns the questions that read all of a span of time, which has a name.
func (f *forgery) ofEveryMeter(span string, from, to int64) []fleetQuestion {
	all, window := f.prefix(""), fmt.Sprintf("[%ds]", (to-from)/1e9)
	var days []row
	for _, meter := range all.meters {
		f.totals(f.id(meter), []int{meter}, from, to, stepping{span: func(int64) (int64, int64) { return from, to }}, func(r row) { days = append(days, r) })
	}
	ranked := slices.SortedStableFunc(slices.Values(days), func(a, b row) int { return cmp.Compare(b.sum[load], a.sum[load]) })
	top := all.ask("top, "+span, "top", from, to, "field", "load", "rank", "sum", "n", strconv.Itoa(topMeters))
	top.rows, top.step = listed(ranked[:min(topMeters, len(ranked))]), to-from
	top.promQL = fmt.Sprintf("topk(%d, sum_over_time(load%s))", topMeters, window)
	// The band leaves out about one meter in a hundred.
	slices.SortFunc(ranked[min(topMeters, len(ranked)):], func(a, b row) int { return cmp.Compare(a.max[voltage], b.max[voltage]) })
	limit := ranked[len(ranked)*99/100].max[voltage] - 1
	band := all.ask("band, "+span, "band", from, to, "field", "voltage", "max", fmt.Sprint(float64(limit)/unitOf(voltage)))
	band.rows = listed(slices.DeleteFunc(days, func(r row) bool { return r.max[voltage] <= limit }))
	band.step, band.promQL = to-from, fmt.Sprintf("sum_over_time(load%s) and max_over_time(voltage%[1]s) > %s", window, band.parameters.Get("max"))

	// The stores' totals cannot answer this spelling of the sum, so PromQL must evaluate each meter.
	means := f.sum("the sum of the meters' means, the last 5 minutes of "+span, all, to-bucketWidth, to, every(bucketWidth))
	means.promQL = fmt.Sprintf("sum(avg_over_time(load[5m])) * %d", bucketReports)
	return []fleetQuestion{f.byMeter("quarter-hours of every meter, "+span, all, from, to, every(quarterHour)), top, band, means}
}

func listed(rows []row) func(func(row)) {
	return func(yield func(row)) {
		for _, r := range rows {
			yield(r)
		}
	}
}

// ofNewest returns the questions about each meter's last point.
func (f *forgery) ofNewest() []fleetQuestion {
	all, since := f.prefix(""), f.Sealed-bucketWidth
	newest := f.newestBefore(f.Sealed)
	var ids []row
	for _, r := range newest {
		ids = append(ids, row{meter: r.meter})
	}
	// This lies inside a merged block, if there are any.
	midway := point.AlignDown((f.HotFrom+f.Sealed)/2, bucketWidth) + bucketWidth
	earlier := all.ask("latest, as of half-way through the hot time", "latest", f.Below, midway)
	earlier.rows = listed(f.newestBefore(midway))
	latest, meters := all.ask("latest", "latest", f.Below, f.Sealed), all.ask("meters", "meters", f.Below, f.Sealed, "limit", "all")
	silent := all.ask("silent", "silent", f.Below, f.Sealed, "since", rfc3339(since))
	latest.rows, meters.rows = listed(newest), listed(ids)
	silent.rows = listed(slices.DeleteFunc(slices.Clone(newest), func(r row) bool { return r.time >= since }))
	return []fleetQuestion{latest, earlier, silent, meters}
}

// newestBefore returns each meter's last hot point before the end of a bucket.
func (f *forgery) newestBefore(to int64) (rows []row) {
	for meter := range f.Meters {
		if end := min(to, f.endOf(meter)); end > f.HotFrom {
			r := row{meter: f.id(meter), time: end - reportGap + phaseOf(meter)}
			r.add(f.reports[meter%patterns][(placeOf(meter, end-bucketWidth)+1)*bucketReports-1])
			rows = append(rows, r)
		}
	}
	return rows
}

// questions returns all that the forgery has the data for. A list has so many meters.
func (f *forgery) questions(listedMeters int) (all []fleetQuestion) {
	if f.ColdDays > 0 {
		from, to, middle := max(f.Start, f.Below-365*dayWidth), f.Below, f.id(f.Meters/2)
		all = []fleetQuestion{
			f.sum("the fleet's sum by hour, a year", f.prefix(""), from, to, every(hourWidth)),
			f.sum("a region's sum by day in Kathmandu, a year", f.prefix(middle[:3]), from, to, daysOf("Asia/Kathmandu")),
			f.sum("the sum of 100 neighbours by day, a year", f.prefix(middle[:len(middle)-2]), from, to, every(dayWidth)),
			f.byMeter("scattered meters by day, a year", f.scattered(listedMeters), from, to, every(dayWidth)),
			f.byMeter("scattered meters by day in Berlin, a year", f.scattered(listedMeters), from, to, daysOf("Europe/Berlin")),
			f.byMeter("scattered meters by day in Kolkata, a year", f.scattered(listedMeters), from, to, daysOf("Asia/Kolkata")),
			f.sum("a quarter as many scattered meters by hour, a cold day", f.scattered(max(1, listedMeters/4)), from, from+dayWidth, every(hourWidth)),
			f.asStored("one meter, a cold day", f.scattered(1), from, from+dayWidth),
			f.asStored("one meter, a year", f.scattered(1), from, to),
			f.byMeter("one meter by day, all cold time", f.scattered(1), f.Start, to, every(dayWidth)),
		}
		// The newest merged window is the one most likely to be a whole month.
		from = max(f.Start, point.AlignDown(f.Below, monthWidth)-dayWidth)
		all = append(all, f.ofEveryMeter("a cold day", from, from+dayWidth)...)
	}
	if f.HotDays > 0 {
		to := point.AlignDown(f.Sealed, hourWidth)
		span, from, step := "a hot day", to-dayWidth, hourWidth
		if f.HotDays < 1 {
			to = point.AlignDown(f.Sealed, quarterHour)
			span, from, step = "a hot quarter-hour", to-quarterHour, bucketWidth
		}
		all = slices.Concat(all, f.ofEveryMeter(span, from, to), f.ofNewest())
		all = append(all, f.sum("the fleet's sum by steps, "+span, f.prefix(""), from, to, every(step)))
	}
	return all
}
