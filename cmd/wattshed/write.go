package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-grid/wattshed/client"
)

const (
	standardInput = "-"
	maxLineBytes  = 1 << 20
)

// upload is one run of `wattshed write`.
type upload struct {
	cmd     *cobra.Command
	api     *client.Client
	access  client.Config
	batches client.WriterConfig
	format  string
	dryRun  bool
	csv     *csvFlags
	summary *writeSummary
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
		Short: "Send line protocol or CSV from files or a pipe",
		Long: "Write sends the files, or else standard input, and says what was refused and why.\n" +
			"It exits 1 unless every point is stored. Sending a file again is harmless.",
		GroupID: groupData,
		Args:    positional(0, math.MaxInt, "files"),
		Example: "  echo \"reading,meter=a voltage=230.1 $(date +%s)\" | wattshed write --precision s\n" +
			"  wattshed write readings.csv --tz Europe/Berlin\n" +
			"  wattshed write home.txt --meter home --column load=Global_active_power --tz Europe/Paris --shift-to now",
	}
	u, flags := &upload{cmd: cmd}, cmd.Flags()
	flags.StringVar(&u.format, "format", "", "lines or csv (default csv for *.csv and *.tsv or with any flag for CSV, else lines)")
	flags.StringVar((*string)(&u.batches.Precision), "precision", "ns", "`unit` of the timestamps in line protocol: ns, us, ms or s")
	flags.IntVar(&u.batches.BatchLines, "batch", client.DefaultBatchLines, "lines in a request")
	flags.IntVar(&u.batches.Parallel, "parallel", 1, "requests in flight; with more than one, either of two conflicting lines may win")
	flags.BoolVar(&u.access.Gzip, "gzip", false, "compress the requests")
	flags.DurationVar(&u.access.RetryFor, "retry-for", client.DefaultRetryFor, "how long to keep trying a batch")
	flags.StringVar(&u.access.MeterTag, "meter-tag", client.DefaultMeterTag, "the cluster's --meter-tag")
	flags.BoolVar(&u.dryRun, "dry-run", false, "print the line protocol instead of sending it")
	refusedFile := flags.String("refused", "", "list every refused line's number and reason in this `file`")
	u.csv = addCSVFlags(cmd)
	conn, show := addConnectionFlags(cmd), addJSONFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, paths []string) (err error) {
		if err := u.check(); err != nil {
			return usageError{err}
		}
		if u.api, err = conn.open(u.access); err != nil {
			return err
		}
		defer u.api.Close()
		if u.summary, err = newWriteSummary(*refusedFile); err != nil {
			return err
		}
		err = errors.Join(u.sendAll(paths), u.summary.finish())
		if u.dryRun {
			u.summary.describeRefusals(cmd.ErrOrStderr())
		} else if err == nil || u.summary.Stored+u.summary.refused() > 0 {
			err = errors.Join(err, show(u.summary, u.summary.describe))
		}
		return cmp.Or(err, u.summary.err())
	}
	return cmd
}

func (u *upload) check() error {
	precisions := []client.Precision{client.Nanoseconds, client.Microseconds, client.Milliseconds, client.Seconds}
	switch {
	case !slices.Contains([]string{"", "lines", "csv"}, u.format):
		return fmt.Errorf("--format %q is neither lines nor csv", u.format)
	case u.format == "lines" && u.csv.given():
		return errors.New("--format lines does not go with the flags for CSV")
	case !slices.Contains(precisions, u.batches.Precision):
		return fmt.Errorf("--precision %q is not one of %s", u.batches.Precision, precisions)
	case u.batches.BatchLines < 1 || u.batches.Parallel < 1:
		return errors.New("--batch and --parallel must be at least 1")
	}
	// To the client, zero stands for the default.
	u.access.RetryFor = cmp.Or(u.access.RetryFor, -1)
	return u.csv.check()
}

func (u *upload) sendAll(paths []string) error {
	if len(paths) == 0 {
		paths = []string{standardInput}
	}
	for _, path := range paths {
		if err := u.send(path); err != nil {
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
	if term.IsTerminal(int(os.Stderr.Fd())) && !u.dryRun {
		bar := progressbar.DefaultBytes(size, inputName(path))
		defer bar.Exit() //nolint:errcheck // The bar is only decoration.
		in = io.TeeReader(in, bar)
	}
	text := transform.NewReader(in, unicode.BOMOverride(transform.Nop))

	config, read := u.batches, u.readLines
	config.OnResult = func(result client.Result) { u.summary.add(inputName(path), result) }
	if ending := strings.ToLower(filepath.Ext(path)); u.format == "csv" || u.format == "" && (u.csv.given() || ending == ".csv" || ending == ".tsv") {
		config.Precision, read = client.Nanoseconds, u.readCSV
	}
	var out sink = &printer{bufio.NewWriter(u.cmd.OutOrStdout()), u.access.MeterTag}
	if !u.dryRun {
		out = u.api.NewWriter(u.cmd.Context(), config)
	}
	err := read(u.cmd.Context(), inputName(path), text, out)
	return cmp.Or(out.Close(), err)
}

func (u *upload) readLines(_ context.Context, _ string, text io.Reader, out sink) error {
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	number := 1
	for ; lines.Scan(); number++ {
		if err := out.AddLine(lines.Bytes(), number); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", number, err)
	}
	return nil
}

// printer is the sink of a dry run.
type printer struct {
	*bufio.Writer
	meterTag string
}

func (p *printer) Add(point client.Point, line int) error {
	text, err := point.AppendLine(p.AvailableBuffer(), p.meterTag)
	if err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	_, err = p.Write(text)
	return err
}

func (p *printer) AddLine(text []byte, _ int) error {
	_, err := fmt.Fprintf(p, "%s\n", text)
	return err
}

func (p *printer) Close() error { return p.Flush() }
