package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bulkimport"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

// importRetryFor outlasts the restart of a store or of the cold store.
const importRetryFor = 2 * time.Minute

// A row's tag has its line below lineBits, and the number of its input above those.
const lineBits = 40

// importRun is one run of `wattshed import`.
type importRun struct {
	*upload
	replace, yes  bool
	assumeRepeats bool
	reason        string
	paths         []string
	settings      cluster.Settings
	measurement   string // that of the rows, if the settings name none yet
	spool         *bulkimport.Spool
	restoration   restoration

	// clashes counts the rows that the sorting has left out, and clashed has the tags of the first.
	clashing sync.Mutex
	clashes  int
	clashed  map[int]bool
}

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import [--replace [--yes]] FILE...",
		Short: "Load history from CSV, line protocol or Parquet, or correct it",
		Long: "Import loads points of any age that the cluster retains. The files and their rows may be in any order.\n" +
			"It sorts them all in a temporary file under TMPDIR first, and sends nothing if one cannot be read.\n" +
			"It exits 1 unless every point is stored. Running it again is harmless, and finishes one that was stopped.",
		GroupID: groupData,
		Args:    positional(0, math.MaxInt, "files"),
		Example: "  wattshed import 2025-*.csv.gz --tz Europe/Berlin\n" +
			"  wattshed import export/day=*/*.parquet\n" +
			"  wattshed import --replace corrections.csv",
	}
	r, flags := &importRun{upload: newUpload(cmd), clashed: map[int]bool{}}, cmd.Flags()
	flags.BoolVar(&r.replace, "replace", false, "let the files' values take the place of stored or erased ones")
	flags.StringVar(&r.reason, "reason", "", "`text` that says why, for the record of edits and the history of each corrected reading")
	flags.BoolVar(&r.yes, "yes", false, "with --replace, do not ask first, nor before restoring erased readings")
	flags.BoolVar(&r.restoration.declined, "keep-erased", false, "with --replace, leave out the rows whose time a delete has erased")
	flags.BoolVar(&r.assumeRepeats, "assume-repeats", false, "take rows for repeats where a bucket has their summary, but went cold before cluster format 4 and has no timestamps")
	flags.IntVar(&r.batches.BatchLines, "batch", bulkimport.DefaultBatchPoints, "about how many points a request has at most")
	flags.IntVar(&r.batches.Parallel, "parallel", bulkimport.DefaultParallel, "requests in flight")
	flags.Var((*duration)(&r.access.RetryFor), "retry-for", "stop when a request has failed for this long (default 2m)")
	for _, name := range []string{"gzip", "zstd"} { // They are there so that every flag of `write` is taken.
		flags.Bool(name, false, "has no effect, since the requests are always compressed")
		cobra.CheckErr(flags.MarkHidden(name))
	}
	r.runWith(r.run)
	return cmd
}

func (r *importRun) run(paths []string) (err error) {
	ctx := r.cmd.Context()
	switch r.paths, r.summary.advice = paths, importAdvice; {
	case r.dryRun:
		return r.sendAll(paths)
	case r.replace && !r.yes && slices.Contains(paths, standardInput):
		return usageError{errors.New("--replace needs --yes to read standard input")}
	}
	if err := r.learnSettings(ctx); err != nil {
		return err
	} else if err := r.chooseFields(); err != nil {
		return err
	}
	r.spool, err = bulkimport.NewSpool(&r.settings, r.refuseClash)
	if err != nil {
		return err
	}
	defer r.spool.Close()
	if r.replace {
		if err := r.restoration.lookUp(ctx, r.api); err != nil {
			return err
		}
	}
	r.csv.options.Spare.Deferred = true
	if err := r.sortAll(ctx); err != nil {
		return fmt.Errorf("%w; nothing was imported", err)
	}
	if r.replace && r.spool.Rows > 0 {
		warning := fmt.Sprintf("The values of %s will take the place of those that the cluster has for their meters and times.", english.Plural(int(r.spool.Rows), "row", ""))
		r.cmd.SetIn(bufio.NewReader(r.cmd.InOrStdin())) // The first question must not use up the second's answer.
		if err := confirm(r.cmd, warning, r.yes); err != nil {
			return err
		}
		r.restoration.ask(r.cmd, r.yes)
	}
	return r.sendSpool(ctx)
}

// learnSettings asks for confirmed ones, since a router that is cut off shows its own copy.
func (r *importRun) learnSettings(ctx context.Context) error {
	err := r.api.Call(ctx, http.MethodGet, "/v1/settings?confirmed=true", nil, &r.settings)
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status == http.StatusBadRequest {
		r.settings, err = clusterSettings(ctx, r.api) // That router has yet to be upgraded.
	}
	return err
}

// chooseFields has the readers look for the cluster's fields, or for those of --fields, in the cluster's order.
func (r *importRun) chooseFields() error {
	if err := r.settings.Validate(); err != nil {
		return fmt.Errorf("the answer to /v1/settings is not a cluster's; check the URL: %w", err)
	}
	chosen := &r.csv.options.Fields
	if r.askedFields = true; !r.cmd.Flags().Changed("fields") {
		*chosen = r.settings.Fields
	}
	if i := slices.IndexFunc(*chosen, func(name string) bool { return !slices.Contains(r.settings.Fields, name) }); i >= 0 {
		return fmt.Errorf("the cluster has no field %q; `wattshed settings --add-fields` adds it", (*chosen)[i])
	}
	*chosen = slices.DeleteFunc(slices.Clone(r.settings.Fields), func(name string) bool { return !slices.Contains(*chosen, name) })
	return nil
}

// sortAll reads the inputs into the spool, and finishes that.
func (r *importRun) sortAll(ctx context.Context) error {
	var early earlyCold
	if r.settings.ColdURL != "" && !r.settings.KeepRaw {
		if err := early.lookUp(ctx, r.api, &r.settings); err != nil {
			r.cmd.PrintErrf("Cannot tell where cold time ends, before which only summaries are kept: %v\n", err)
		}
	}
	if err := r.readAll(early.counting(r.restoration.counting(r.spool.Add))); err != nil {
		return err
	}
	if err := cmp.Or(r.restoration.failure, r.csv.options.Spare.Err()); err != nil {
		return err
	}
	early.tellOfRows(r.cmd)
	defer tellProgress(r.cmd, func() string { return fmt.Sprintf("Sorting %s rows.", humanize.Comma(r.spool.Rows)) })()
	return r.spool.Finish(ctx)
}

// readAll gives the rows of all the inputs to take, each with its tag.
func (r *importRun) readAll(take importer.Row) error {
	unit := r.batches.Precision.Unit()
	if r.format == "json" {
		// Its readings come as lines that are stamped in nanoseconds, and have the cluster's tag.
		unit, r.access.MeterTag = time.Nanosecond, r.settings.MeterTag
	}
	rows := &rowSink{lines: importer.Lines{Settings: r.settings, Unit: unit}, chosen: r.csv.options.Fields, take: take, failure: r.spool.Err}
	r.collector = rows
	defer tellProgress(r.cmd, func() string { return fmt.Sprintf("So far %s rows read.", humanize.Comma(rows.counted.Load())) })()
	for i, path := range r.paths {
		rows.input, rows.invalid = i<<lineBits, func(line int, cause error) { r.summary.add(inputName(path), invalidLine(line, cause)) }
		if err := r.send(path); err != nil {
			return fmt.Errorf("%s: %w", inputName(path), err)
		}
	}
	if r.settings.Unclaimed() && !rows.lines.Settings.Unclaimed() {
		r.measurement = rows.lines.Settings.Measurements[0]
	}
	return nil
}

// tellProgress prints a line from time to time, until the function that it returns is called.
func tellProgress(cmd *cobra.Command, line func() string) (stop func()) {
	return repeatedly(func() { cmd.PrintErrln(line()) })
}

func (r *importRun) sendSpool(ctx context.Context) error {
	if !r.cmd.Flags().Changed("retry-for") {
		r.access.RetryFor = importRetryFor
	}
	patient, err := r.conn.open(r.access)
	if err != nil {
		return err
	}
	defer patient.Close()
	sender := bulkimport.Sender{
		API: patient, Settings: &r.settings, Replace: r.replace, Parallel: r.batches.Parallel, BatchPoints: min(r.batches.BatchLines, importer.MaxPoints/2),
		RestoreUpTo: r.restoration.consent, Measurement: r.measurement, Reason: r.reason, AssumeRepeats: r.assumeRepeats,
	}
	stop := tellProgress(r.cmd, func() string {
		sent, committed := sender.Progress()
		return fmt.Sprintf("So far %s points of %s rows sent, and %s committed.", humanize.Comma(sent), humanize.Comma(r.spool.Rows), humanize.Comma(committed))
	})
	result, err := sender.Send(ctx, r.spool)
	stop()
	r.summary.Edit, r.summary.Stored = result.Edit, int(result.Accepted)
	if r.report(result, err == nil); r.restoration.consent > 0 {
		r.summary.Restoring = r.restoration.rows
	}
	if ctx.Err() != nil && err != nil {
		err = errInterrupted
	}
	if err != nil {
		return fmt.Errorf("%w; what was stored stays, and the same command finishes the import", err)
	}
	return nil
}
