package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// ExportProgress says how far an export is. It is made of parts, each of which is one day of some meters.
type ExportProgress struct {
	Whole     bool  `json:"whole"`
	Parts     int   `json:"parts"`
	PartsDone int   `json:"parts_done"`
	Files     int   `json:"files"`
	Rows      int64 `json:"rows"`
	Bytes     int64 `json:"bytes"`
	// Trouble is the last failure, if nothing has been written since.
	Trouble  string   `json:"trouble"`
	Warnings []string `json:"warnings"`
}

// ExportOptions may be left zero.
type ExportOptions struct {
	// Patience is how long the export may fail without progress before it is given up. The default is a minute.
	Patience time.Duration
	// Precision is the unit of the files' times: Nanoseconds, which is the default, or Microseconds, which Spark needs.
	Precision Precision
	// Progress, if set, is called every few seconds.
	Progress func(ExportProgress)
}

// checkExport refuses every field that an export would not obey. Its rows are always ByMeter.
func (q Query) checkExport() error {
	sent := Query{Prefix: q.Prefix, From: q.From, To: q.To, Step: q.Step, Period: q.Period, Zone: q.Zone, Fields: q.Fields, ByMeter: q.ByMeter}
	if q.Values().Encode() != sent.Values().Encode() || q.Step != 0 && q.Period != "" {
		return errors.New("an export chooses meters by Prefix alone, takes neither By nor Hold, and has either a Step or a Period")
	}
	return nil
}

// ExportTo has the stores write the query's rows as Parquet files under a bucket's URL, and returns once they are all there.
// The rows are readings or, with a Step or a Period, each meter's aggregates. The query must choose its meters by Prefix alone.
// It needs an admin's token. After a failure, the same call resumes the export.
func (c *Client) ExportTo(ctx context.Context, url string, q Query, options ExportOptions) (progress ExportProgress, _ error) {
	const pause = 100 * time.Millisecond
	if err := q.checkExport(); err != nil {
		return progress, err
	}
	if options.Patience == 0 {
		options.Patience = time.Minute
	}
	body := map[string]any{
		"url": url, "from": q.From.UTC(), "to": q.To.UTC(), "prefix": q.Prefix,
		"step": q.Values().Get("step"), "tz": q.Zone, "fields": append([]string{}, q.Fields...),
	}
	if options.Precision != "" && options.Precision != Nanoseconds {
		body["precision"] = options.Precision
	}
	for sound := time.Now(); ; time.Sleep(pause) {
		var next ExportProgress
		err := c.Call(ctx, http.MethodPost, "/v1/export", body, &next)
		switch refusal, answered := errors.AsType[*Error](err); {
		case err == nil:
			progress = next
		case hasStatus(err, http.StatusPreconditionFailed):
			progress.Trouble = err.Error()
		case ctx.Err() != nil || answered && refusal.Status < http.StatusInternalServerError || !answered && progress.Parts == 0:
			return progress, err
		default:
			progress.Trouble = err.Error()
		}
		switch {
		case progress.Whole:
			return progress, nil
		case progress.Trouble == "":
			sound = time.Now()
		case time.Since(sound) > options.Patience:
			return progress, fmt.Errorf("the export is not whole: %s", progress.Trouble)
		}
		if options.Progress != nil {
			options.Progress(progress)
		}
	}
}
