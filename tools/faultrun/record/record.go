// Package record describes what the clients of a fault run sent and got back, and keeps it in a file.
// All times are nanoseconds since the Unix epoch, by the clock of the machine that made the load.
package record

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/test/editors"
)

// Fields are the cluster's fields, in the order of Values.
var Fields = [...]string{"voltage", "load", "temperature"}

// MarkField is the field that holds a power of two. A meter's points take MarkBits powers in turn, so
// the sum in a summary names the very points that went into it.
const (
	MarkField = 1
	MarkBits  = 32
)

// VoltageField is the field that the questions Band and Top judge.
const VoltageField = 0

// Values has one number for each field. The load sends only positive numbers, and 0 stands for none.
type Values [len(Fields)]float64

// Settings are the cluster's settings that the promises refer to.
type Settings struct {
	Lead, LateWindow, MaxFuture, HotRetention, ColdBucket, ColdRetention time.Duration
	// MaxAge is how old a point the cluster has to take. It takes older ones while a fault has lengthened the hot retention.
	MaxAge time.Duration
}

// Record is a whole run.
type Record struct {
	Version  int
	Settings Settings
	// Supervised means that every fault is among Faults, so that an unanswered write needs an excuse there.
	Supervised bool
	// Prefix begins the id of every meter of this run.
	Prefix   string
	Writes   []Write
	Reads    []Read
	Feed     []Read // one consumer's calls, in order
	Schemes  []SchemeCopy
	Listings [][]Partition
	Changes  []Change
	Healths  []Health
	Scrapes  []Scrape
	Faults   []Fault
	Losses   []Loss
	// Choices are the calls that settled disputes for the stored value. Each span is one point.
	Choices []Loss
	// Surges are the writes of a flood, and Counts what its audits found. Its ids do not begin with Prefix.
	Surges []Surge
	Counts []Count
	// Edits has all that concerns the edited meters, whose ids do not begin with Prefix.
	Edits editors.History
	// Stalls are the times in which the program that made the load did not run, and so could read no answer.
	Stalls []Stall
	// Troubles are failures seen during the run: a process that ended by itself, or a cluster that did not heal.
	Troubles []string
}

// ClockSlack allows for cluster time, which is agreed about once a second, to differ from the clients' clock.
const ClockSlack = 1500 * time.Millisecond

// CallTimeout is how long the load waits for an answer.
const CallTimeout = 12 * time.Second

// Stall is a time in which a process stood still.
type Stall struct{ Start, End int64 }

// Restored stands for the URL in a read of a cluster that was restored from a backup.
const Restored = "a restored backup"

// Call is one HTTP exchange. A Status of 0 means that no whole answer came.
type Call struct {
	URL        string
	Start, End int64
	Status     int
	Error      string `json:",omitempty"`
	// Own is the caller's own part of the call: before it had sent the whole request, and after the whole answer had arrived.
	Own int64 `json:",omitempty"`
}

// Line is one line of a write.
type Line struct {
	Meter  string
	Time   int64
	Values Values
	// Repeats is how many copies of the line follow it.
	Repeats int `json:",omitempty"`
}

// Write is a batch and its answer.
type Write struct {
	Call
	Lines    []Line
	Accepted int
	Refused  []Refusal
	// Via names the proxy or the program that carried the batch. Its Status is 204 for a success, and only then.
	Via string `json:",omitempty"`
	// Sampled means that these are some lines of a Surge. Refused then gives the outcome of each, whatever it is.
	Sampled bool `json:",omitzero"`
	// JSON means that the body had readings in JSON, and not line protocol.
	JSON bool `json:",omitzero"`
	// Due, if set, is when the router's time to answer began: after the body, and any earlier answer on the connection.
	Due int64 `json:",omitempty"`
	// CutOff means that the sender left before the body's end, and Dropped that the connection ended at an earlier request.
	CutOff, Dropped bool `json:",omitzero"`
}

// Surge is a write of a flood. Its lines all bear one Time, and Outcomes says how many had each outcome.
type Surge struct {
	Call
	Time     int64
	Accepted int
	Outcomes map[string]int
}

// Tally is a number of points, and the sum of their loads. Each load is a positive whole number.
type Tally struct{ Points, Load int }

// Add counts further points.
func (t *Tally) Add(points, load int) { t.Points, t.Load = t.Points+points, t.Load+load }

// Covers reports whether the tally can be that of the other's points, with or without some more.
func (t Tally) Covers(other Tally) bool {
	return t == other || t.Points > other.Points && t.Load > other.Load
}

// Count is what an answer showed of a flood in one bucket. Least was acknowledged before it, and Most was sent and not refused.
type Count struct {
	Call
	Asked              Question
	Bucket             int64
	Least, Shown, Most Tally
}

// Refusal is one group of refused lines. Without Lines it covers the whole batch.
type Refusal struct {
	Reason    string
	Retryable bool
	Lines     []int
}

// Outcomes of a line, beside the reasons for refusing it.
const (
	Acknowledged = "acknowledged"
	Unanswered   = "unanswered"
	Unsent       = "unsent"
)

// Outcomes gives the outcome of each of Lines. Of a line's copies, the one that claims most counts.
func (w *Write) Outcomes() (outcomes []string) {
	rest := w.OutcomesWithRepeats()
	for _, line := range w.Lines {
		copies, outcome := rest[:1+line.Repeats], rest[0]
		for _, claim := range []string{"unavailable", Acknowledged} {
			if slices.Contains(copies, claim) {
				outcome = claim
			}
		}
		outcomes, rest = append(outcomes, outcome), rest[len(copies):]
	}
	return outcomes
}

// OutcomesWithRepeats gives the outcome of each line of the body.
func (w *Write) OutcomesWithRepeats() []string {
	count := len(w.Lines)
	for _, line := range w.Lines {
		count += line.Repeats
	}
	outcomes := make([]string, count)
	fill := func(outcome string) {
		for i := range outcomes {
			outcomes[i] = outcome
		}
	}
	if w.CutOff {
		fill(Unsent)
		return outcomes
	}
	if fill(Acknowledged); w.Status != 204 && len(w.Refused) == 0 {
		fill(Unanswered)
	}
	for _, refusal := range w.Refused {
		if refusal.Lines == nil {
			fill(refusal.Reason)
		}
		for _, number := range refusal.Lines {
			if number >= 1 && number <= len(outcomes) {
				outcomes[number-1] = refusal.Reason
			}
		}
	}
	return outcomes
}

// Final reports whether sending the line again cannot change its outcome.
func Final(outcome string) bool {
	return outcome == Acknowledged || outcome == "invalid" || outcome == "conflict" || outcome == "too_old" || outcome == "future"
}

// Kind names a call that reads.
type Kind string

// The kinds of reads. All but Prometheus are paths under /v1/.
const (
	Readings  Kind = "readings"
	Aggregate Kind = "aggregate"
	// Band asks for the meters whose voltage rose above BandMax.
	Band Kind = "band"
	// Top asks for the TopRows meters with the highest voltage.
	Top    Kind = "top"
	Latest Kind = "latest"
	Silent Kind = "silent"
	Meters Kind = "meters"
	// Changes follows the change feed, whose range is one of posted time.
	Changes Kind = "changes"
	// Prometheus asks for each meter's sum of marks in PromQL.
	Prometheus Kind = "prometheus"

	BandMax = 239.5
	TopRows = 5
)

// Questions are the kinds that leave out some of the points, or of what is known about them.
var Questions = []Kind{Band, Top, Latest, Silent, Meters, Prometheus}

// Question is what a read asked for.
type Question struct {
	Kind     Kind
	Prefix   string
	From, To int64
	// ByMeter goes with Aggregate, Step with Aggregate and Band, and Since with Silent.
	ByMeter bool
	Step    time.Duration
	Since   int64
	// Partition, if set, asks one store for its replica of that partition.
	Partition int
}

// Read is a question and its answer.
type Read struct {
	Call
	Asked Question
	Answer
}

// Answer is the body of a read.
type Answer struct {
	Rows         []Row
	From, To     int64
	RetainedFrom int64 `json:"retained_from,omitempty"`
	Complete     bool
	Lost         []Span  `json:",omitempty"`
	Doubts       []Doubt `json:",omitempty"`
}

// The kinds of Doubt.
const (
	Unverified = "unverified"
	Disputed   = "disputed"
)

// Doubt is the meters in [Start, End) over the time [From, To), of which an answer may be short or have the wrong one of two values.
type Doubt struct {
	Kind       string
	Start, End string
	From, To   int64
}

// Span returns what is in doubt.
func (d Doubt) Span() Span { return Span{Start: d.Start, End: d.End, From: d.From, Until: d.To} }

// Span is the meters in [Start, End) over the time [From, Until). An End of "" and an Until of 0 are open.
type Span struct {
	Start, End  string
	From, Until int64
	// Proven goes with a span that an answer calls lost.
	Proven bool `json:",omitzero"`
}

// Holds reports whether the point lies in the span.
func (s Span) Holds(meter string, t int64) bool {
	return s.Start <= meter && (s.End == "" || meter < s.End) && s.From <= t && (s.Until == 0 || t < s.Until)
}

// Loss is an operator's call that gave up on spans which the cluster had declared to lack points.
type Loss struct {
	Call
	Spans []Span
}

// Row is a point, or a summary if it has an End.
type Row struct {
	Meter                      string `json:",omitempty"`
	Time                       int64
	End, Posted                int64 `json:",omitempty"`
	Count                      int   `json:",omitempty"`
	Voltage, Load, Temperature Cell  `json:",omitzero"`
}

// Cells returns the row's fields in the order of Fields.
func (r *Row) Cells() [len(Fields)]Cell { return [...]Cell{r.Voltage, r.Load, r.Temperature} }

// SchemeCopy is one router's answer to /v1/schemes.
type SchemeCopy struct {
	Call
	Horizon int64
	Schemes []Scheme
}

// Scheme is one step of the timeline.
type Scheme struct {
	Version      int
	Effective    int64
	Begins, Ends []int
	// Backdated are partitions that take the time before the oldest point from those of the first scheme.
	Backdated []int `json:",omitempty"`
}

// Partition is an entry of /v1/partitions. Until is 0 while it is open.
type Partition struct {
	ID int
	Span
	Group    int
	Replicas []string
	Leader   string
}

// Change is one attempt to change the scheme, and its answer.
type Change struct {
	Call
	RequestID string
	Ends      []int
	Version   int
	Effective int64
}

// Health is one router's judgement in /v1/status.
type Health struct {
	Call
	Health   string
	Problems []struct{ Kind, Message string }
}

// Scrape is one look at the metrics of the routers and the control members. Paging means that the alert for failing health would fire.
type Scrape struct {
	Start, End int64
	Paging     bool
}

// Fault is something that was done to the cluster. Frozen and Ended have the URLs of the processes that it paused and ended.
type Fault struct {
	Start, End    int64
	What          string
	Frozen, Ended []string
	// Resting is how many replicas rested when the fault began.
	Resting int
	// Control means that routers may have been without control, or without its right time.
	Control bool `json:",omitzero"`
	// Lead, if set, is the cluster's lead from then on.
	Lead time.Duration `json:",omitempty"`
	// Lengthened means that the cold retention may have grown. Later answers may then have rows before their retained_from.
	Lengthened bool `json:",omitzero"`
	// Ahead, if set, is how far all clocks were ahead.
	Ahead time.Duration `json:",omitempty"`
	// Down, if set, is the time from which a node was killed or paused until the End.
	Down int64 `json:",omitempty"`
	// Borne, if set, is the time from which the cluster has to serve in spite of the fault.
	Borne int64 `json:",omitempty"`
	// Harmed is when a ruinous fault had done its harm. No loss excuses a point that is acknowledged later.
	Harmed int64 `json:",omitempty"`
	// Ruinous means that a majority may have forgotten points, so that the cluster may declare a loss.
	Ruinous bool `json:",omitzero"`
	// Forgetful means that a store's disk was put back or damaged.
	Forgetful bool `json:",omitzero"`
}
