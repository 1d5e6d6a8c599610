package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

// csvFlags are the flags that apply only to CSV and Parquet.
type csvFlags struct {
	set                    *pflag.FlagSet
	options                csvimport.Options
	replay                 csvimport.Replay
	zone, decimal, shiftTo string
}

func addCSVFlags(cmd *cobra.Command) *csvFlags {
	f := &csvFlags{set: pflag.NewFlagSet("csv", pflag.ContinueOnError)}
	o := &f.options
	f.set.StringVar(&o.Meter, "meter", "", "CSV: the `id` of every row, if no column has it")
	f.set.StringToStringVar(&o.Columns, "column", nil, "CSV: `role=NAME` pairs that give the column of meter, time, date or a field, by name or by position from 1; or of field and value, if each row names its field")
	f.set.StringSliceVar(&o.Ignore, "ignore", nil, "CSV: `names` or positions of columns to leave out; any other must be imported, or the same in every row")
	f.set.StringVar(&f.zone, "tz", "", "CSV: `zone` of times that have no offset, such as UTC or Europe/Paris")
	f.set.StringVar((*string)(&o.DateOrder), "date-order", "", "CSV: dmy, mdy or ymd, if no date in the file shows which")
	f.set.Var(&o.TimeFormat, "time-format", "CSV: a layout such as %Y%m%d%H, or what the times count: unix, seconds, milliseconds, minutes, excel and so on")
	f.set.StringVar((*string)(&o.Dash), "dash", "", "CSV: period or offset, if no time in the file shows which 04:00-05:00 is")
	f.set.StringVar(&f.decimal, "decimal", "", "CSV: the decimal `mark`, . or , if no number in the file shows which")
	f.set.StringArrayVar(&o.Missing, "missing", nil, "CSV: one more `mark` of a missing value, such as -9999")
	f.set.BoolVar(&o.OneHeader, "one-header", false, "CSV: no other header follows the first, so a line that only could be one is a bad row")
	f.set.BoolVar(&o.ShortRows, "short-rows", false, "CSV: a row with too few cells lacks only empty ones at its end, if the file does not show that")
	f.set.StringVar(&f.shiftTo, "shift-to", "", "CSV: move the first row to this `time` (now, an age such as 10m, or RFC 3339), or RECORDED=TIME as it prints, and send each row when its time comes")
	f.set.Float64Var(&f.replay.Speed, "speed", 1, "CSV: with --shift-to, divide the time between rows by this")
	cmd.Flags().AddFlagSet(f.set)
	cmd.Flags().StringSliceVar(&o.Fields, "fields", cluster.DefaultSettings().Fields, "the fields to look for in CSV; without this flag the cluster is asked, and only --dry-run uses the default")
	return f
}

// given reports whether the command line has a flag for CSV. One from elsewhere says nothing about this input.
func (f *csvFlags) given() (given bool) {
	f.set.VisitAll(func(flag *pflag.Flag) { given = given || onCommandLine(flag) })
	return given
}

// checkSpelling reads the flags that say how any table spells its times and numbers.
func (f *csvFlags) checkSpelling() (err error) {
	switch order := f.options.DateOrder; {
	case order != "" && order != csvimport.DayFirst && order != csvimport.MonthFirst && order != csvimport.YearFirst:
		return fmt.Errorf("--date-order %q is not one of dmy, mdy and ymd", order)
	case !slices.Contains([]csvimport.Spaces{"", csvimport.KeepSpaces, csvimport.DropSpaces}, f.options.IDSpaces):
		return fmt.Errorf("--id-spaces %q is neither keep nor drop", f.options.IDSpaces)
	case f.decimal == "." || f.decimal == ",":
		f.options.Decimal = f.decimal[0]
	case f.decimal != "":
		return fmt.Errorf("--decimal %q is neither a point nor a comma", f.decimal)
	}
	zone, err := time.LoadLocation(f.zone)
	if err != nil {
		return fmt.Errorf("--tz: %w; want a name such as UTC or Europe/Paris", err)
	}
	if f.zone != "" {
		f.options.Zone = zone
	}
	return nil
}

func (f *csvFlags) check() (err error) {
	switch {
	case !slices.Contains([]csvimport.Dash{"", csvimport.PeriodEnd, csvimport.UTCOffset}, f.options.Dash):
		return fmt.Errorf("--dash %q is neither period nor offset", f.options.Dash)
	case f.options.Meter != "" && strings.ContainsFunc(f.options.Meter, func(c rune) bool { return !unicode.IsPrint(c) }):
		return fmt.Errorf("--meter %q holds a character that does not show", f.options.Meter)
	case csvimport.HasQuotes(f.options.Meter):
		return fmt.Errorf("--meter %s begins or ends with a quote; leave that out", f.options.Meter)
	case len(f.options.Fields) == 0:
		return errors.New("--fields is empty")
	case !(f.replay.Speed > 0) || f.replay.Speed != 1 && f.shiftTo == "":
		return errors.New("--speed must be above 0, and needs --shift-to")
	}
	if err := f.checkSpelling(); err != nil {
		return err
	}
	f.options.Relative, f.options.Spare = f.shiftTo != "", new(csvimport.Spare)
	if !f.options.Relative {
		return nil
	}
	if err := f.parseShift(cmp.Or(f.options.Zone, time.UTC)); err != nil {
		return fmt.Errorf("--shift-to: %w", err)
	}
	return nil
}

var errNoFields = errors.New("asking for the cluster's fields, which --fields can give instead")

// learnFields asks the cluster what it calls its fields and its meter tag, unless the flags say so.
func (u *upload) learnFields(ctx context.Context, in *heldInput) error {
	flags := u.cmd.Flags()
	if u.dryRun || u.askedFields || flags.Changed("fields") {
		return nil
	}
	asker := u.api
	if u.csv.options.Stream && u.access.RetryFor == 0 { // What a pipe has brought cannot be read again.
		access := u.access
		access.RetryFor = math.MaxInt64
		patient, err := u.conn.open(access)
		if err != nil {
			return err
		}
		defer patient.Close()
		var release func()
		asker = patient
		ctx, release = in.hold(ctx, client.DefaultRetryFor, func() { u.cmd.PrintErrln("Holding the input until the cluster says what its fields are.") })
		defer release()
	}
	var names api.FieldNames
	if err := asker.Call(ctx, http.MethodGet, "/v1/fields", nil, &names); err != nil {
		return fmt.Errorf("%w: %w", errNoFields, err)
	} else if len(names.Fields) == 0 {
		return errors.New("the answer to /v1/fields names no field; check the URL, or give --fields")
	}
	u.csv.options.Fields, u.askedFields = names.Fields, true
	if flags.Changed("meter-tag") {
		return nil
	}
	u.access.MeterTag = names.MeterTag
	tagged, err := u.conn.open(u.access)
	if err == nil {
		u.api.Close()
		u.api = tagged
	}
	return err
}

// parseShift reads TIME, or RECORDED=TIME.
func (f *csvFlags) parseShift(zone *time.Location) (err error) {
	start := f.shiftTo
	if recorded, rest, both := strings.Cut(start, "="); both {
		start = rest
		if f.replay.First, err = time.Parse(time.RFC3339, recorded); err != nil {
			return fmt.Errorf("%q is not a time such as 2027-01-05T12:00:00Z", recorded)
		}
	}
	if start == "0" {
		start = "now" // here it can only be an age
	}
	f.replay.Start, err = parseWhen(start, time.Now().Truncate(time.Second), zone)
	return err
}

// anchorShift fixes the shift once a file has shown a time, and tells how to ask for it again. That form names a
// recorded time too, so it holds for any part of the files, and after rows have been mended or removed.
func (u *upload) anchorShift(name string, first time.Time) {
	replay := &u.csv.replay
	replay.First = cmp.Or(replay.First, first)
	u.cmd.PrintErrf("%s: shifting as --shift-to %s=%s does\n", name, replay.First.UTC().Format(time.RFC3339Nano), replay.Start.UTC().Format(time.RFC3339Nano))
}

func (u *upload) readRows(ctx context.Context, name string, rows *csvimport.Reader, out sink) (taken int, _ error) {
	if u.onlyColumns {
		return 0, skimRows(rows)
	}
	defer func() { u.summary.Blank, u.summary.Titles = u.summary.Blank+rows.Blank, u.summary.Titles+rows.Titles }()
	for anchored, first := u.csv.shiftTo == "", true; ; first = false {
		if u.collector != nil && u.csv.shiftTo == "" {
			rows.ReadPlain(u.collector.AddPlain)
		}
		p, line, err := rows.Next()
		// The first rows may show that one more column is needed.
		if first && len(rows.Unused()) > 0 {
			u.cmd.PrintErrf("%s: leaving out the columns %q\n", name, rows.Unused())
		}
		if !anchored && !rows.First.IsZero() {
			anchored = true
			u.anchorShift(name, rows.First)
		}
		if bad, ok := errors.AsType[*csvimport.RowError](err); ok {
			u.summary.add(name, invalidLine(line, bad.Err))
			taken = line
			continue
		}
		if err == nil && u.csv.shiftTo != "" {
			p.Time = u.csv.replay.Shift(p.Time)
			if !u.dryRun {
				err = csvimport.Await(ctx, p.Time)
			}
		}
		if err == nil {
			err = out.Add(p, line)
		}
		if errors.Is(err, io.EOF) {
			return taken, nil
		} else if err != nil {
			return taken, err
		}
		taken = line
	}
}
