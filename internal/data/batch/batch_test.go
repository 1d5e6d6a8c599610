package batch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func randomValue(rng *rand.Rand) point.Value {
	switch rng.IntN(5) {
	case 0:
		return point.FromFloat(rng.NormFloat64() * math.Pow(10, float64(rng.IntN(600)-300)))
	case 1:
		edge := []int64{0, 1 << 12, point.MantissaLimit - 2, 2 - point.MantissaLimit}[rng.IntN(4)]
		return point.FromDecimal(edge+rng.Int64N(3)-1, rng.IntN(point.MaxScale+1))
	default:
		return point.FromDecimal(int64(rng.Uint64())>>(18+rng.IntN(46)), rng.IntN(point.MaxScale+1))
	}
}

func randomPoints(rng *rand.Rand, fields, n int) *Points {
	p := &Points{Fields: fields}
	var meter []rune
	var time int64
	for range n {
		meter = meter[:rng.IntN(len(meter)+1)]
		for length := 1 + rng.IntN(point.MaxMeterLen); len(string(meter)) < length; {
			meter = append(meter, []rune("aaaaaab\x00éè")[rng.IntN(10)])
		}
		for len(string(meter)) > point.MaxMeterLen {
			meter = meter[:len(meter)-1]
		}
		time += int64(rng.Uint64()) >> rng.IntN(64) * []int64{0, 1, millisecond}[rng.IntN(3)]
		values := slices.Repeat([]point.Value{point.Missing}, fields)
		for range fields {
			values[rng.IntN(fields)] = randomValue(rng)
		}
		p.Add(rng.Uint32()>>rng.IntN(40), []byte(string(meter)), time, values)
	}
	return p
}

func equal(a, b *Points) bool {
	return slices.Equal(a.Partitions, b.Partitions) && slices.Equal(a.Times, b.Times) &&
		slices.Equal(a.Values, b.Values) && slices.Equal(a.IDs, b.IDs) && slices.Equal(a.IDEnds, b.IDEnds)
}

func TestJoinedSegmentsDecodeToTheirPoints(t *testing.T) {
	var got Points
	var e Encoder
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		want := randomPoints(rng, 1+rng.IntN(point.MaxFields), rng.IntN(200))
		var data []byte
		for i, time := range want.Times {
			e.Add(want.Partitions[i], want.Meter(i), time, want.ValuesOf(i))
			if rng.IntN(20) == 0 || i == want.Len()-1 {
				data = append(data, e.Bytes()...)
				e.Reset()
			}
		}
		if err := got.Decode(data, want.Fields); err != nil || !equal(&got, want) {
			t.Fatalf("seed %d: the points differ; error %v", seed, err)
		}
	}
}

func TestMorePointsThanOneSegmentHolds(t *testing.T) {
	want, got := fleet(maxSegmentPoints+2, true), &Points{}
	if err := got.Decode(want.Encode(nil), 3); err != nil || !equal(got, want) {
		t.Fatalf("the points differ; error %v", err)
	}
}

// serials returns points whose ids are a prefix and then a few of the given letters, each of which is used.
func serials(rng *rand.Rand, prefix, letters string, n int) *Points {
	p, used := &Points{Fields: 1}, 0
	for range n {
		meter := []byte(prefix)
		for range 1 + rng.IntN(24) {
			meter, used = append(meter, letters[used%len(letters)]), used+1
		}
		p.Add(1, meter, 1, []point.Value{point.FromDecimal(1, 0)})
	}
	return p
}

func TestIDsOfFewLettersTakeHalfTheBytes(t *testing.T) {
	const letters = "0123456789abcdef-"
	var got Points
	for seed := range uint64(600) {
		rng := rand.New(rand.NewPCG(seed, 3))
		prefix, kinds := []string{"", "north/é/"}[rng.IntN(2)], 1+rng.IntN(len(letters))
		want := serials(rng, prefix, letters[:kinds], 1+rng.IntN(maxSegmentPoints))
		data := want.Encode(nil)
		if err := got.Decode(data, 1); err != nil || !equal(&got, want) {
			t.Fatalf("seed %d: the points differ; error %v", seed, err)
		}
		text := len(want.IDs) - want.Len()*len(prefix)
		if packed := len(data) < text*3/4; want.Len() > 100 && packed != (kinds <= alphabetLen) {
			t.Fatalf("seed %d: %d bytes of %d letters took %d", seed, text, kinds, len(data))
		}
		if err := got.Decode(data[:rng.IntN(len(data)-1)+1], 1); err == nil {
			t.Fatalf("seed %d: a part of a segment was accepted", seed)
		}
	}
}

func TestDecodeRefuses(t *testing.T) {
	one := point.FromDecimal(1, 0)
	encode := func(v point.Value, meters ...string) []byte {
		var e Encoder
		for _, meter := range meters {
			e.Add(1, []byte(meter), 1, []point.Value{v})
		}
		return e.Bytes()
	}
	good := encode(one, "a", "b")
	cases := map[string][]byte{
		"unknown version":       append([]byte{version + 1}, good[1:]...),
		"version 1":             append([]byte{1}, good[1:]...),
		"other fields":          append([]byte{version, 2}, good[2:]...),
		"empty id":              encode(one, ""),
		"long id":               encode(one, strings.Repeat("a", point.MaxMeterLen+1)),
		"id that is not UTF-8":  encode(one, "\xff"),
		"character across ids":  encode(one, "a\xc3", "\xa9b"),
		"no value":              encode(point.Missing, "a"),
		"infinity":              encode(point.Value(math.Float64bits(math.Inf(1))), "a"),
		"NaN":                   encode(0x7ff0000000000001, "a"),
		"decimal as a float":    encode(point.Value(math.Float64bits(1.5)), "a"),
		"trailing zero":         encode(point.FromReduced(10, 1), "a"),
		"wide, a trailing zero": encode(point.FromReduced(1e12, 1), "a"),
		"scale too large":       encode(point.FromReduced(1, 12), "a"),
	}
	for n := 1; n < len(good); n++ {
		cases[fmt.Sprint("cut at ", n)] = good[:n]
	}
	for name, data := range cases {
		var p Points
		if err := p.Decode(data, 1); err == nil || p.Len() != 0 {
			t.Errorf("%s: got %d points and error %v", name, p.Len(), err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(randomPoints(rand.New(rand.NewPCG(seed, 2)), 3, 5).Encode(nil))
	}
	f.Add(fleet(20, true).Encode(nil))
	f.Add(fleet(40, false).Encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p, again Points
		if p.Decode(data, 3) != nil {
			return
		}
		for i := range p.Len() {
			if meter := p.Meter(i); len(meter) == 0 || len(meter) > point.MaxMeterLen || !utf8.Valid(meter) {
				t.Fatalf("accepted the id %q", meter)
			}
		}
		for _, v := range p.Values {
			if v != point.Missing && !canonical(v) {
				t.Fatalf("accepted the value %x", v)
			}
		}
		if err := again.Decode(p.Encode(nil), 3); err != nil || !equal(&p, &again) {
			t.Fatalf("the points do not survive encoding again; error %v", err)
		}
	})
}

// fleet returns n points such as one group gets from one collector, or from meters all over the key space.
func fleet(n int, scattered bool) *Points {
	rng, p := rand.New(rand.NewPCG(1, 1)), &Points{Fields: 3}
	for range n {
		partition, meter := uint32(700), fmt.Sprintf("north/f12/m%05d", rng.IntN(20000))
		if scattered {
			partition, meter = 1+rng.Uint32N(2000), fmt.Sprintf("%016x", rng.Uint64())
		}
		p.Add(partition, []byte(meter), 1798761600e9+rng.Int64N(1000)*millisecond, []point.Value{
			point.FromDecimal(2250+rng.Int64N(100), 1), point.FromDecimal(rng.Int64N(4000), 3), point.FromDecimal(rng.Int64N(350), 1),
		})
	}
	return p
}

func BenchmarkCodec(b *testing.B) {
	for _, ids := range []string{"regional", "scattered"} {
		p := fleet(20000, ids == "scattered")
		data := p.Encode(nil)
		report := func(b *testing.B) {
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*p.Len()), "ns/point")
			b.ReportMetric(float64(len(data))/float64(p.Len()), "B/point")
		}
		b.Run("encode/"+ids, func(b *testing.B) {
			for b.Loop() {
				data = p.Encode(data[:0])
			}
			report(b)
		})
		b.Run("redecode/"+ids, func(b *testing.B) {
			var into Points
			for b.Loop() {
				var err error
				into.Reset(3)
				for rest := data; len(rest) > 0; {
					if rest, err = into.AddSegment(rest); err != nil {
						b.Fatal(err)
					}
				}
			}
			report(b)
		})
		b.Run("decode/"+ids, func(b *testing.B) {
			var into Points
			for b.Loop() {
				if err := into.Decode(data, 3); err != nil {
					b.Fatal(err)
				}
			}
			report(b)
		})
	}
}
