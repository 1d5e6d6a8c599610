package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"
)

// ErrIncomplete means that an answer ended before the server vouched for it.
// The rows that came are right, but others are missing.
var ErrIncomplete = errors.New("the answer is incomplete")

// LostSpan lacks, or may lack, points of the meters in [Start, End) over the time [From, Until).
type LostSpan struct {
	// End is empty at the top of the key space.
	Start, End  string
	From, Until time.Time
	// Proven is set if the cluster has seen evidence of a missing point. Otherwise it only cannot rule one out.
	Proven bool
	// MayHoldRefused is set if it may also have values whose lines were refused.
	MayHoldRefused bool
}

// LossError is the ErrIncomplete of an answer that has all the rows that the cluster holds, but touches a known loss.
type LossError struct {
	Spans []LostSpan
	// Extent is what the answer says of the rows that it has.
	Extent Extent
}

func (e *LossError) Unwrap() error { return ErrIncomplete }

func (e *LossError) Error() string {
	how, spans := "may be missing, though none is known to be lost", ""
	for _, span := range e.Spans {
		if spans += "\n  " + describeSpan(span.Start, span.End, span.From, span.Until); span.Proven {
			how = "are known to be lost"
		} else {
			spans += " (not proven)"
		}
		if span.MayHoldRefused {
			spans += " (may hold values that were refused)"
		}
	}
	return fmt.Sprintf("%v: points %s; see `wattshed recover --dry-run`%s", ErrIncomplete, how, spans)
}

// Extent is what a complete answer says about itself.
type Extent struct {
	// From and To are the range for which the answer is exact. Over cold data
	// it is wider than the one asked for.
	From, To time.Time
	// RetainedFrom is set if the range reaches past the cold retention.
	RetainedFrom time.Time
	// Since is set if the question silent had to judge by an earlier time than it was given, the start of a cold bucket.
	Since time.Time
	// LookedBackTo is set if the question latest, silent or meters was given no from. Meters with no point since then are left out.
	LookedBackTo time.Time
	// FirstStep is set if the step is a duration of a week or more. It is when the first step of the range begins.
	FirstStep time.Time
	// Next is set if a limit cut a listing. As the parameter after, it asks for the next page.
	Next string
	// Cluster is the cluster's id, in an answer of the change feed.
	Cluster string
	// In an answer of Energy or Total, Unplaced is a register's energy that no row has, since it rose over a long gap. Breaks adds up
	// those of the rows, and Estimated is set if any row is, or time around the range could not be searched.
	Unplaced  float64
	Breaks    int64
	Estimated bool

	// Pointers keep Extents comparable.
	reread            *[]Range
	doubts            *[]Doubt
	warnings, remarks sentences
}

// Reread returns the ranges that a reader of the change feed must drop. It does so before it stores the answer's rows if they
// are Erased. It drops any other afterwards, and reads it afresh.
func (e Extent) Reread() []Range {
	if e.reread == nil {
		return nil
	}
	return *e.reread
}

// readEnding reads a JSON answer that has no rows. Its times are in the unit, or else in RFC 3339.
func readEnding(in io.Reader, unit Precision) (Extent, error) { return readState(in, unit, true) }

// readState is readEnding, or else reads what an answer says of itself before it has ended.
func readState(in io.Reader, unit Precision, ended bool) (Extent, error) {
	var end struct {
		From, To, Since json.RawMessage
		RetainedFrom    json.RawMessage `json:"retained_from"`
		LookedBackTo    json.RawMessage `json:"looked_back_to"`
		FirstStep       json.RawMessage `json:"first_step"`
		Lost            []struct {
			Start, End     string
			From, Until    json.RawMessage
			Proven         bool
			MayHoldRefused bool `json:"may_hold_refused"`
		}
		Doubts []struct {
			Kind, Start, End string
			From, To         json.RawMessage
		}
		Warnings, Remarks    []string
		Unplaced             float64
		Breaks               int64
		Estimated            bool
		Complete             bool
		Error, Next, Cluster string
		Reread               []struct {
			Start, End string
			From, To   json.RawMessage
			Erased     bool
		}
	}
	if err := json.NewDecoder(in).Decode(&end); err != nil {
		return Extent{}, fmt.Errorf("%w: it breaks off after its rows: %w", ErrIncomplete, err)
	}
	if !end.Complete && len(end.Lost) == 0 && (ended || end.Error != "") {
		return Extent{}, fmt.Errorf("%w: %s", ErrIncomplete, end.Error)
	}
	extent := Extent{
		From: unit.instant(end.From), To: unit.instant(end.To), RetainedFrom: unit.instant(end.RetainedFrom),
		Since: unit.instant(end.Since), LookedBackTo: unit.instant(end.LookedBackTo), FirstStep: unit.instant(end.FirstStep), Next: end.Next,
		Unplaced: end.Unplaced, Breaks: end.Breaks, Estimated: end.Estimated, Cluster: end.Cluster,
		warnings: joinSentences(end.Warnings), remarks: joinSentences(end.Remarks),
	}
	for _, r := range end.Reread {
		extent.reread = new(append(extent.Reread(), Range{r.Start, r.End, unit.instant(r.From), unit.instant(r.To), r.Erased}))
	}
	for _, d := range end.Doubts {
		extent.doubts = new(append(extent.Doubts(), Doubt{d.Kind, d.Start, d.End, unit.instant(d.From), unit.instant(d.To)}))
	}
	if len(end.Lost) > 0 {
		loss := &LossError{Extent: extent}
		for _, span := range end.Lost {
			loss.Spans = append(loss.Spans, LostSpan{span.Start, span.End, unit.instant(span.From), unit.instant(span.Until), span.Proven, span.MayHoldRefused})
		}
		return Extent{}, loss
	}
	return extent, nil
}

// instant reads a time in an answer. It is zero if there is none.
func (p Precision) instant(text json.RawMessage) (t time.Time) {
	if count, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		// InfluxDB 1 spells the small units without their s.
		unit, err := time.ParseDuration("1" + string(p))
		if err != nil {
			unit, _ = time.ParseDuration("1" + string(p) + "s")
		}
		return time.Unix(0, count*int64(unit))
	}
	_ = t.UnmarshalJSON(text)
	return t
}
