package api

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

func TestALongParquetAnswerOfEnergyHasItsLateWarningsInHeadersAndFile(t *testing.T) {
	const quarter = 15 * time.Minute
	rng := rand.New(rand.NewPCG(1, 1))
	var points []querytest.Point
	for meter := range 1000 {
		totals := make([]float64, 97)
		for i := 1; i < len(totals); i++ {
			totals[i] = totals[i-1] + rng.Float64()
		}
		points = append(points, series(fmt.Sprintf("a%04d", meter), monday, quarter, totals...)...)
	}
	r := newFeederRig(t, 0, "register", append(points, series("z", monday, 2*quarter, 1, 2)...))
	r.Current.Clock.Time = monday.AddDate(0, 0, 2).UnixNano()
	w, from := httptest.NewRecorder(), monday.Unix()
	r.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/energy?prefix=&field=load&by=meter&step=15m&precision=s&format=parquet&from=%d&to=%d", from, from+86400), nil))
	file, warnings := w.Body.Bytes(), w.Result().Header.Values("Wattshed-Warning")
	if len(file) < sendBytes || !bytes.HasSuffix(file, []byte("PAR1")) || len(warnings) < 3 {
		t.Fatalf("it gives %d with %d bytes, and the warnings %q", w.Code, len(file), warnings)
	}
	for _, warning := range warnings {
		if !bytes.Contains(file, []byte(warning)) {
			t.Errorf("the file lacks %q", warning)
		}
	}
}
