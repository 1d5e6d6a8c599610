package lineproto

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// reference is the same job done with InfluxData's parser.
type reference struct {
	meter  []byte
	time   int64
	values [4]point.Value
}

// read reports whether the decoder's current line is a valid point.
func (r *reference) read(d *lineprotocol.Decoder) bool {
	if _, err := d.Measurement(); err != nil || !r.readMeter(d) || !r.readValues(d) {
		return false
	}
	text, err := d.TimeBytes()
	if err != nil {
		return false
	}
	r.time, err = strconv.ParseInt(string(text), 10, 64)
	return err == nil && r.time != -1<<63
}

func (r *reference) readMeter(d *lineprotocol.Decoder) bool {
	for meters := 0; ; {
		key, value, err := d.NextTag()
		if key == nil || err != nil {
			return err == nil && meters == 1 && len(r.meter) <= point.MaxMeterLen && utf8.Valid(r.meter)
		}
		if string(key) == "meter" {
			r.meter = append(r.meter[:0], value...)
			meters++
		}
	}
}

func (r *reference) readValues(d *lineprotocol.Decoder) bool {
	r.values = [4]point.Value{point.Missing, point.Missing, point.Missing, point.Missing}
	for {
		key, value, err := d.NextField()
		if key == nil || err != nil {
			return err == nil
		}
		field := slices.Index(testFields, string(key))
		f, accuracy := 0.0, big.Exact
		switch value.Kind() {
		case lineprotocol.Float:
			f = value.FloatV()
		case lineprotocol.Int:
			f, accuracy = big.NewInt(value.IntV()).Float64()
		case lineprotocol.Uint:
			f, accuracy = new(big.Int).SetUint64(value.UintV()).Float64()
		default:
			return false
		}
		if field < 0 || accuracy != big.Exact || r.values[field] != point.Missing {
			return false
		}
		r.values[field] = point.FromFloat(f)
	}
}

// compare checks each line of body against the library, and returns how many are valid.
func compare(t *testing.T, body string) (valid int) {
	compareAlike(t, body, time.Nanosecond)
	lines := strings.Split(body, "\n")
	for p := newParser(body, time.Nanosecond); p.Next(); {
		line := lines[p.Line-1]
		var want reference
		d := lineprotocol.NewDecoderWithBytes([]byte(line))
		ok := d.Next() && want.read(d)
		switch {
		case differsOnPurpose(line):
		case ok != (p.Fault == 0):
			t.Fatalf("%q: the library says valid=%v; got fault %q", line, ok, p.Fault)
		case ok && (!bytes.Equal(p.Meter, want.meter) || p.Time != want.time || !slices.Equal(p.Values, want.values[:])):
			t.Fatalf("%q: got %q %d %x, want %+v", line, p.Meter, p.Time, p.Values, want)
		case ok:
			valid++
		}
	}
	return valid
}

// differsOnPurpose reports whether the line has something that is not line protocol but that one of the two
// parsers lets through. This one takes control characters in names, any bytes in the names that it does not
// store, a byte-order mark, and exact integers of 64 bits and a sign. The library takes
// Go's spellings of floats, and a comma after the last tag.
func differsOnPurpose(line string) bool {
	return strings.ContainsFunc(line, func(c rune) bool { return c < ' ' || c == 0x7f || c == '\ufeff' || c == utf8.RuneError }) ||
		goSpellings.MatchString(line)
}

var goSpellings = regexp.MustCompile(`=-?0[xX]|=[-+.\deE]*_|\d{19}i|, `)

func randomNumber(rng *rand.Rand) string {
	digits := func() string { return fmt.Sprintf("%019d", rng.Uint64N(1e19))[:rng.IntN(1+rng.IntN(12))] }
	sign := []string{"", "", "-"}[rng.IntN(3)]
	switch rng.IntN(8) {
	case 0:
		return sign + strconv.FormatUint(rng.Uint64()>>rng.IntN(64)<<rng.IntN(12), 10) + []string{"i", "u"}[rng.IntN(2)]
	case 1:
		return strconv.FormatFloat(rng.NormFloat64()*1e3, "efg"[rng.IntN(3)], -1, 64)
	case 2:
		return sign + digits() + "0"
	}
	return sign + digits() + "." + digits() + "00"[:rng.IntN(3)]
}

func randomLine(rng *rand.Rand) string {
	pick := func(options ...string) string { return options[rng.IntN(len(options))] }
	line := pick("reading", "reading", `a\ b\,c=d`, " r") + pick("", "", ",feeder=f1", `,a\=b=c\ d,meters=x`) + ",meter="
	for range 1 + rng.IntN(1+rng.IntN(50)) {
		line += pick("a", "north/", "007", "-", "+", "é", `\ `, `\,`, `\=`, `\x`, `"`, "#")
	}
	line += pick("", "", ",host=h1") + pick(" ", "  ")
	for _, field := range rng.Perm(len(testFields))[rng.IntN(len(testFields)):] {
		line += testFields[field] + "=" + randomNumber(rng) + ","
	}
	line = line[:len(line)-1] + " " + strconv.FormatInt(int64(rng.Uint64())>>rng.IntN(64), 10) + pick("", " ")
	for rng.IntN(3) == 0 {
		at := rng.IntN(len(line))
		line = line[:at] + pick("", "", " ", ",", "=", `\`, ".", "-", "e", "i", "0", "\xff", "\n") + line[at+rng.IntN(2):]
	}
	return line
}

// lookalike returns a line of the same shape with other digits, or now and then one that only nearly has it.
func lookalike(rng *rand.Rand, line string) string {
	text := []byte(line)
	for i, c := range text {
		if isDigit(c) && rng.IntN(3) == 0 {
			text[i] = "000123456789"[rng.IntN(12)]
		} else if rng.IntN(400) == 0 {
			text[i] = c ^ 1<<rng.IntN(8)
		}
	}
	return string(text)
}

func TestAgreesWithTheLibrary(t *testing.T) {
	const bodies, linesEach = 2000, 50
	rng, valid := rand.New(rand.NewPCG(1, 2)), 0
	for range bodies {
		lines := make([]string, linesEach)
		for i := range lines {
			if lines[i] = randomLine(rng); i > 0 && rng.IntN(2) == 0 {
				lines[i] = lookalike(rng, lines[rng.IntN(i)])
			}
		}
		valid += compare(t, strings.Join(lines, "\n"))
	}
	if share := float64(valid) / (bodies * linesEach); share < 0.3 || share > 0.9 {
		t.Errorf("%.2f of the lines were valid, so one side was hardly compared", share)
	}
}

func FuzzParser(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		line := randomLine(rng)
		f.Add(line + "\n" + lookalike(rng, line))
	}
	f.Fuzz(func(t *testing.T, body string) { compare(t, body[:min(len(body), MaxLineLen)]) })
}

func BenchmarkParse(b *testing.B) {
	const lines = 20000
	for _, shape := range []struct{ name, format string }{
		{"plain", "reading,meter=north/f12/m%05d voltage=%.1f,load=%.3f,temperature=%.1f %d\n"},
		{"trimmed", "reading,meter=north/f12/m%05d voltage=%.4g,load=%.3g,temperature=%.3g %d\n"},
		{"tagged", "reading,feeder=f%[1]d,host=collector-7,meter=m%05[1]d,phase=b load=%.3[3]f,temperature=%.1[4]f,voltage=%.1[2]f %[5]d\n"},
		{"floats", "reading,meter=north/f12/m%05d voltage=%v,load=%v,temperature=%v %d\n"},
	} {
		var body []byte
		for rng, i := rand.New(rand.NewPCG(5, 6)), 0; i < lines; i++ {
			body = fmt.Appendf(body, shape.format, rng.IntN(99999), 230+2*rng.NormFloat64(), 2*rng.ExpFloat64(), 14+6*rng.NormFloat64(), 1798761600e9+rng.Int64N(1e9))
		}
		run := func(name string, parse func()) {
			b.Run(shape.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					parse()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
			})
		}
		var p Parser
		var stage batch.Stage
		settings := lenient("meter", testFields[:3]...)
		run("specialised", func() {
			for p.Reset(body, time.Nanosecond, settings); p.Next(); {
				if p.Fault != 0 {
					b.Fatal(p.Fault)
				}
				stage.Reset()
				p.Alike(&stage)
			}
		})
		var r reference
		run("library", func() {
			for d := lineprotocol.NewDecoderWithBytes(body); d.Next(); {
				if !r.read(d) {
					b.Fatal("the library refuses a line")
				}
			}
		})
	}
}
