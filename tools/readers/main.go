// Command readers asks a cluster for single meters at a steady rate, beside clients that ask for lists of scattered meters and stream
// whole regions. It checks each answer, and prints the waits of each kind. run.py starts a loaded cluster for it.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	routers  = flag.String("urls", "", "the routers, separated by commas")
	idsFile  = flag.String("ids", "", "a file with an id on each line")
	regions  = flag.String("regions", "", "the prefixes to stream, separated by commas")
	first    = flag.Int64("first", 0, "a Unix time from which every meter has reported, and at which a cold bucket begins")
	last     = flag.Int64("last", 0, "a Unix time at which a cold bucket ends, and with it every query; with 0 they follow the present")
	interval = flag.Duration("interval", 0, "how often a meter reports")
	length   = flag.Duration("length", 30*time.Second, "how long to ask")
	rate     = flag.Int("rate", 100, "queries a second for one meter, of which half reach into cold time")
	lists    = flag.Int("lists", 64, "clients that ask for the sums of 500 scattered meters, one query after another")
	streams  = flag.Int("streams", 16, "clients that stream regions")
	oldest   = flag.Int("oldest", 0, "clients that all ask at the start for a region's oldest 10 s by meter, and wait for the whole answer")
)

const (
	listed = 500
	// Queries end settled before the present, so that every point of their range has been stored.
	settled, hotSpan = 10 * time.Second, 10 * time.Second
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}}

// A tally holds the outcomes of each kind of query.
type tally struct {
	mu       sync.Mutex
	waits    map[string][]time.Duration
	failures map[string][]error
	streamed int64
}

func (t *tally) note(kind string, wait time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waits[kind] = append(t.waits[kind], wait); err != nil {
		t.failures[kind] = append(t.failures[kind], err)
	}
}

func (t *tally) print() {
	for _, kind := range slices.Sorted(maps.Keys(t.waits)) {
		waits, failures := slices.Sorted(slices.Values(t.waits[kind])), t.failures[kind]
		ms := func(share int) int64 { return waits[(len(waits)-1)*share/100].Milliseconds() }
		fmt.Printf("%-14s %6d, failed %4d; ms: p50 %5d, p99 %5d, longest %5d\n", kind, len(waits), len(failures), ms(50), ms(99), ms(100))
		if len(failures) > 0 {
			fmt.Printf("  such as: %.300v\n", failures[len(failures)/2])
		}
	}
	fmt.Printf("streamed %.1f MB/s\n", float64(t.streamed)/1e6/length.Seconds())
}

// end returns the time at which a query for listed meters ends.
func end() time.Time {
	if *last != 0 {
		return time.Unix(*last, 0)
	}
	return time.Now().Add(-settled)
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func get(ctx context.Context, path string, form url.Values, from, to time.Time) (*http.Response, error) {
	form.Set("precision", "s")
	form.Set("from", strconv.FormatInt(from.Unix(), 10))
	form.Set("to", strconv.FormatInt(to.Unix(), 10))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, pick(strings.Split(*routers, ","))+path+"?"+form.Encode(), nil)
	if err != nil {
		return nil, err
	}
	return client.Do(request)
}

// count checks that an answer has each point of its meters once. A meter's first or last may fall either side of the range.
func count(path string, meters []string, from time.Time) error {
	to := end().Truncate(2 * time.Second)
	from = from.Truncate(2 * time.Second)
	response, err := get(context.Background(), path, url.Values{"meter": meters}, from, to)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Rows           []struct{ Count int }
		Complete       bool
		Message, Error string
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || !answer.Complete {
		return errors.Join(err, fmt.Errorf("%s %s%s", response.Status, answer.Message, answer.Error))
	}
	points, least := 0, int(to.Sub(from) / *interval)
	for _, row := range answer.Rows {
		points += max(1, row.Count)
	}
	if points < least*len(meters) || points > (least+1)*len(meters) {
		return fmt.Errorf("WRONG: %d points of %d meters, which have %d or one more each", points, len(meters), least)
	}
	return nil
}

// stream reads a region until the context ends, and returns its longest silence.
func (t *tally) stream(ctx context.Context, sums bool, to time.Time) (silence time.Duration, _ error) {
	path, form, last := "/v1/readings", url.Values{"prefix": {pick(strings.Split(*regions, ","))}}, time.Now()
	if sums {
		path, form["by"], form["step"] = "/v1/aggregate", []string{"meter"}, []string{"10s"}
	}
	response, err := get(ctx, path, form, time.Unix(*first, 0), to.Truncate(10*time.Second))
	if err != nil {
		return time.Since(last), err
	}
	defer response.Body.Close()
	var tail []byte
	for piece := make([]byte, 256<<10); err == nil; {
		var n int
		n, err = response.Body.Read(piece)
		silence, last = max(silence, time.Since(last)), time.Now()
		tail = append(tail[max(0, len(tail)-400):], piece[max(0, n-400):n]...)
		t.mu.Lock()
		t.streamed += int64(n)
		t.mu.Unlock()
	}
	if !errors.Is(err, io.EOF) || !bytes.Contains(tail, []byte(`"complete":true`)) {
		return silence, fmt.Errorf("%s, %w: %s", response.Status, err, tail[max(0, len(tail)-200):])
	}
	return silence, nil
}

func main() {
	flag.Parse()
	text, err := os.ReadFile(*idsFile)
	if err != nil {
		log.Fatal(err)
	}
	ids, begin := strings.Fields(string(text)), time.Unix(*first, 0)
	t := &tally{waits: map[string][]time.Duration{}, failures: map[string][]error{}}
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()
	timed := func(kind, path string, meters []string, from time.Time) {
		began := time.Now()
		err := count(path, meters, from)
		t.note(kind, time.Since(began), err)
	}
	var clients sync.WaitGroup
	for range *lists {
		clients.Go(func() {
			for ctx.Err() == nil {
				meters := map[string]bool{}
				for len(meters) < listed {
					meters[pick(ids)] = true
				}
				timed("lists", "/v1/aggregate", slices.Collect(maps.Keys(meters)), begin)
			}
		})
	}
	for i := range *streams {
		clients.Go(func() {
			for ctx.Err() == nil {
				silence, err := t.stream(ctx, i%2 == 1, time.Now())
				if ctx.Err() != nil {
					err = nil
				} else if err != nil {
					time.Sleep(time.Second)
				}
				t.note("stream's gaps", silence, err)
			}
		})
	}
	for range *oldest {
		clients.Go(func() {
			began := time.Now()
			_, err := t.stream(context.Background(), true, begin.Add(10*time.Second))
			t.note("oldest sums", time.Since(began), err)
		})
	}
	for ticks := time.Tick(2 * time.Second / time.Duration(*rate)); ctx.Err() == nil; <-ticks {
		clients.Go(func() { timed("one, hot", "/v1/readings", []string{pick(ids)}, end().Add(-hotSpan)) })
		clients.Go(func() { timed("one, both tiers", "/v1/readings", []string{pick(ids)}, begin) })
	}
	clients.Wait()
	t.print()
}
