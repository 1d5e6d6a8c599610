package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Dispute is a point with a second value, which may have been acknowledged and which the cluster could not store.
type Dispute struct {
	ID    string    `json:"id"`
	Meter string    `json:"meter"`
	Time  time.Time `json:"time"`
	// Stored has the value of each field, as far as a hot point has shown it. It is nil if the time was cold when the dispute arose.
	Stored map[string]float64 `json:"stored,omitempty"`
	// Other is empty after a restore from the cold store, which keeps only which points are disputed.
	Other map[string]float64 `json:"other"`
}

// Disputes returns the first 10,000 open disputes of some meters, or of all if none is given, and how many there are.
func (c *Client) Disputes(ctx context.Context, meters ...string) (first []Dispute, count int, err error) {
	var answer struct {
		Disputes []Dispute
		Count    int
	}
	err = c.Call(ctx, http.MethodGet, "/v1/disputes?"+url.Values{"meter": meters}.Encode(), nil, &answer)
	return answer.Disputes, answer.Count, err
}

// Choice says which value of a dispute is right.
type Choice string

// The choices.
const (
	KeepStored Choice = "stored" // drops the other value
	KeepOther  Choice = "other"  // stores it by a replace, which Edits lists
)

// Settlement has the ids of the disputes that a call has ended, and of those whose other value cannot be stored since their time is cold.
type Settlement struct {
	Settled []string `json:"settled"`
	Cold    []string `json:"cold"`
}

// Settle ends up to 10,000 disputes. It passes over any that has ended already, so repeating it does no harm. It needs an admin's token.
func (c *Client) Settle(ctx context.Context, keep Choice, ids ...string) (s Settlement, err error) {
	err = c.Call(ctx, http.MethodPost, "/v1/disputes/settle", map[string]any{"keep": keep, "ids": ids}, &s)
	return s, err
}
