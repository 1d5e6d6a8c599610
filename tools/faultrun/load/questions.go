package load

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// askSomething puts one of the operators' questions to a feeder.
func (c *Clients) askSomething(random *rand.Rand) {
	q := c.anyRange(random)
	q.Kind, q.Prefix = Pick(random, record.Questions), c.feederPrefix(random.IntN(c.Feeders))
	bucket := c.Settings.ColdBucket
	switch q.Kind {
	case record.Band:
		q.Step = time.Duration(random.IntN(2)) * bucket
	case record.Silent:
		q.Since = min(q.To, time.Now().UnixNano()) - random.Int64N(int64(2*c.reportInterval()))
	case record.Prometheus:
		// A window of one whole bucket holds the same points in either tier, and seldom two with one mark.
		q.From -= q.From % int64(bucket)
		q.To = q.From + int64(bucket)
		read := c.sumOverTime(c.anyRouter(random), fmt.Sprintf(`%s{meter=~"%s.*"}`, record.Fields[record.MarkField], q.Prefix), q)
		c.Note(func(r *record.Record) { r.Reads = append(r.Reads, read) })
		return
	}
	_ = c.read(c.anyRouter(random), q)
}

// sumOverTime asks in PromQL for the sum of each series over a question's range. Each is the Load of a row that has nothing else.
func (c *Clients) sumOverTime(router, selector string, q record.Question) record.Read {
	form := url.Values{
		"query": {fmt.Sprintf(`sum_over_time(%s[%dms])`, selector, (q.To-q.From)/1e6)},
		"time":  {time.Unix(0, q.To).UTC().Format(time.RFC3339Nano)},
	}
	var answer struct {
		Status   string
		Warnings []string
		Data     struct {
			Result []struct {
				Metric struct{ Meter string }
				Value  [2]any
			}
		}
	}
	read := record.Read{Asked: q}
	read.Call, _ = c.call(router, "/api/v1/query?"+form.Encode(), "", &answer)
	for _, kind := range []string{record.Unverified, record.Disputed} {
		if slices.ContainsFunc(answer.Warnings, func(warning string) bool { return strings.HasPrefix(warning, kind) }) {
			read.Doubts = append(read.Doubts, record.Doubt{Kind: kind, From: q.From, To: q.To})
		}
	}
	read.From, read.To, read.Complete = q.From, q.To, answer.Status == "success" && !slices.ContainsFunc(answer.Warnings, warnsOfLoss)
	for _, series := range answer.Data.Result {
		// What is no number becomes 0, which the checker takes for a wrong sum.
		sum, _ := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)
		read.Rows = append(read.Rows, record.Row{Meter: series.Metric.Meter, Time: q.From, End: q.To, Load: record.Cell{Sum: sum}})
	}
	return read
}

func warnsOfLoss(warning string) bool { return strings.Contains(warning, "wattshed recover") }
