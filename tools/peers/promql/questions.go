package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// question is an expression, which is asked at every step of the span or, with no step, at its end.
type question struct {
	name, expr string
	step       time.Duration
	// truth works out the answer, if only Wattshed has the labels for it.
	truth func(at time.Time) answer
}

// answer has values by meter or transformer, and time.
type answer map[string]float64

func (f fleet) questions(span time.Duration) []question {
	whole := model.Duration(span).String()
	listed := func(n int) string {
		var ids []string
		for i := range n {
			ids = append(ids, f.id((i*7919+11)%f.meters))
		}
		return strings.Join(ids, "|")
	}
	return []question{
		{name: "One meter's readings", expr: `voltage{meter="` + listed(1) + `"}[` + whole + `]`},
		{name: "8 meters' maximum by minute", expr: `max_over_time(load{meter=~"` + listed(8) + `"}[1m])`, step: time.Minute},
		{name: "500 meters' maximum by minute", expr: `max_over_time(load{meter=~"` + listed(500) + `"}[1m])`, step: time.Minute},
		{name: "Last point of all", expr: `load`},
		{name: "Fleet's mean by 5 minutes", expr: `sum(sum_over_time(load[5m])) / sum(count_over_time(load[5m]))`, step: 5 * time.Minute},
		{name: "Meters above a threshold", expr: `max_over_time(voltage[` + whole + `]) > 240.05`},
		{name: "Top 10", expr: `topk(10, avg_over_time(load[` + whole + `]))`},
		{name: "Mean of means", expr: `avg(avg_over_time(load[5m]))`, step: 5 * time.Minute},
		{name: "Greatest deviation", expr: `max(stddev_over_time(voltage[5m]))`, step: 5 * time.Minute},
		{name: "A feeder's load by minute, by prefix", expr: `sum(avg_over_time(load{meter=~"r3/f0123/.*"}[1m]))`, step: time.Minute},
		{name: "A feeder's maximum, by pattern", expr: `max(max_over_time(load{meter=~".*/f0123/.*"}[1m]))`, step: time.Minute},
		{name: "Median now", expr: `quantile(0.5, load)`},
		{name: "Load by transformer now", expr: `sum by (transformer) (load)`, truth: f.loadByTransformer},
	}
}

func (f fleet) loadByTransformer(end time.Time) answer {
	sums := answer{}
	for meter := range f.meters {
		at, _, load, _ := f.reading(meter, end.Truncate(interval).Unix())
		if at > end.Unix() {
			_, _, load, _ = f.reading(meter, end.Truncate(interval).Add(-interval).Unix())
		}
		sums[fmt.Sprintf("T%d %d", f.transformer(meter), end.Unix())] += load
	}
	return sums
}

func (q question) ask(ctx context.Context, s server, end time.Time, span time.Duration) ([]byte, error) {
	// VictoriaMetrics would otherwise answer from its cache, and move the steps to suit that.
	path, form := "/api/v1/query", url.Values{"query": {q.expr}, "time": {fmt.Sprint(end.Unix())}, "nocache": {"1"}}
	if q.step > 0 {
		last := end.Truncate(q.step)
		form["start"], form["end"] = []string{fmt.Sprint(last.Add(q.step - span).Unix())}, []string{fmt.Sprint(last.Unix())}
		path, form["step"] = path+"_range", []string{fmt.Sprint(q.step.Seconds())}
	}
	return post(ctx, s.url+path, "application/x-www-form-urlencoded", []byte(form.Encode()))
}

func parseAnswer(text []byte) (answer, error) {
	var envelope struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  *model.SamplePair
				Values []model.SamplePair
			}
		}
	}
	all, err := answer{}, json.Unmarshal(text, &envelope)
	for _, series := range envelope.Data.Result {
		if series.Value != nil {
			series.Values = append(series.Values, *series.Value)
		}
		for _, sample := range series.Values {
			all[cmp.Or(series.Metric["transformer"], series.Metric["meter"])+" "+sample.Timestamp.String()] = float64(sample.Value)
		}
	}
	return all, err
}

func (a answer) check(want answer) error {
	for key, value := range want {
		if got, found := a[key]; !found || math.Abs(got-value) > 1e-7*math.Abs(value) {
			return fmt.Errorf("%s is %v, and should be %v", key, got, value)
		}
	}
	if len(a) != len(want) || len(a) == 0 {
		return fmt.Errorf("there are %d samples, and should be %d", len(a), len(want))
	}
	return nil
}

// processorTime returns what the server's threads have run for so far.
func (s server) processorTime() (total time.Duration) {
	for _, pid := range s.pids {
		threads, _ := procfs.AllThreads(pid) // A process that has ended shows in the answers.
		for _, thread := range threads {
			stat, _ := thread.Schedstat()
			total += time.Duration(stat.RunningNanoseconds)
		}
	}
	return total
}

// timeOnce asks again and again for a second. It returns the mean wait and processor time in milliseconds, and the last answer.
func (q question) timeOnce(ctx context.Context, s server, end time.Time, span time.Duration) (wait, processor float64, text []byte, err error) {
	asked, before, began := 0.0, s.processorTime(), time.Now()
	for ; err == nil && time.Since(began) < time.Second; asked++ {
		text, err = q.ask(ctx, s, end, span)
	}
	return time.Since(began).Seconds() * 1e3 / asked, (s.processorTime() - before).Seconds() * 1e3 / asked, text, err
}

// compare times the servers in turn, after one untimed answer from each, and returns the cells of a table's row.
func (q question) compare(ctx context.Context, servers []server, end time.Time, span time.Duration, rounds int) (string, error) {
	var want answer
	if q.truth != nil {
		want, servers = q.truth(end), servers[:1]
	}
	waits, processors := make([][]float64, len(servers)), make([][]float64, len(servers))
	for round := range rounds + 1 {
		for i, s := range servers {
			wait, processor, text, err := q.timeOnce(ctx, s, end, span)
			got, unparsed := parseAnswer(text)
			if want == nil {
				want = got
			}
			if err = cmp.Or(err, unparsed, got.check(want)); err != nil {
				return "", fmt.Errorf("%s: %w", s.name, err)
			}
			if round > 0 {
				waits[i], processors[i] = append(waits[i], wait), append(processors[i], processor)
			}
		}
	}
	cells := []string{"", "", ""}
	for i := range servers {
		slices.Sort(waits[i])
		slices.Sort(processors[i])
		cells[i] = fmt.Sprintf("%.1f; %.1f (%.1f to %.1f)", waits[i][rounds/2], processors[i][rounds/2], processors[i][0], processors[i][rounds-1])
	}
	if len(servers) > 1 {
		cells[2] = strconv.FormatFloat(processors[0][rounds/2]/processors[1][rounds/2], 'f', 2, 64)
	}
	return strings.Join(cells, " | "), nil
}
