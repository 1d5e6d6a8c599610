package client

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"time"
)

// A Correction is what one replace did to a reading, or to a cold bucket.
type Correction struct {
	Meter string    `json:"meter"`
	Time  time.Time `json:"time"`
	// End is set for a cold bucket.
	End time.Time `json:"end,omitzero"`
	// Edit began at the time Edited, by the token of that name.
	Edit   uint64    `json:"edit"`
	Edited time.Time `json:"edited"`
	Token  string    `json:"token"`
	Reason string    `json:"reason"`
	// Old and New have the fields that changed. Old lacks one that the replace added.
	Old map[string]Corrected `json:"old"`
	New map[string]Corrected `json:"new"`
	// OldUncertain is set if the reading was lost or unverified when the replace came. It may then have had values that Old lacks, or others.
	OldUncertain bool `json:"old_uncertain,omitempty"`
}

// Corrected is a field of a Correction. That of a reading has a Value, and a Count of 0. That of a cold bucket has the others.
type Corrected struct {
	Value float64 `json:"-"`
	Count int64   `json:"count"`
	Min   float64 `json:"min"`
	Max   float64 `json:"max"`
	// Sum is nil if it is beyond a float64.
	Sum *float64 `json:"sum"`
}

type correctedBucket Corrected

// UnmarshalJSON reads a number or a summary.
func (c *Corrected) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("{")) {
		return json.Unmarshal(text, (*correctedBucket)(c))
	}
	return json.Unmarshal(text, &c.Value)
}

// MarshalJSON spells it as a router does.
func (c Corrected) MarshalJSON() ([]byte, error) {
	if c.Count > 0 {
		return json.Marshal(correctedBucket(c))
	}
	return json.Marshal(c.Value)
}

// HistoryPage is some of the corrections that History finds.
type HistoryPage struct {
	Rows []Correction `json:"rows"`
	// Warnings say how the page may be short: its range has expired in part, is in doubt, or may have corrections that kept no old values.
	Warnings []string `json:"warnings,omitempty"`
	// Doubts are the spans that it has in doubt.
	Doubts []Doubt `json:"doubts,omitempty"`
}

// History yields the corrections of the query's Meters or Prefix over its range, in order of meter, time and edit. If that touches a known
// loss, a *LossError follows the last page.
func (c *Client) History(ctx context.Context, q Query) iter.Seq2[HistoryPage, error] {
	return func(yield func(HistoryPage, error) bool) {
		values, lost := q.Values(), error(nil)
		for name, bound := range map[string]time.Time{"from": q.From, "to": q.To} {
			if !bound.IsZero() {
				values.Set(name, bound.UTC().Format(time.RFC3339Nano))
			}
		}
		for values.Del("precision"); ; {
			var text json.RawMessage
			var page struct {
				HistoryPage
				Next     string
				Complete bool
			}
			err := c.Call(ctx, http.MethodGet, "/v1/history?"+values.Encode(), nil, &text)
			if err == nil {
				err = json.Unmarshal(text, &page)
			}
			if err == nil && !page.Complete {
				_, lost = readEnding(bytes.NewReader(text), "")
			}
			if !yield(page.HistoryPage, err) || err != nil {
				return
			}
			if values.Set("after", page.Next); page.Next == "" {
				break
			}
		}
		if lost != nil {
			yield(HistoryPage{}, lost)
		}
	}
}
