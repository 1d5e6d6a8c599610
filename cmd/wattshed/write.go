package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/command/lines"
	"github.com/veltra-grid/wattshed/internal/command/parquettable"
)

const (
	standardInput = "-"
	// stopGrace is how long the lines that were taken before a signal may take to be stored.
	stopGrace = 5 * time.Second
	// textChunkBytes is how much input is read at once.
	textChunkBytes = 256 << 10
)

var errInterrupted = errors.New("stopped by a signal")

// upload is one run of `wattshed write`, or the reading of the inputs of `wattshed import`.
type upload struct {
	cmd     *cobra.Command
	conn    *connection
	api     *client.Client
	access  client.Config
	batches client.WriterConfig
	format  string
	// encoding is the name of the input's, and decoder turns that into UTF-8.
	encoding string
	decoder  transform.Transformer
	// converts is set if the present input is not UTF-8, so that bytes which its encoding lacks become U+FFFD.
	converts    bool
	dryRun      bool
	refusedFile string
	csv         *csvFlags
	summary     *writeSummary
	// askedFields is set once the cluster has named its fields.
	askedFields bool
	// collector, if set, takes the points in place of the cluster.
	collector *rowSink
	// onlyColumns is set while tables are read just to check their columns.
	onlyColumns bool
}

// sink takes the points of one file, each with its line number.
type sink interface {
	Add(p client.Point, line int) error
	AddLine(text []byte, line int) error
	Close() error
}

func newWriteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "write [FILE...]",
		Short: "Send line protocol, CSV or Parquet from files or a pipe",
		Long: "Write sends the files, or else standard input, plain or gzipped, and says what was refused and why.\n" +
			"While the cluster is away it holds the points, and stops reading when it has no room.\n" +
			"It exits 1 unless every point is stored. Sending a file again is harmless.",
		GroupID: groupData,
		Args:    positional(0, math.MaxInt, "files"),
		Example: "  echo \"reading,meter=a voltage=230.1 $(date +%s)\" | wattshed write --precision s\n" +
			"  wattshed write readings.csv --tz Europe/Berlin\n" +
			"  wattshed write home.txt --meter home --column load=Global_active_power --tz Europe/Paris --shift-to now",
	}
	u, flags := newUpload(cmd), cmd.Flags()
	flags.IntVar(&u.batches.BatchLines, "batch", client.DefaultBatchLines, "lines in a request")
	flags.IntVar(&u.batches.Parallel, "parallel", 1, "requests in flight; with more than one, either of two conflicting lines may win")
	addCompressionFlags(flags, &u.access)
	flags.Var((*duration)(&u.access.RetryFor), "retry-for", "stop when a batch has failed for this long (default: never while input lasts, and 30s after its end)")
	u.runWith(u.sendAll)
	return cmd
}

// newUpload adds the flags that `write` and `import` share.
func newUpload(cmd *cobra.Command) *upload {
	u, flags := &upload{cmd: cmd}, cmd.Flags()
	flags.StringVar(&u.format, "format", "", "lines, json, csv or parquet (default parquet if it is that, csv for *.csv and *.tsv or with any flag for CSV, else lines)")
	flags.StringVar((*string)(&u.batches.Precision), "precision", "ns", "`unit` of the timestamps in line protocol, or in JSON, whose default is ms: ns, us, ms or s")
	flags.StringVar(&u.encoding, "encoding", "utf-8", "`name` of the input's encoding, such as windows-1252 or utf-16le")
	flags.StringVar(&u.access.MeterTag, "meter-tag", client.DefaultMeterTag, "the cluster's --meter-tag, for CSV with --fields or --dry-run")
	flags.BoolVar(&u.dryRun, "dry-run", false, "print the line protocol instead of sending it")
	flags.StringVar(&u.refusedFile, "refused", "", "list every refused line's number and reason in this `file`")
	u.csv = addCSVFlags(cmd)
	u.conn = addConnectionFlags(cmd)
	return u
}

// runWith has the command give its inputs to send, and then sum up.
func (u *upload) runWith(send func(paths []string) error) {
	cmd := u.cmd
	show := addJSONFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, paths []string) (err error) {
		if err := u.check(); err != nil {
			return usageError{err}
		}
		u.api, err = u.conn.open(u.access)
		if err != nil {
			return err
		}
		defer func() { u.api.Close() }()
		u.summary, err = newWriteSummary(u.refusedFile)
		if err != nil {
			return err
		}
		stopTelling := u.summary.tellRefusals(cmd.ErrOrStderr())
		if len(paths) == 0 {
			paths = []string{standardInput}
		}
		err = send(paths)
		stopTelling()
		err = errors.Join(withAnswers(cmd, err), u.summary.finish())
		if u.csv.options.Spare.Err() != nil && u.summary.Stored == 0 && u.refusedFile != "" {
			err = errors.Join(err, os.Remove(u.refusedFile)) // The next run needs that name.
		}
		if u.dryRun {
			u.summary.describeRefusals(cmd.ErrOrStderr())
		} else if err == nil || u.summary.Stored+u.summary.refused() > 0 {
			err = errors.Join(err, show(u.summary, u.summary.describe))
		}
		return cmp.Or(err, u.summary.err())
	}
}

func (u *upload) check() error {
	precisions := []client.Precision{client.Nanoseconds, client.Microseconds, client.Milliseconds, client.Seconds}
	switch {
	case !slices.Contains([]string{"", "lines", "json", "csv", "parquet"}, u.format):
		return fmt.Errorf("--format %q is not one of lines, json, csv and parquet", u.format)
	case (u.format == "lines" || u.format == "json") && u.csv.given():
		return fmt.Errorf("--format %s does not go with the flags for CSV", u.format)
	case !slices.Contains(precisions, u.batches.Precision):
		return fmt.Errorf("--precision %q is not one of %s", u.batches.Precision, precisions)
	case u.batches.BatchLines < 1 || u.batches.Parallel < 1:
		return errors.New("--batch and --parallel must be at least 1")
	}
	if u.cmd.Flags().Changed("retry-for") {
		// To the client, zero stands for the default.
		u.access.RetryFor = cmp.Or(u.access.RetryFor, -1)
	}
	return cmp.Or(u.chooseDecoder(), u.csv.check())
}

func (u *upload) chooseDecoder() error {
	encoding, err := htmlindex.Get(u.encoding)
	if err != nil {
		return fmt.Errorf("--encoding %q is not a name such as utf-8, windows-1252, iso-8859-15 or utf-16le", u.encoding)
	}
	// The decoder of UTF-8 would hide bad bytes, which are to be refused.
	u.decoder = transform.Nop
	if encoding != unicode.UTF8 {
		u.decoder = encoding.NewDecoder()
	}
	return nil
}

func (u *upload) sendAll(paths []string) error {
	if err := u.checkColumns(paths); err != nil {
		return err
	}
	for i, path := range paths {
		err := u.send(path)
		if rest := paths[i+1:]; err != nil && len(rest) > 0 {
			err = fmt.Errorf("%w; these inputs were not read: %s", err, strings.Join(rest, ", "))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", inputName(path), err)
		}
	}
	return nil
}

func inputName(path string) string {
	if path == standardInput {
		return "standard input"
	}
	return path
}

func (u *upload) send(path string) error {
	in, size := u.cmd.InOrStdin(), int64(-1)
	if path != standardInput {
		file, err := os.Open(path)
		if err != nil {
			return errors.Unwrap(err)
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			size = info.Size()
		}
		in = file
	}
	u.csv.options.Stream, u.csv.options.Spare.Input = isStream(in), inputName(path)
	file, _ := in.(*os.File)
	if u.csv.options.Stream {
		file = nil
	}
	// An import sends nothing before the end, so it finds damage in time.
	if file != nil && u.collector == nil && !u.onlyColumns {
		if err := checkGzip(u.cmd.Context(), file); err != nil {
			return err
		}
	}
	if term.IsTerminal(int(os.Stderr.Fd())) && !u.dryRun && !u.onlyColumns {
		bar := progressbar.DefaultBytes(size, inputName(path))
		defer bar.Exit() //nolint:errcheck // The bar is only decoration.
		in = io.TeeReader(in, bar)
	}
	return u.sendText(path, in, file)
}

// sendText stops reading at a signal, or when the writer has stopped. What it has read by then is still sent or reported.
// The file is the input, if that is a regular one.
func (u *upload) sendText(path string, in io.Reader, file *os.File) error {
	name := inputName(path)
	reading, stopReading := context.WithCancelCause(context.Background())
	defer stopReading(nil)
	sending, stopSending := context.WithCancelCause(context.Background())
	defer stopSending(nil)
	defer context.AfterFunc(u.cmd.Context(), func() {
		stopReading(errInterrupted)
		time.AfterFunc(stopGrace, func() { stopSending(errInterrupted) })
	})()

	config := u.batches
	read, err := u.readerOf(reading, path, &stoppableReader{ctx: reading, in: in}, file, &config)
	switch {
	case err != nil:
		return err
	case u.onlyColumns:
		_, err := read(nil)
		return err
	case u.collector != nil:
		_, err := read(u.collector)
		return cmp.Or(err, u.collector.Close())
	}
	config.OnResult = func(result client.Result) { u.summary.add(name, result) }
	config.OnBacklog = func(backlog client.Backlog) { describeBacklog(u.cmd.ErrOrStderr(), backlog) }
	var out sink = &printer{bufio.NewWriter(u.cmd.OutOrStdout()), u.access.MeterTag, config.OnResult}
	if !u.dryRun {
		writer := u.api.NewWriter(sending, config)
		go func() {
			<-writer.Stopped()
			stopReading(errors.New("the writer has stopped"))
		}()
		out = writer
	}
	taken, err := read(out)
	if errors.Is(err, lines.ErrDamaged) {
		err = fmt.Errorf("%w, so lines up to %d may have been sent with wrong values", err, taken)
	}
	stopped := err != nil && reading.Err() != nil
	if closeErr := out.Close(); stopped || err != nil && closeErr != nil {
		return fmt.Errorf("nothing after line %d was sent: %w", taken, cmp.Or(closeErr, err))
	} else if closeErr != nil {
		return closeErr
	}
	return err
}

// A reader gives the points of an input to a sink, and returns the last line that it dealt with.
type reader func(out sink) (taken int, _ error)

// readerOf returns the reader for an input's format. It sets the precision of the lines that will be sent.
func (u *upload) readerOf(ctx context.Context, path string, in io.Reader, file *os.File, config *client.WriterConfig) (reader, error) {
	held := &heldInput{in: in}
	raw, err := u.unpack(held)
	if err != nil {
		return nil, err
	}
	if gzipped := u.csv.options.Checked; gzipped {
		file = nil
	}
	start, _ := raw.Peek(len(parquettable.Signature)) // An error comes again with the next read.
	name, isParquet := inputName(path), u.format == "parquet" || string(start) == parquettable.Signature
	if !isParquet && u.format == "json" {
		config.Precision = client.Nanoseconds
		return func(out sink) (int, error) { return u.readJSON(name, u.decode(raw), out) }, u.learnFields(ctx, held)
	}
	if !isParquet && (u.format == "lines" || u.format == "" && !u.csv.given() && !isNamedCSV(path)) {
		return func(out sink) (int, error) { return u.readLines(name, u.decode(raw), out) }, nil
	}
	config.Precision = client.Nanoseconds
	if isParquet {
		return func(out sink) (int, error) { return u.readParquet(ctx, name, raw, file, out) }, u.learnFields(ctx, held)
	}
	return func(out sink) (int, error) {
		rows, err := csvimport.NewReader(u.decode(raw), u.csv.options)
		if err != nil {
			return 0, err
		}
		return u.readRows(ctx, name, rows, out)
	}, u.learnFields(ctx, held)
}

func (u *upload) readLines(name string, text io.Reader, out sink) (int, error) {
	if u.onlyColumns {
		return 0, nil
	}
	for in := lines.NewReader(text); ; {
		line, err := in.Next()
		switch {
		case errors.Is(err, io.EOF):
			return in.Number, nil
		case errors.Is(err, lines.ErrTooLong):
			u.summary.add(name, invalidLine(in.Number, err))
			continue
		case err != nil:
			return in.Number, err
		case u.converts && bytes.Contains(line, []byte("\ufffd")) && !bytes.HasPrefix(line, []byte("#")):
			u.summary.add(name, invalidLine(in.Number, errNotInEncoding))
			continue
		case in.Number == 1 && !bytes.ContainsAny(line, "=#") && bytes.ContainsAny(line, ",;\t|"):
			u.cmd.PrintErrf("%s: this looks like CSV, which needs --format csv unless it is named *.csv\n", name)
		}
		if err := out.AddLine(line, in.Number); err != nil {
			return in.Number - 1, err
		}
	}
}

func invalidLine(line int, cause error) client.Result {
	return client.Result{Refused: []client.Refusal{{Reason: client.Invalid, Lines: []int{line}, Detail: fmt.Sprintf("line %d: %v", line, cause)}}}
}

// printer is the sink of a dry run.
type printer struct {
	*bufio.Writer
	meterTag string
	report   func(client.Result)
}

func (p *printer) Add(point client.Point, line int) error {
	text, err := point.AppendLine(p.AvailableBuffer(), p.meterTag)
	if err != nil {
		p.report(invalidLine(line, err))
		return nil
	}
	_, err = p.Write(text)
	return err
}

func (p *printer) AddLine(text []byte, _ int) error {
	_, err := fmt.Fprintf(p, "%s\n", text)
	return err
}

func (p *printer) Close() error { return p.Flush() }
