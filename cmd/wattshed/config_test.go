package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestEveryFlagObeysTheFileAndTheEnvironmentOrIsRefusedByName(t *testing.T) {
	values := map[string]string{"bool": "true", "duration": "3s", "stringToString": "a=b"}
	onlyNoted := map[string]bool{
		"write fields": true, "write meter": true, "import fields": true, "import meter": true,
		"labels import column": true, "exchanges import column": true, "export precision": true,
	}
	var visit func(path []string, cmd *cobra.Command)
	visit = func(path []string, cmd *cobra.Command) {
		cmd.LocalNonPersistentFlags().VisitAll(func(f *pflag.Flag) {
			value, variable := "1", "WATTSHED_"+strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
			if special := values[f.Value.Type()]; special != "" {
				value = special
			}
			for source, apply := range map[string]func(*cobra.Command) error{
				"file": func(c *cobra.Command) error { return applyFile(c, tempFile(t, f.Name+": "+value)) },
				"environment": func(c *cobra.Command) error {
					t.Setenv(variable, value)
					defer t.Setenv(variable, "")
					return applyEnvironment(c)
				},
			} {
				fresh, _, _ := newRootCommand().Find(path)
				said := new(strings.Builder)
				fresh.SetErr(said)
				err := apply(fresh)
				switch taken := fresh.Flags().Changed(f.Name); {
				case onlyNoted[nameOf(cmd)+" "+f.Name]:
					if taken || err != nil || !strings.Contains(said.String(), "--"+f.Name+" only from the command line") {
						t.Errorf("%s does not just note --%s from the %s (%v): %s", cmd.CommandPath(), f.Name, source, err, said)
					}
				case !taken && (err == nil || !strings.Contains(err.Error(), f.Name)):
					t.Errorf("%s ignores --%s from the %s (%v)", cmd.CommandPath(), f.Name, source, err)
				}
			}
		})
		for _, child := range cmd.Commands() {
			visit(append(path, child.Name()), child)
		}
	}
	visit(nil, newRootCommand())
}

func TestNoSettingChoosesWhatACommandSelectsReplacesOrSkips(t *testing.T) {
	for command, keys := range map[string]string{
		"labels import": "replace column", "import": "replace yes dry-run fields meter", "write": "dry-run fields meter shift-to short-rows",
		"export": "prefix step field from to", "query energy": "hold prefix meter from", "backup": "to keep", "restore": "from as-of",
		"move": "to request-id", "revoke": "tokens-since", "token create": "scope",
	} {
		for key := range strings.FieldsSeq(keys) {
			cmd, _, _ := newRootCommand().Find(strings.Fields(command))
			said := new(strings.Builder)
			cmd.SetErr(said)
			if err := applyFile(cmd, tempFile(t, key+": 1")); cmd.Flags().Changed(key) || !strings.Contains(fmt.Sprint(err, said), "only from the command line") {
				t.Errorf("%s with the key %s: %v %s", command, key, err, said)
			}
		}
	}
}

func TestAFileOfSpellingsStopsNoCommand(t *testing.T) {
	file := tempFile(t, "tz: Asia/Tokyo\ndecimal: ','\ndate-order: dmy\nencoding: utf-8\ntime-format: unix\ndash: period\nmissing: -9999\n"+
		"precision: s\ncolumn: {load: P}\nmeter-tag: id\nformat: csv\njson: true\ntoken: t\nretry-for: 5s\n")
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = slices.Concat(commands[1:], commands[0].Commands()) {
		commands[0].SetErr(io.Discard)
		if err := applyFile(commands[0], file); err != nil {
			t.Errorf("%s: %v", commands[0].CommandPath(), err)
		}
	}
}

func TestDeleteErasesTheDaysThatQueryShowsUnderOneSettingsFile(t *testing.T) {
	t.Parallel()
	zone, _ := time.LoadLocation("Asia/Tokyo")
	year, month, day := time.Now().In(zone).AddDate(0, 0, -1).Date()
	midnight := time.Date(year, month, day, 0, 0, 0, 0, zone)
	at := " --url " + localtest.Start(t, local.Config{Stores: 1}).RouterURLs()[0] + " --config " + tempFile(t, "tz: Asia/Tokyo")
	expect(t, "write --precision s"+at, fmt.Sprintf("r,meter=a load=111 %d\nr,meter=a load=222 %d\n", midnight.Unix()-1, midnight.Unix()), 0)
	expect(t, "delete --meter a --yes --from "+midnight.Format(time.DateOnly)+at, "", 0)
	if left := expect(t, "query --meter a --from 3d --format csv"+at, "", 0, ",111"); strings.Contains(left, ",222") {
		t.Errorf("the delete left %s", left)
	}
}

func TestSettingsForCSVApplyToCSVAlone(t *testing.T) {
	t.Setenv("WATTSHED_CONFIG", tempFile(t, "tz: Asia/Kolkata\nmissing: -9999\ncolumn: {load: P}"))
	if got := expect(t, "write --dry-run --format csv", "meter,time,P,voltage\na,1970-01-01 05:30:01,2,-9999", 0); got != "_,meter=a load=2 1000000000\n" {
		t.Errorf("got %q", got)
	}
	expect(t, "write --dry-run", "m,meter=a load=1 5", 0, "m,meter=a load=1 5")
	expect(t, "write --config "+tempFile(t, "gzip: true\n---\ntz: UTC"), "", exitFailure, `"tz"`)
	// The command line's choice of meters replaces the file's, so only the format is wrong.
	expect(t, "query --meter a --format ods --config "+tempFile(t, "prefix: b"), "", exitUsage, "is not one of")
}

func TestADayBeginsWithItsFirstMomentEvenIfItHasNoMidnight(t *testing.T) {
	zone, _ := time.LoadLocation("America/Santiago")
	if got, err := parseWhen("2026-09-06", time.Now(), zone); err != nil || got.UTC().Format(time.RFC3339) != "2026-09-06T04:00:00Z" {
		t.Errorf("got %v, %v", got, err)
	}
}
