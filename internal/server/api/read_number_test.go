package api

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestNumbersArePrintedAsTheLibraryPrintsThem(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	printers := []timePrinter{{precision: rfc3339}, {precision: 1}, {precision: 1e6}}
	for range 300_000 {
		n := int64(rng.Uint64()) >> rng.IntN(64)
		n -= n % point.Pow10[rng.IntN(10)]
		if got := string(appendCount([]byte("x"), n)); got != "x"+strconv.FormatInt(n, 10) {
			t.Fatalf("%d was printed as %s", n, got)
		}
		for i := range printers {
			if got, want := printers[i].append(nil, n), printers[i].precision.appendBareTime(nil, n); string(got) != string(want) {
				t.Fatalf("time %s was printed as %s", want, got)
			}
		}
		decimal := point.FromDecimal(n%point.MantissaLimit, rng.IntN(point.MaxScale+1))
		if got, want := string(appendValue(nil, decimal, "")), strconv.FormatFloat(decimal.Float(), 'f', -1, 64); got != want {
			t.Fatalf("%s was printed as %s", want, got)
		}
		if f := math.Float64frombits(rng.Uint64()); !math.IsNaN(f) {
			text := string(appendValue(nil, point.FromFloat(f), ""))
			if back, err := strconv.ParseFloat(text, 64); err != nil || math.Float64bits(back) != math.Float64bits(f) {
				t.Fatalf("%v was printed as %s", f, text)
			}
		}
	}
}

func TestNegativeZeroIsSpeltAsPrometheusSpellsIt(t *testing.T) {
	if got := string(appendPromSample(nil, 1000, math.Copysign(0, -1))); got != `[1,"-0"]` {
		t.Errorf("got %s", got)
	}
}
