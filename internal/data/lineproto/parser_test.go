package lineproto

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

var testFields = []string{"voltage", "load", "temperature", "a_name_of_more_than_16_bytes"}

// lenient returns settings that take any measurement and tags.
func lenient(meterTag string, fields ...string) *cluster.Settings {
	every := cluster.Names{cluster.Every}
	return &cluster.Settings{MeterTag: meterTag, Fields: fields, Series: cluster.Series{IgnoreTags: every, Measurements: every}}
}

func newParser(body string, unit time.Duration) *Parser {
	var p Parser
	p.Reset([]byte(body), unit, lenient("meter", testFields...))
	return &p
}

func TestFaults(t *testing.T) {
	const good = "r,meter=a load=1 1\n"
	for _, c := range []struct {
		line    string
		fault   Fault
		culprit string
	}{
		{"r,meter=a,x=" + strings.Repeat("y", MaxLineLen) + " load=1 1", LongLine, ""},
		{",meter=a load=1 1", NoMeasurement, ""},
		{"r,meter= load=1 1", BadTag, ""},
		{"r,meter=a=b load=1 1", BadTag, "a=b"},
		{"r,meter=a,host load=1 1", BadTag, "host"},
		{"r,Meter=a load=1 1", NoMeter, ""},
		{"garbage", NoMeter, ""},
		{"r,meter=a,meter=b load=1 1", TwoMeters, ""},
		{"r,meter=" + strings.Repeat("m", 129) + " load=1 1", LongMeter, strings.Repeat("m", 129)},
		{"r,meter=caf\xe9 load=1 1", MeterNotUTF8, "caf\xe9"},
		{"r,meter=a", NoFields, ""},
		{"r,meter=a load=1,5 1", BadField, "5"},
		{"r,meter=a 1", BadField, "1"},
		{"r,meter=a current=1 1", UnknownField, "current"},
		{"r,meter=a load=1,load=1 1", RepeatedField, "load"},
		{`r,meter=a load="1" 1`, NotANumber, `load="1"`},
		{"r,meter=a load=true 1", NotANumber, "load=true"},
		{"r,meter=a load=0x1p2 1", NotANumber, "load=0x1p2"},
		{"r,meter=a load=. 1", NotANumber, "load=."},
		{"r,meter=a load=-1u 1", NotANumber, "load=-1u"},
		{"r,meter=a load=NaN 1", NotFinite, "load=NaN"},
		{"r,meter=a load=1e999 1", NotFinite, "load=1e999"},
		{"r,meter=a load=9007199254740993i 1", InexactInteger, "load=9007199254740993i"},
		{"r,meter=a load=1", NoTime, ""},
		{"r,meter=a load=1 \r", NoTime, ""},
		{"r,meter=a load=1 1.5", BadTime, "1.5"},
		{"r,meter=a load=1 1 2", BadTime, "1 2"},
		{"r,meter=a load=1 1798761600000000000", TimeOutOfRange, "1798761600000000000"},
		{"r,meter=a load=1 18446744073709551617", TimeOutOfRange, "18446744073709551617"},
	} {
		p := newParser(good+c.line+"\n"+good, time.Second)
		for line, want := range []Fault{0, c.fault, 0} {
			if !p.Next() || p.Line != line+1 || p.Fault != want || want != 0 && string(p.Culprit) != c.culprit {
				t.Errorf("%.50q, line %d: got fault %q with %.50q, want %q", c.line, p.Line, p.Fault, p.Culprit, want)
			}
		}
	}
}

func TestSpellingsOfOnePoint(t *testing.T) {
	want := []point.Value{point.FromFloat(230), point.FromFloat(math.Copysign(0, -1)), point.Missing, point.Missing}
	p := newParser("\ufeff# a byte-order mark and a comment\n\n"+
		"r,meter=é\\ 1\\,\\=\\x voltage=230,load=-0 -5\r\n"+
		" \t\r\n"+
		"  a\\ b,host=x,meter=é\\ 1\\,\\=\\x,z=1  load=-0.0,voltage=230i  -05 \n"+
		"r,meter=é\\ 1\\,\\=\\x voltage=2.3E+2,load=-.0 -5", time.Millisecond)
	for _, line := range []int{3, 5, 6} {
		if !p.Next() || p.Line != line || p.Fault != 0 || string(p.Meter) != `é 1,=\x` || p.Time != -5e6 || !slices.Equal(p.Values, want) {
			t.Errorf("line %d: got line %d, fault %q, meter %q, time %d, values %x", line, p.Line, p.Fault, p.Meter, p.Time, p.Values)
		}
	}
	if p.Next() {
		t.Error("a line follows the last")
	}
}

func TestAnyLineMayHaveAByteOrderMark(t *testing.T) {
	p := newParser("# first\n\ufeffr,meter=a load=1 5\n\ufeff# a comment\n\ufeff", 1)
	if !p.Next() || p.Fault != 0 || string(p.Meter) != "a" || p.Next() {
		t.Errorf("line %d has the fault %q", p.Line, p.Fault)
	}
}

func TestResetForgetsTheLastMeterTag(t *testing.T) {
	const line = `r,meter=a,my\ id=b load=1 1`
	p := newParser(line, 1)
	p.Next()
	p.Reset([]byte(line), 1, lenient("my id", "load"))
	if !p.Next() || p.Fault != 0 || string(p.Meter) != "b" || len(p.Values) != 1 {
		t.Errorf("got fault %q, meter %q, values %x", p.Fault, p.Meter, p.Values)
	}
}

func TestLongDecimalsRoundAsStrconvDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 8))
	for range 300_000 {
		// Odd numbers above 2^53, and their halves and quarters, lie midway between two floats or just beside that.
		digits := strconv.FormatUint(rng.Uint64N(1e19)>>rng.IntN(64), 10)
		dot := rng.IntN(len(digits) + 1)
		midway := new(big.Rat).SetFrac64(1<<53+rng.Int64N(1<<53)|1, 1<<rng.IntN(4)).FloatString(3)
		for _, text := range []string{digits[:dot] + "." + digits[dot:], midway, midway[:len(midway)-1] + "1"} {
			want, _ := strconv.ParseFloat(text, 64)
			if got, ok := plainDecimal([]byte(text)); !ok && len(text) <= safeDigits+1 || ok && got != point.FromFloat(want) {
				t.Fatalf("%s: got %v, want %v", text, got.Float(), want)
			}
		}
	}
}
