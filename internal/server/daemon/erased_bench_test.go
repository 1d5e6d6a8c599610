package daemon

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

var erasedMeters = flag.Int("erased", 5_000_000, "how many meters BenchmarkAFleetIsErased erases")

// erasedFleet has 40 million serial numbers. One in 400 has a cold reading, and a tenth of those report live.
type erasedFleet struct {
	*testing.B
	api    *client.Client
	cold   time.Time
	erased map[int]bool // among those with readings
}

const fleetSerials, serialsForEachStored = 40_000_000, 400

func serial(n int) string { return fmt.Sprintf("SN%011d", n) }

// BenchmarkAFleetIsErased erases meters all over a fleet, 50,000 to a delete, and times other work before and after.
func BenchmarkAFleetIsErased(b *testing.B) {
	const metersInADelete = 50_000
	c := localtest.Start(b, local.Config{})
	f := &erasedFleet{b, localtest.Client(b, c), time.Now().Add(-30 * 24 * time.Hour).Truncate(time.Hour), map[int]bool{}}
	var lines []byte
	for n := 0; n < fleetSerials; n += serialsForEachStored {
		lines = fmt.Appendf(lines, "r,meter=%s load=1 %d\n", serial(n), f.cold.Unix())
	}
	f.importLines(client.Importing{}, lines)
	f.timeOtherWork("before")
	began, order := time.Now(), rand.New(rand.NewPCG(1, 1)).Perm(fleetSerials)[:*erasedMeters]
	for some := range slices.Chunk(order, metersInADelete) {
		d := client.Deletion{RequestID: fmt.Sprint(some[0]), To: f.cold.Add(time.Hour)}
		for _, n := range some {
			if d.Meters = append(d.Meters, serial(n)); n%serialsForEachStored == 0 {
				f.erased[n] = true
			}
		}
		localtest.Eventually(b, func() error { // The record is full while control catches up.
			_, err := f.api.Delete(b.Context(), d)
			return err
		})
	}
	b.ReportMetric(time.Since(began).Seconds(), "erase-s")
	f.timeOtherWork("after")
	began = time.Now()
	edits, err := f.api.Edits(b.Context())
	must(b, errors.Join(err, f.api.FillMeters(b.Context(), edits)))
	listed := 0
	for _, e := range edits {
		listed += len(e.Meters)
	}
	if b.ReportMetric(time.Since(began).Seconds(), "list-s"); listed != len(order) {
		b.Fatalf("%d meters are listed", listed)
	}
}

func (f *erasedFleet) importLines(how client.Importing, lines []byte) {
	edit, err := f.api.Begin(f.Context(), how)
	must(f, err)
	_, err = f.api.ImportLines(f.Context(), client.Piece{Edit: edit, Number: 1}, lines, client.Seconds, true)
	must(f, err)
}

func (f *erasedFleet) timeOtherWork(when string) {
	span := fmt.Sprintf("&precision=s&from=%d&to=%d", f.cold.Unix(), f.cold.Unix()+3600)
	f.median(when+"-write", func() {
		var lines []byte
		for n := 0; n < fleetSerials; n += 10 * serialsForEachStored {
			lines = fmt.Appendf(lines, "r,meter=%s load=1 %d\n", serial(n), time.Now().UnixNano())
		}
		result, err := f.api.WriteLines(f.Context(), lines, client.Nanoseconds)
		must(f, err)
		if len(result.Refused) > 0 {
			f.Fatal(result.Refused[0])
		}
	})
	f.median(when+"-meter", func() { f.get("/v1/readings?meter=" + serial(0) + span) })
	f.median(when+"-sum", func() {
		must(f, localtest.Contains(f.get("/v1/aggregate?prefix=&step=1h"+span), fmt.Sprintf(`"count":%d,`, fleetSerials/serialsForEachStored-len(f.erased))))
	})
	f.median(when+"-cold-replace", func() {
		f.importLines(client.Importing{Replace: true}, fmt.Appendf(nil, "r,meter=other load=%d %d\n", rand.IntN(1000), f.cold.Unix()-86400))
	})
}

func (f *erasedFleet) get(target string) string {
	body, err := f.api.Get(f.Context(), target)
	must(f, err)
	text, err := io.ReadAll(body)
	must(f, errors.Join(err, body.Close()))
	return string(text)
}

func (f *erasedFleet) median(name string, work func()) {
	took := make([]time.Duration, 11)
	for i := range took {
		began := time.Now()
		work()
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	f.ReportMetric(took[len(took)/2].Seconds()*1000, name+"-ms")
}
