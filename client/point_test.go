package client

import (
	"math"
	"strconv"
	"testing"
)

func TestAValueIsSpeltAsStrconvWould(t *testing.T) {
	values := []float64{0, -1.5, 1e6, 999999.999, 1e-4, 0.1 + 0.2, 5e-324, 1e300, math.NaN(), math.Inf(1)}
	for i := range 30_000 {
		values = append(values, float64(i)/1000, float64(i*33331)/1000, math.Nextafter(float64(i)/100, 0))
	}
	for _, v := range values {
		if got, want := string(appendValue(nil, v)), strconv.FormatFloat(v, 'g', -1, 64); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}
