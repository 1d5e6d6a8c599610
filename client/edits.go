package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"
)

// Edit is the record of an import, a replace or a delete.
type Edit struct {
	Number    uint64    `json:"edit"`
	RequestID string    `json:"request_id"`
	Kind      string    `json:"kind"` // import, replace or delete
	Time      time.Time `json:"time"`
	// Token is the name of the token that asked for it, and is empty in a cluster that has none.
	Token string `json:"token"`
	// Meters, From and To are set for a delete.
	Meters []string  `json:"meters,omitempty"`
	From   time.Time `json:"from,omitzero"`
	To     time.Time `json:"to,omitzero"`
	// Shelved is set if an old delete's Meters are left out, until FillMeters. MeterCount then says how many they are.
	Shelved    bool `json:"shelved,omitempty"`
	MeterCount int  `json:"meter_count,omitempty"`
	// Restores is set for a replace that may undo the deletes up to that number.
	Restores uint64 `json:"restores,omitempty"`
	State    string `json:"state"` // running, purging, done or failed
	// Reason is the one that was given for it, or else the same as Detail.
	Reason string `json:"reason,omitempty"`
	// Detail says why it is still purging, or why it has failed.
	Detail string `json:"detail,omitempty"`
	// KeptObjects names up to 1,000 objects of the cold store that hold deletes up until they expire. Only the oldest purging delete has them.
	KeptObjects []string `json:"kept_objects,omitempty"`
}

// Deletion chooses the points of some meters that are stamped in [From, To). A zero From is the beginning, and a zero To the present.
type Deletion struct {
	// RequestID makes a later call with the same id repeat this one. If it is empty, Delete draws one.
	RequestID string    `json:"request_id"`
	Meters    []string  `json:"meters"`
	From      time.Time `json:"from,omitzero"`
	To        time.Time `json:"to,omitzero"`
	// Reason goes on record, and may have up to 500 bytes.
	Reason string `json:"reason,omitempty"`
}

// Delete erases points, and returns the edit's number once no answer shows them. Edits says when their values are purged.
// It needs an admin's token.
func (c *Client) Delete(ctx context.Context, d Deletion) (uint64, error) {
	// JSON would turn such an id into another meter's.
	if i := slices.IndexFunc(d.Meters, func(meter string) bool { return !utf8.ValidString(meter) }); i >= 0 {
		return 0, fmt.Errorf("meter %q is not UTF-8", d.Meters[i])
	}
	d.RequestID = cmp.Or(d.RequestID, rand.Text())
	request := struct {
		Kind string `json:"kind"`
		Deletion
	}{"delete", d}
	var answer Edit
	err := c.Call(ctx, http.MethodPost, "/v1/edits", request, &answer)
	return answer.Number, err
}

// Edits returns the record of edits, oldest first. It needs an admin's token.
func (c *Client) Edits(ctx context.Context) ([]Edit, error) {
	var answer struct{ Edits []Edit }
	err := c.Call(ctx, http.MethodGet, "/v1/edits", nil, &answer)
	return answer.Edits, err
}

// FillMeters gives each Shelved one among some edits its Meters. One that has expired meanwhile gets none.
func (c *Client) FillMeters(ctx context.Context, edits []Edit) error {
	lists := map[uint64][]string{}
	for i := range edits {
		e := &edits[i]
		if !e.Shelved {
			continue
		}
		if lists[e.Number] == nil {
			var answer struct{ Edits []Edit }
			if err := c.Call(ctx, http.MethodGet, fmt.Sprint("/v1/edits?meters_of=", e.Number), nil, &answer); err != nil {
				return err
			}
			for _, listed := range answer.Edits {
				lists[listed.Number] = listed.Meters
			}
		}
		e.Meters, e.Shelved, e.MeterCount = lists[e.Number], false, 0
	}
	return nil
}
