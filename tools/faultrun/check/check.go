// Package check holds the record of a fault run against each promise. It sees only what clients saw.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// Promise names one thing that the system guarantees.
type Promise string

// The promises that a record is held against.
const (
	Durable      Promise = "a point that was acknowledged or read is in every later answer"
	Once         Promise = "no point is returned twice, out of order or out of range"
	OnlySent     Promise = "only lines that were sent and not refused are stored"
	FirstStands  Promise = "the first value stands"
	Edited       Promise = "every answer shows the imports, corrections and erasures that were made before it"
	Summaries    Promise = "summaries and aggregates add up"
	Retention    Promise = "data keeps its resolution, and is kept, as long as the settings say"
	Placed       Promise = "a replica holds only points of its partition"
	JustRefusals Promise = "a final refusal has its cause"
	Prompt       Promise = "a write is answered within 4 s"
	WellFormed   Promise = "answers have the documented status and shape"
	OneTimeline  Promise = "all routers show one timeline, which tiles ids and time"
	Horizon      Promise = "no scheme appears below a published horizon"
	Honest       Promise = "health shows a failure within 15 s and pages for an outage, and is ok within a minute of the cure"
	NoFalseLoss  Promise = "a loss is declared only after a majority has been harmed"
	NoFalseDoubt Promise = "a doubt has its cause, and a healthy cluster has none"
	Heals        Promise = "processes keep running, and the cluster heals by itself"
)

const (
	clockSlack  = int64(record.ClockSlack)
	maxExamples = 5
)

// Report says which promises were broken, and how much evidence there was.
type Report struct {
	// Broken counts the breaches of each promise.
	Broken map[Promise]int
	// Seen counts the things that were checked.
	Seen     map[string]int
	examples map[Promise][]string
}

type checker struct {
	*record.Record
	Report
	ledger     ledger
	partitions map[int]record.Partition
}

// Check holds a record against every promise.
func Check(r *record.Record) Report {
	c := checker{Record: r, Report: newReport()}
	c.Seen["faults"], c.Seen["stalls of the load"] = len(r.Faults), len(r.Stalls)
	for _, trouble := range r.Troubles {
		c.fail(Heals, "%s", trouble)
	}
	for _, fault := range r.Faults {
		c.Seen["replicas resting when a fault began"] += fault.Resting
	}
	c.checkLayout()
	c.checkWrites()
	c.checkReads()
	c.checkDoubts()
	c.checkFeed()
	c.checkEdits()
	c.checkFlood()
	c.checkHealth()
	if c.Seen["lines acknowledged"] == 0 || c.Seen["answers complete"] == 0 {
		c.fail(Heals, "the record has no acknowledged point, or no complete answer")
	}
	return c.Report
}

func newReport() Report { return Report{map[Promise]int{}, map[string]int{}, map[Promise][]string{}} }

func (r *Report) add(part Report) {
	for name, n := range part.Seen {
		r.Seen[name] += n
	}
	for promise, n := range part.Broken {
		examples := slices.Concat(r.examples[promise], part.examples[promise])
		r.Broken[promise] += n
		r.examples[promise] = examples[:min(len(examples), maxExamples)]
	}
}

func (r *Report) fail(promise Promise, format string, args ...any) {
	if r.Broken[promise]++; r.Broken[promise] <= maxExamples {
		r.examples[promise] = append(r.examples[promise], fmt.Sprintf(format, args...))
	}
}

// Print writes the evidence, and examples of each broken promise.
func (r *Report) Print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Seen)) {
		fmt.Fprintf(w, "%10d %s\n", r.Seen[name], name)
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(w, "BROKEN %d times: %s\n", r.Broken[promise], promise)
		for _, example := range r.examples[promise] {
			fmt.Fprintf(w, "    %s\n", example)
		}
	}
	if len(r.Broken) == 0 {
		fmt.Fprintln(w, "Every promise held.")
	}
}

// clock prints a time as the logs do.
func clock(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000000000") }

func describe(call record.Call) string {
	return fmt.Sprintf("%s at %.12s for %v", call.URL, clock(call.Start), time.Duration(call.End-call.Start).Round(time.Millisecond))
}
