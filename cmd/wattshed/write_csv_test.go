package main

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAPipeThatEndsWithinARowDoesNotGiveHalfAValue(t *testing.T) {
	const text = "Export\nmeter,time,voltage\na,1801483200,230.5\nb,1801483200,23"
	out, in, err := os.Pipe()
	localtest.Must(t, err)
	defer out.Close()
	_, err = in.WriteString(text)
	localtest.Must(t, errors.Join(err, in.Close()))
	root, said := newRootCommand(), new(strings.Builder)
	root.SetArgs([]string{"write", "--dry-run", "--format=csv"})
	root.SetIn(out)
	root.SetOut(said)
	root.SetErr(said)
	status := execute(t.Context(), root)
	if err := localtest.Contains(said.String(), "voltage=230.5", "line 4: the input ends", "1 skipped"); err != nil || status != exitFailure || strings.Contains(said.String(), "meter=b") {
		t.Errorf("write ended with status %d and %q", status, said)
	}
	expect(t, "write --dry-run --format=csv "+tempFile(t, text), "", 0, "meter=b voltage=23 ")
}

func TestThePrintedShiftGivesEveryRowTheSameTimeAgain(t *testing.T) {
	const write, head = "write --dry-run --format=csv --speed=3 ", "meter,time,load\n"
	const first, second, third = "a,2026-03-02T08:00:00Z,1\n", "b,2026-03-02T08:00:10Z,2\n", "c,2026-03-02T08:02:00Z,3\n"
	for _, broken := range []string{"a,2026-03-02T08:00:00Z,1 kW\n", "a,8 o'clock,1\n"} {
		said := expect(t, write+"--shift-to=10m "+tempFile(t, head+broken+second)+" "+tempFile(t, head+third), "", exitFailure)
		shifts, last := regexp.MustCompile(`--shift-to \S+`).FindAllString(said, 2), regexp.MustCompile(`meter=c .*\n`).FindString(said)
		if len(shifts) < 2 || last == "" {
			t.Fatal(said)
		}
		expect(t, write+shifts[0], head+first+second+third, 0, last)
		expect(t, write+shifts[1], head+third, 0, last)
	}
}

func TestAMeterFromTheEnvironmentNamesNoRows(t *testing.T) {
	t.Setenv("WATTSHED_METER", "home")
	expect(t, "write --dry-run --format=csv", "time,load\n1801483200,1\n", exitFailure, "--meter only from the command line")
	expect(t, "write --dry-run --format=csv --meter shed", "time,load\n1801483200,1\n", 0, "meter=shed ")
}

func TestBytesThatTheEncodingLacksMergeNoIds(t *testing.T) {
	expect(t, "write --dry-run --encoding=shift_jis", "m,meter=a\xfd load=1 5\nm,meter=b load=1 5\n", exitFailure, "line 1: it has bytes", "meter=b")
	expect(t, "write --dry-run", "\xff\xfem\x00\x00\xd8 \x00\n\x00", exitFailure, "line 1: it has bytes")
	expect(t, "write --dry-run", "m,meter=\ufffd load=1 5\n", 0, "meter=\ufffd")
}

func TestAShiftToAnAgeOfZeroIsToNow(t *testing.T) {
	expect(t, "write --dry-run --shift-to=0", "meter,time,load\na,1801483200,1\n", 0, "meter=a ")
}
