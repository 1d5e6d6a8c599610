package jsonreading

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

// streamed gives the meter of each reading, and a ! for each refusal.
func streamed(text io.Reader) (got string, _ error) {
	c := Converter{MeterTag: "m", Unit: time.Second}
	err := c.Stream(text, func(line []byte, cause error) error {
		if cause != nil {
			line = []byte("_,m=!")
		}
		got += string(line[len("_,m=")])
		return nil
	})
	return got, err
}

func TestAFaultInAFileCostsOnlyItsOwnLines(t *testing.T) {
	spell := strings.NewReplacer(
		"A", `{"meter":"a","time":1,"load":1}`, "B", `{"meter":"b","time":1,"load":1}`, "X", `{"meter":"x","time":1,"load":NaN}`, "CUT", `{"meter":"x","ti`,
		"OPEN", `{"meter":"x","time":1`)
	for text, want := range map[string]string{
		"A\nX\nB\n": "a!b", "X\r\nX\r\nA": "!!a", "A\nCUT\nB": "a!b", "A\nOPEN\nB\nA": "a!ba", "A\nCUT": "a!", "junk\n\nA\n]\nB": "!a!b",
		"[A,X,A]\n[B,B]\n": "a!bb", "[\n A,\n X,\n B\n]\nA": "a!ba", "[\n A,\n X\n]\nB": "a!b", "[\nA,\nB": "ab!", "[X,\nA,\nB]": "!ab", "[A,\n X,\n B]": "a!b", "[X,\n A,\n B]": "!ab",
		"[\n {\n  \"load\":NaN,\n  \"parts\":[\n   A\n  ]\n },\n B\n]": "!b",
	} {
		text = strings.ReplaceAll(spell.Replace(strings.ReplaceAll(text, "NaN", "nan")), "nan", "NaN")
		for _, in := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			if got, err := streamed(in); got != want || err != nil {
				t.Errorf("%q gave %s, %v; want %s", text, got, err, want)
			}
		}
	}
}

func FuzzAStreamEnds(f *testing.F) {
	f.Add("[\n{},\n]\n],,\x00[\n,\n{")
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := streamed(strings.NewReader(text)); err != nil || len(got) > 2*len(text) {
			t.Errorf("%d outcomes, and %v", len(got), err)
		}
	})
}
