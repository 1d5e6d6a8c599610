package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	interval = 15 * time.Second
	// A feeder and a transformer have so many meters, and a request so many lines.
	feederMeters, transformerMeters, requestLines = 500, 50, 5000
)

// fleet is meters that each report at a second of their own, with values that depend only on the meter and the time.
type fleet struct {
	meters    int
	scattered bool
}

func (fleet) id(meter int) string {
	return fmt.Sprintf("r%d/f%04d/m%07d", meter/feederMeters%4, meter/feederMeters, meter)
}

func (f fleet) transformer(meter int) int {
	if f.scattered {
		return rand.New(rand.NewPCG(uint64(meter), 0)).IntN(f.meters / transformerMeters)
	}
	return meter / transformerMeters
}

// reading returns a meter's report in the interval that begins at a time. A few meters draw far more than the rest.
func (fleet) reading(meter int, start int64) (at int64, voltage, load, temperature float64) {
	var own, now rand.PCG
	own.Seed(uint64(meter), 1)
	now.Seed(uint64(meter), uint64(start))
	fixed, noise := rand.New(&own), rand.New(&now)
	at = start + fixed.Int64N(int64(interval/time.Second))
	load = math.Exp(fixed.NormFloat64()) * (1 + math.Sin(float64(at)/900+float64(meter))/2 + noise.Float64()/4)
	voltage = 230 + 3*fixed.NormFloat64() + noise.NormFloat64()/2
	return at, math.Round(voltage*10) / 10, math.Round(load*1000) / 1000, math.Round(200+10*noise.Float64()) / 10
}

func post(ctx context.Context, url, kind string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", kind)
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %.300s", response.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}

func (f fleet) importLabels(ctx context.Context, s server) error {
	table := []byte("meter,feeder,transformer\n")
	for meter := range f.meters {
		transformer := f.transformer(meter)
		table = fmt.Appendf(table, "%s,F%d,T%d\n", f.id(meter), transformer*transformerMeters/feederMeters, transformer)
	}
	_, err := post(ctx, s.url+"/v1/labels", "text/csv", table)
	return err
}

// send writes the reports of each interval once that has passed. It repeats a write for up to a minute.
func (f fleet) send(ctx context.Context, servers []server, from, to time.Time) error {
	const connections, attempts = 8, 60
	for start := from.Truncate(interval); from.Add(time.Second).Before(to) && start.Add(interval).Before(to); start = start.Add(interval) {
		time.Sleep(time.Until(start.Add(interval)))
		var writes errgroup.Group
		writes.SetLimit(connections)
		for first := 0; first < f.meters; first += requestLines {
			writes.Go(func() (err error) {
				var lines []byte
				for meter := first; meter < min(first+requestLines, f.meters); meter++ {
					at, voltage, load, temperature := f.reading(meter, start.Unix())
					lines = fmt.Appendf(lines, "r,meter=%s voltage=%v,load=%v,temperature=%v %d\n", f.id(meter), voltage, load, temperature, at)
				}
				for i, failures := 0, 0; i < len(servers) && failures < attempts; {
					if _, err = post(ctx, servers[i].url+"/write?precision=s", "text/plain", lines); err == nil {
						i++
					} else {
						failures++
						time.Sleep(time.Second)
					}
				}
				return err
			})
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	return nil
}
