package audit

import (
	"fmt"
	"time"
)

// maxExamples bounds the faults that are described one by one.
const maxExamples = 12

// Fault is a way in which an answer can break a promise.
type Fault string

// The faults that an audit tells apart.
const (
	// Lost is an acknowledged point that is missing after the run.
	Lost Fault = "lost"
	// Stale is a point that is missing during the run, more than FreshWithin after its acknowledgment.
	Stale Fault = "stale"
	// Doubled is a point that comes twice or out of order, or a summary that counts too many.
	Doubled Fault = "doubled"
	// Misplaced is a point stored under a partition that does not hold its meter and time,
	// or a moment at which the partitions do not hold every id exactly once.
	Misplaced Fault = "misplaced"
	// WrongValue is a point or a summary with other values than were sent.
	WrongValue Fault = "wrong_value"
	// Invented is a point that was never sent, or not asked for.
	Invented Fault = "invented"
)

// Findings is what a set of answers showed.
type Findings struct {
	// RawPoints and SummarizedPoints count the points checked, in raw rows and in summaries.
	RawPoints        int64 `json:"raw_points"`
	SummarizedPoints int64 `json:"summarized_points"`
	// Placed counts the points found within their partition, of audited meters or not.
	Placed int64 `json:"placed"`
	// Expired counts acknowledged points that were absent but older than the retention.
	Expired  int64           `json:"expired"`
	Faults   map[Fault]int64 `json:"faults,omitempty"`
	Examples []string        `json:"examples,omitempty"`
}

// Add merges other into f.
func (f *Findings) Add(other Findings) {
	f.RawPoints += other.RawPoints
	f.SummarizedPoints += other.SummarizedPoints
	f.Placed += other.Placed
	f.Expired += other.Expired
	for fault, n := range other.Faults {
		f.count(fault, n)
	}
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(f.Examples))]...)
}

func (f *Findings) count(fault Fault, n int64) {
	if f.Faults == nil {
		f.Faults = map[Fault]int64{}
	}
	f.Faults[fault] += n
}

func (f *Findings) note(fault Fault, n int64, meter string, stamp int64, detail string) {
	f.count(fault, n)
	if len(f.Examples) < maxExamples {
		at := time.Unix(0, stamp).UTC().Format(time.RFC3339Nano)
		f.Examples = append(f.Examples, fmt.Sprintf("%s: %s at %s, %s", fault, meter, at, detail))
	}
}
