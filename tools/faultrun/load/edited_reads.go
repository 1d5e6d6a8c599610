package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/test/editors"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

var errPartial = errors.New("the answer is not complete")

// editedAnswer is a JSON answer about the edited meters.
type editedAnswer struct {
	Rows []struct {
		Meter          string
		Time           int64
		Count          int
		Extra3, Extra4 record.Cell
		Labels         map[string]string
		Value          float64
		Estimated      bool
	}
	Reread       []editors.Notice
	From, To     int64
	RetainedFrom int64 `json:"retained_from"`
	Complete     bool
	Warnings     []string
}

func summaryOf(cell record.Cell) editors.Summary {
	if cell.Count == 0 && cell.Value != 0 {
		return editors.One(cell.Value)
	}
	return editors.Summary{Count: cell.Count, Min: cell.Min, Max: cell.Max, Sum: cell.Sum}
}

func (c editedCluster) readJSON(call string, form url.Values) (editors.Answer, []editors.Notice, error) {
	var got editedAnswer
	if err := c.ask("/v1/"+call+"?precision=ns&"+form.Encode(), "", &got); err != nil || !got.Complete {
		return editors.Answer{}, nil, errors.Join(errPartial, err)
	}
	answer := editors.Answer{From: got.From, To: got.To, RetainedFrom: got.RetainedFrom}
	answer.LacksOutskirts = slices.ContainsFunc(got.Warnings, func(w string) bool { return strings.HasPrefix(w, "some readings around the range") })
	for _, row := range got.Rows {
		fields := [...]editors.Summary{summaryOf(row.Extra3), summaryOf(row.Extra4)}
		answer.Rows = append(answer.Rows, editors.Row{
			Meter: row.Meter, Label: row.Labels[editors.Label], Time: row.Time, Count: max(row.Count, 1), Fields: fields,
			Energy: row.Value, Estimated: row.Estimated,
		})
	}
	return answer, got.Reread, nil
}

func (c editedCluster) Follow(from int64) (editors.Answer, []editors.Notice, error) {
	return c.readJSON("changes", url.Values{"prefix": {c.editedPrefix()}, "from": {fmt.Sprint(from)}})
}

func (c editedCluster) Read(q editors.Question) (editors.Answer, error) {
	call, form := "readings", url.Values{"from": {fmt.Sprint(q.From)}, "to": {fmt.Sprint(q.To)}}
	if len(q.Meters) < editedMeters {
		form["meter"] = q.Meters
	} else {
		form.Set("prefix", c.editedPrefix())
	}
	switch q.Call {
	case editors.PromQL:
		return c.readPromQL(q)
	case editors.Export:
		return c.export(q)
	case editors.ByMeter:
		call, form["step"], form["by"] = "aggregate", []string{q.Step.String()}, []string{"meter"}
	case editors.Totals:
		call, form["step"], form["prefix"] = "aggregate", []string{q.Step.String()}, []string{c.stem()}
	case editors.ByLabel:
		call, form["step"], form["by"] = "aggregate", []string{q.Step.String()}, []string{editors.Label}
	case editors.Energy:
		call, form["step"], form["by"] = "energy", []string{q.Step.String()}, []string{"meter"}
		form["field"], form["hold"] = []string{editors.Fields[q.Field]}, form["step"]
	case editors.Latest:
		call = "latest"
	case editors.Listing:
		call = "meters"
	}
	answer, _, err := c.readJSON(call, form)
	return answer, err
}

// surelyRetained stands in for retained_from in the answers that lack it.
func (c editedCluster) surelyRetained() int64 {
	return time.Now().Add(c.Settings.ColdBucket + record.ClockSlack - c.Settings.ColdRetention).UnixNano()
}

// readPromQL asks for each meter's sum. That shows its points, from which the rest of its row follows.
func (c editedCluster) readPromQL(q editors.Question) (editors.Answer, error) {
	answer := editors.Answer{From: q.From, To: q.To}
	series := fmt.Sprintf(`%s{meter=~%q}`, editors.Fields[0], strings.Join(q.Meters, "|"))
	read := c.sumOverTime(c.Routers[rand.IntN(len(c.Routers))], series, record.Question{From: q.From - 1e6, To: q.To - 1e6})
	if !read.Complete {
		return answer, errPartial
	}
	for _, row := range read.Rows {
		answer.Rows = append(answer.Rows, editors.Row{Meter: row.Meter, Time: q.From, Fields: [...]editors.Summary{{Sum: row.Load.Sum}, {}}})
	}
	answer.RetainedFrom = c.surelyRetained()
	return answer, nil
}

// exportedRow is a row of an export's files.
type exportedRow struct {
	Meter  string  `parquet:"meter"`
	Time   int64   `parquet:"time"`
	Count  int     `parquet:"count,optional"`
	Value3 float64 `parquet:"extra3,optional"`
	Count3 int     `parquet:"extra3.count,optional"`
	Min3   float64 `parquet:"extra3.min,optional"`
	Max3   float64 `parquet:"extra3.max,optional"`
	Sum3   float64 `parquet:"extra3.sum,optional"`
	Value4 float64 `parquet:"extra4,optional"`
	Count4 int     `parquet:"extra4.count,optional"`
	Min4   float64 `parquet:"extra4.min,optional"`
	Max4   float64 `parquet:"extra4.max,optional"`
	Sum4   float64 `parquet:"extra4.sum,optional"`
}

// export has the stores write the range to a new folder of the lake, whatever fails meanwhile, and reads its files.
func (c editedCluster) export(q editors.Question) (editors.Answer, error) {
	folder, began := c.Lake+"/"+strconv.FormatInt(c.Now(), 10), time.Now()
	request := fmt.Sprintf(`{"url":%q,"from":%q,"to":%q,"prefix":%q}`, folder, spellTime(q.From), spellTime(q.To), c.editedPrefix())
	for progress := (struct{ Whole bool }{}); !progress.Whole; time.Sleep(pollInterval) {
		if err := c.ask("/v1/export", request, &progress); time.Since(began) > 3*callTimeout {
			return editors.Answer{}, errors.Join(errPartial, err)
		}
	}
	var success struct{ Files []struct{ Path string } }
	_, err := c.call(folder, "/_SUCCESS", "", &success)
	answer := editors.Answer{From: q.From, To: q.To, RetainedFrom: c.surelyRetained()}
	for _, file := range success.Files {
		_, data, failure := exchange(context.Background(), c.web, folder+"/"+file.Path, "")
		rows, unreadable := parquet.Read[exportedRow](bytes.NewReader(data), int64(len(data)))
		err = errors.Join(err, failure, unreadable)
		for _, r := range slices.DeleteFunc(rows, func(r exportedRow) bool { return !slices.Contains(q.Meters, r.Meter) }) {
			answer.Rows = append(answer.Rows, editors.Row{Meter: r.Meter, Time: r.Time, Count: max(r.Count, 1), Fields: [...]editors.Summary{
				summaryOf(record.Cell{Value: r.Value3, Count: r.Count3, Min: r.Min3, Max: r.Max3, Sum: r.Sum3}),
				summaryOf(record.Cell{Value: r.Value4, Count: r.Count4, Min: r.Min4, Max: r.Max4, Sum: r.Sum4}),
			}})
		}
	}
	return answer, err
}
