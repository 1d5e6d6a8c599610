// Package editors plays clients that write, import, correct and erase the points of a few meters, and checks all that they read
// back. The simulator and the fault run each supply a Cluster. The package shares no code with the system.
//
// A meter has four stamps in each cold bucket, its slots. A value is a digit from 1 to 255, times 256 to the power of its slot.
// Each correction has a digit of its own, so the sum in a summary shows which version of each point went into it.
package editors

import (
	"fmt"
	"time"
)

// Fields are the two fields of these meters. No other meter may have them.
var Fields = [...]string{"extra3", "extra4"}

const (
	slots     = 4
	digitBits = 8
)

// Digits has one digit for each of Fields, and 0 for a field that is left out.
type Digits [len(Fields)]uint8

// Settings are what the checks need to know of the cluster. The retentions and MaxAge are the least that it ever has.
type Settings struct {
	LateWindow, MaxAge, HotRetention, ColdBucket, ColdRetention time.Duration
	// Slack is how far cluster time may be ahead of the clients' clock.
	Slack time.Duration
	// Ruinous means that a majority may forget changes for a while. Outcomes then prove nothing, and differing values would clash.
	Ruinous bool
}

// History is all that the clients sent and got back. Its times are nanoseconds since the Unix epoch.
type History struct {
	Settings
	Meters     []string
	Changes    []Change
	Labellings []Labelling
	Reads      []Read
	Pages      []Page // the whole answers of the change feed, in order
}

// Kind is a kind of change.
type Kind string

// The kinds of change. All but Write are edits.
const (
	Write   Kind = "write"
	Import  Kind = "import"
	Replace Kind = "replace"
	Delete  Kind = "delete"
)

// The outcomes of a line, beside the reasons for refusing it for good.
const (
	Stored  = "stored"
	Unknown = "unknown"
)

// Change is one attempt at a write, at a piece of an edit, or at an erasure.
type Change struct {
	Kind       Kind
	Start, End int64
	// Edit is the cluster's number for it. Turn rises with each edit of a meter, and is 0 for a write.
	Edit, Turn int
	Lines      []Line `json:",omitempty"`
	// Prefix is that to which the token of a write is limited.
	Prefix string `json:",omitempty"`
	// Hot means that the cluster staged none of the lines.
	Hot bool `json:",omitzero"`
	// Erased is the span of an erasure, and Done means that every group was said to hide it.
	Erased Span `json:",omitzero"`
	Done   bool `json:",omitzero"`
	// Refused means that the only request for an erasure was refused for good, so that it may erase nothing.
	Refused bool `json:",omitzero"`
}

// Span is some meters over the time [From, To).
type Span struct {
	Meters   []string
	From, To int64
}

// Line is one point as it was sent.
type Line struct {
	Meter   string
	Time    int64
	Digits  Digits
	Outcome string
}

// Call names a way to read.
type Call string

// The ways to read.
const (
	Readings Call = "readings"
	// ByMeter asks for each meter's summary of each bucket.
	ByMeter Call = "aggregates by meter"
	// Totals asks for sums over all meters, other clients' too, so that the stores may use the totals in their files.
	Totals Call = "totals"
	Latest Call = "latest"
	// ByLabel is Totals for each bucket and value of Label.
	ByLabel Call = "totals by label"
	// Own is Readings by a reader that is limited to the value which some import gave the meters from its time on.
	Own Call = "readings of a limited reader"
	// Corrections asks what replaces have changed, and OwnCorrections does so as the reader of Own.
	Corrections    Call = "history"
	OwnCorrections Call = "history of a limited reader"
	// Energy asks for each meter's energy in each bucket, with a hold of one bucket.
	Energy Call = "energy"
	// Listing asks which meters have points.
	Listing Call = "listing"
	// PromQL asks for each meter's sum of the first field in one bucket. Its rows have nothing else.
	PromQL Call = "PromQL"
	// Export is Readings by way of files in a bucket.
	Export Call = "export"
	// Remains is no call, but the rows that are found in files once every erasure is done.
	Remains Call = "remains"
)

// Question is what a read asks for. Field goes with Energy.
type Question struct {
	Call Call
	Span
	Step  time.Duration
	Field int `json:",omitempty"`
	// Limit is the import whose After goes with Own.
	Limit Labelling `json:",omitzero"`
}

// Answer is a whole answer, with the range that it states. It may have rows of other clients' meters.
type Answer struct {
	Rows                   []Row
	Revisions              []Revision `json:",omitempty"`
	From, To, RetainedFrom int64
	// LacksOutskirts is set if it says that readings around its range could not be read. Only then may a row of energy be marked.
	LacksOutskirts bool `json:",omitempty"`
	// Retains, if set, says whether it may have a point from before RetainedFrom, and whether it must. Otherwise it may not.
	Retains func(meter string, at int64) (may, must bool) `json:"-"`
}

// Row is a summary, or a point as a summary of one.
type Row struct {
	Meter, Label string `json:",omitempty"`
	Time         int64
	Count        int
	Fields       [len(Fields)]Summary
	Energy       float64 `json:",omitempty"`
	Estimated    bool    `json:",omitempty"`
}

// Revision is what a replace did to a point or, if it has an End, to a bucket. A field that it leaves out is zero in both Old and New.
type Revision struct {
	Meter     string
	Time, End int64
	Edit      int
	// Reason is the id of the edit's request, which a Cluster gives as the reason too.
	Reason   string
	Old, New [len(Fields)]Summary
}

// Summary describes the values of one field.
type Summary struct {
	Count         int     `json:",omitempty"`
	Min, Max, Sum float64 `json:",omitempty"`
}

// One returns the summary of a single value.
func One(value float64) Summary { return Summary{1, value, value, value} }

func (s Summary) plus(value float64) Summary {
	if s.Count == 0 {
		return One(value)
	}
	return Summary{s.Count + 1, min(s.Min, value), max(s.Max, value), s.Sum + value}
}

// Read is a question and its whole answer. It has to show each change that was known before Start.
type Read struct {
	Start, End int64
	Asked      Question
	Answer
}

// Page is an answer of the change feed, and the reads that it called for.
type Page struct {
	Start, End int64
	Answer
	Reread []Read
}

func (s Settings) bucketOf(t int64) int64 { return t - t%int64(s.ColdBucket) }

// stamp returns the time of a slot. The first and the last lie on the bucket's edges, as far as PromQL's milliseconds can tell.
func (s Settings) stamp(bucket int64, slot int) int64 {
	return bucket + int64(slot)*int64(s.ColdBucket-time.Millisecond)/(slots-1)
}

func (s Settings) slotOf(t int64) int {
	return int(t % int64(s.ColdBucket) * slots / int64(s.ColdBucket))
}

func (s Settings) value(t int64, digit uint8) float64 {
	return float64(uint64(digit) << (digitBits * s.slotOf(t)))
}

// spell writes lines in the line protocol.
func (s Settings) spell(lines []Line) (body []byte) {
	for _, l := range lines {
		body = fmt.Appendf(body, "reading,meter=%s", l.Meter)
		separator := " "
		for field, digit := range l.Digits {
			if digit != 0 {
				body, separator = fmt.Appendf(body, "%s%s=%.0f", separator, Fields[field], s.value(l.Time, digit)), ","
			}
		}
		body = fmt.Appendf(body, " %d\n", l.Time)
	}
	return body
}
