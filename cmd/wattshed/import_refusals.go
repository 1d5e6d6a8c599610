package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bulkimport"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// importAdvice is what differs from refusalAdvice in an import.
var importAdvice = map[client.Reason]string{
	client.TooOld:   "older than the cluster retains",
	client.Conflict: "another value or summary is stored, or the time is erased",
}

func (r *importRun) refuseRow(tag int, reason point.Outcome, detail string) {
	line := tag & (1<<lineBits - 1)
	refusal := client.Refusal{Reason: client.Reason(reason.String()), Lines: []int{line}, Detail: fmt.Sprintf("line %d: %s", line, detail)}
	r.summary.add(inputName(r.paths[tag>>lineBits]), client.Result{Refused: []client.Refusal{refusal}})
}

// refuseClash reports a row that the sorting has left out. It may be called on any goroutine.
func (r *importRun) refuseClash(tag int) {
	r.refuseRow(tag, point.Conflict, "an earlier row gives that meter and time another value")
	r.clashing.Lock()
	defer r.clashing.Unlock()
	if r.clashes++; r.clashes <= maxKnownClashes {
		r.clashed[tag] = true
	}
}

// maxKnownClashes bounds the memory for the tags of such rows.
const maxKnownClashes = 1 << 20

func describeRefusal(refusal *strip.Refusal) string {
	spell := func(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }
	if refusal.To-refusal.From == 1 {
		return fmt.Sprintf("meter %q at %s: %s", refusal.Meter, spell(refusal.From), refusal.Cause)
	}
	end := refusal.To
	if end%int64(time.Millisecond) != 0 { // It is not the end of a bucket, but just after a point.
		end--
	}
	return fmt.Sprintf("meter %q from %s to %s: %s", refusal.Meter, spell(refusal.From), spell(end), refusal.Cause)
}

// report adds the cluster's refusals to the summary. The cluster names only meters and times. If the import has ended and its inputs are
// files, those are read again to name the lines.
func (r *importRun) report(result *bulkimport.Result, ended bool) {
	found := map[*strip.Refusal]bool{}
	index := strip.IndexOf(result.Named)
	if ended && len(result.Named) > 0 && r.clashes <= maxKnownClashes && !slices.ContainsFunc(r.paths, cannotReread) {
		// A file that has changed meanwhile may lack some of the rows, which are then named without their lines.
		_ = r.quietly().readAll(func(meter []byte, time int64, _ point.FieldSet, _ []point.Value, tag int) {
			if refusal := index.Find(meter, time); refusal != nil && !r.clashed[tag] {
				found[refusal] = true
				r.refuseRow(tag, refusal.Reason, describeRefusal(refusal))
			}
		})
	}
	for i := range result.Named {
		if refusal := &result.Named[i]; !found[index.Find([]byte(refusal.Meter), refusal.From)] {
			r.summary.addUnnumbered(client.Reason(refusal.Reason.String()), int(refusal.Points), describeRefusal(refusal))
		}
	}
	for reason, points := range result.Unnamed {
		if points > 0 {
			r.summary.addUnnumbered(client.Reason(point.Outcome(reason).String()), int(points), fmt.Sprintf("%d more points", points))
		}
	}
}

func cannotReread(path string) bool {
	info, err := os.Stat(path)
	return path == standardInput || err != nil || !info.Mode().IsRegular()
}

// quietly returns a copy of the run that says nothing of what it reads.
func (r *importRun) quietly() *importRun {
	silent := *r.upload
	silent.summary, _ = newWriteSummary("") // Only a path can make it fail.
	silent.cmd = new(cobra.Command)
	silent.cmd.SetContext(r.cmd.Context())
	silent.cmd.SetErr(io.Discard)
	return &importRun{upload: &silent, paths: r.paths, settings: r.settings, spool: r.spool}
}
