package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

// earlyCold is the time within the hot retention that went cold before the retention was lengthened.
type earlyCold struct {
	point.Span
	rows int // of an import
}

func (e *earlyCold) lookUp(ctx context.Context, c *client.Client, settings *cluster.Settings) error {
	var status struct {
		Time       time.Time `json:"time"`
		ColdBefore time.Time `json:"cold_before"`
	}
	err := c.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status == http.StatusForbidden {
		err = c.Call(ctx, http.MethodGet, "/v1/status/cold", nil, &status)
	}
	if err == nil && !status.ColdBefore.IsZero() {
		e.Span = point.Span{From: status.Time.Add(-settings.HotRetention).UnixNano(), To: status.ColdBefore.UnixNano()}
	}
	return err
}

func (e *earlyCold) counting(take importer.Row) importer.Row {
	if e.Empty() {
		return take
	}
	return func(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
		if take(meter, time, fields, values, tag); e.Contains(time) {
			e.rows++
		}
	}
}

func (e *earlyCold) end() string { return time.Unix(0, e.To).UTC().Format(time.RFC3339) }

// tellOfRows says what an import will make of the rows that were counted.
func (e *earlyCold) tellOfRows(cmd *cobra.Command) {
	if e.rows > 0 {
		cmd.PrintErrf("Time before %s went cold before the hot retention was lengthened, so the cluster may keep only summaries of %s within it.\n",
			e.end(), english.Plural(e.rows, "row", ""))
	}
}

// tellOfEarlyCold says from when the cluster takes writes, if some of its hot retention is cold already. Settings are shown
// without control too, so it does not wait long for that.
func tellOfEarlyCold(cmd *cobra.Command, c *client.Client, settings *cluster.Settings) {
	const patience = 2 * time.Second
	effect := "Writes there are too_old, and an import keeps only summaries."
	if settings.KeepRaw {
		effect = "Writes there are too_old, so import those points."
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	var e earlyCold
	if err := e.lookUp(ctx, c, settings); err != nil {
		cmd.PrintErrln("Any time that is cold already stays so.", effect)
	} else if !e.Empty() {
		cmd.PrintErrf("The cluster takes no writes before %s. That time is cold already, and stays so. %s\n", e.end(), effect)
	}
}
