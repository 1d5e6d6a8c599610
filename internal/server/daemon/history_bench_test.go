package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// BenchmarkAYearOfHistory reads that of one meter among 20, which report each quarter of an hour. One has had each reading corrected, and
// the others one in a hundred.
func BenchmarkAYearOfHistory(b *testing.B) {
	const meters, readings, step = 20, 365 * 96, 15 * time.Minute
	c := localtest.Start(b, local.Config{})
	admin, start := localtest.Client(b, c), time.Now().Add(-readings*step-time.Hour).Truncate(time.Hour)
	random, corrected := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for _, replace := range []bool{false, true} {
		var lines []byte
		for n := range meters * readings {
			if meter := n / readings; !replace || meter == 7 || random.IntN(100) == 0 {
				load := random.ExpFloat64()
				if replace {
					load, corrected[meter] = -1-load, corrected[meter]+1
				}
				lines = fmt.Appendf(lines, "r,meter=m%02d load=%.3f %d\n", meter, load, start.Add(time.Duration(n%readings)*step).Unix())
			}
		}
		edit, err := admin.Begin(b.Context(), client.Importing{Replace: replace, Reason: "a wrong ratio of the transformer"})
		must(b, err)
		_, err = admin.ImportLines(b.Context(), client.Piece{Edit: edit, Number: 1}, lines, client.Seconds, true)
		must(b, err)
	}
	for _, meter := range []int{3, 7} {
		b.Run(fmt.Sprint(corrected[meter], " corrections"), func(b *testing.B) {
			target := fmt.Sprintf("%s/v1/history?meter=m%02d&limit=50000&from=%s&to=%s",
				c.RouterURLs()[0], meter, start.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
			for b.Loop() {
				response, err := http.Get(target)
				must(b, err)
				body, err := io.ReadAll(response.Body)
				if must(b, errors.Join(err, response.Body.Close())); bytes.Count(body, []byte(`"old":{"load"`)) != corrected[meter] {
					b.Fatalf("%.300s", body)
				}
			}
		})
	}
}
