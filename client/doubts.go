package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The kinds of Doubt.
const (
	// Unverified points may be short of some that were acknowledged. That ends once the missing nodes are back or replaced.
	Unverified = "unverified"
	// Disputed points may have the wrong one of two values. That ends when an operator chooses.
	Disputed = "disputed"
)

// Doubt is where the cluster cannot tell whether a complete answer is right: the meters in [Start, End) over the time [From, To).
type Doubt struct {
	Kind  string `json:"kind"`
	Start string `json:"start"`
	// End is empty at the top of the key space.
	End  string    `json:"end"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Doubts returns the answer's doubts. A healthy cluster has none.
func (e Extent) Doubts() []Doubt {
	if e.doubts == nil {
		return nil
	}
	return *e.doubts
}

// Warnings says in words all the ways in which the answer may differ from what was asked, its Doubts among them.
func (e Extent) Warnings() []string { return e.warnings.list() }

// Remarks returns the Warnings that nothing else in the Extent implies.
func (e Extent) Remarks() []string { return e.remarks.list() }

// sentences is a list in one string, which keeps Extents comparable.
type sentences string

func joinSentences(list []string) sentences { return sentences(strings.Join(list, "\x00")) }

func (s sentences) list() []string {
	if s == "" {
		return nil
	}
	return strings.Split(string(s), "\x00")
}

func describeSpan(start, end string, from, until time.Time) string {
	bound := "top"
	if end != "" {
		bound = strconv.Quote(end)
	}
	return fmt.Sprintf("meters [%q, %s) from %s until %s", start, bound, from.UTC().Format(time.RFC3339Nano), until.UTC().Format(time.RFC3339Nano))
}
