package lineproto

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

// compareAlike holds each point that Alike gives against Next alone, and returns how many there were.
func compareAlike(t *testing.T, body string, unit time.Duration) (alike int) {
	plain, quick, stage := newParser(body, unit), newParser(body, unit), new(batch.Stage)
	records := new(batch.Records)
	for quick.Next() {
		if !plain.Next() || plain.Line != quick.Line || plain.Fault != quick.Fault {
			t.Fatalf("line %d has fault %q, and after Alike line %d has %q", plain.Line, plain.Fault, quick.Line, quick.Fault)
		}
		if stage.Len() > 20 {
			stage.Reset()
		}
		first := stage.Len()
		alike += quick.Alike(stage)
		records.Set(stage.Bytes(first, stage.Len()))
		for i := range records.Len() {
			r := records.At(i)
			if !plain.Next() || plain.Fault != 0 || r.Fields() != plain.Fields || !bytes.Equal(r, batch.AppendRecord(nil, 0, plain.Meter, plain.Time, plain.Values)) {
				t.Fatalf("%q: Alike gives %q %d in %x", strings.Split(body, "\n")[plain.Line-1], r.Meter(), r.Time(), r)
			}
		}
	}
	if plain.Next() {
		t.Fatalf("Alike lost line %d", plain.Line)
	}
	return alike
}

// Each body repeats a few lines with other digits and ids, and now and then a wrong byte.
func TestAlikeAgreesWithNext(t *testing.T) {
	rng, alike, total := rand.New(rand.NewPCG(3, 4)), 0, 0
	pick := func(options ...string) string { return options[rng.IntN(len(options))] }
	for range 1500 {
		head := pick("r", " reading", "r,host=h1", "r,host="+strings.Repeat("h", 48+rng.IntN(4))) + ",meter="
		foot := pick(" ", "  ", ",host=h1 ", ",host="+strings.Repeat("h", 56+rng.IntN(4))+" ")
		var tails []string
		for range 1 + rng.IntN(3) {
			var fields []string
			for _, field := range rng.Perm(len(testFields))[rng.IntN(len(testFields)):] {
				number := pick("", "", "-") + "#########"[:rng.IntN(1+rng.IntN(10))] + pick("#", ".#", "#.", ".###", "#i", "#e1")
				fields = append(fields, testFields[field]+"="+number)
			}
			tails = append(tails, strings.Join(fields, ",")+" "+strings.Repeat("#", 20-rng.IntN(1+rng.IntN(20)))+pick("\n", "\n", "\r\n"))
		}
		var body []byte
		for range 100 {
			start := len(body)
			body = fmt.Append(body, head, strings.Repeat(pick("m#/", "m#/", "é#", "(#)"), 23)[:1+rng.IntN(1+rng.IntN(69))], foot, pick(tails...))
			for i := start; i < len(body); i++ {
				if body[i] == '#' {
					body[i] = "0000123456789"[rng.IntN(13)]
				}
			}
			if rng.IntN(8) == 0 {
				body[start+rng.IntN(len(body)-start)] = pick("/", ":", "7", "-", ".", ",", " ", "=", "\\", "\n", "\x00", "\xc3", "#")[0]
			}
		}
		alike, total = alike+compareAlike(t, string(body), []time.Duration{1, time.Millisecond, AnyUnit}[rng.IntN(3)]), total+100
	}
	if alike < total/10 {
		t.Errorf("only %d of %d lines were alike", alike, total)
	}
}
