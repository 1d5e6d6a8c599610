// Goodput is the fleet of run.py. Each collector has its own meters, and repeats a whole batch until some attempt is acknowledged.
// Once a second it prints the points that have fallen due, those that are acknowledged, and those of them that later ones overtook.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	collectors, metersEach = 1000, 2000
	// An attempt with no answer is left open after impatience, and the batch goes to the next router too.
	impatience = 2 * time.Second
	// polite requests at once keep the stores full, and none is refused.
	polite = 256
	// A line is as long as any other, so that its changing digits have fixed places.
	lineFormat        = "reading,meter=%s voltage=23%03.1f,load=%05.3f,temperature=2%03.1f %013d\n"
	loadAt, stampAt   = len("reading,meter=b00000000 voltage=230.0,load=0.0"), lineBytes - len("0000000000000\n")
	lineBytes         = len("reading,meter=b00000000 voltage=230.0,load=0.000,temperature=20.0 0000000000000\n")
	sampledCollectors = 25
)

var (
	urls   = flag.String("urls", "", "the routers, with commas between them; with none, print a sample of the ids")
	start  = flag.Int64("start", 0, "when to begin, in Unix seconds")
	rates  = flag.String("rates", "", "the points that fall due in each second, with commas between them; 0 is as many as are stored with no refusal")
	depth  = flag.Int("depth", 1, "batches that a collector has open at once; with several, a meter's points overtake each other")
	web    = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 10 * collectors}}
	bodies = sync.Pool{New: func() any { return new([metersEach * lineBytes]byte) }}

	due, acknowledged, overtaken atomic.Int64
)

// A collector's batches differ only in their stamp and their loads.
type collector struct {
	lines  []byte
	router atomic.Int64
	newest atomic.Int64 // about the highest stamp that is acknowledged
	stamps chan int64   // of the batches that are due, in milliseconds
}

func meterID(number int) string { return fmt.Sprintf("b%08x", uint32(number)*2654435761) }

func newCollector(number int) *collector {
	c := &collector{stamps: make(chan int64, 1024)}
	c.router.Store(int64(number))
	for i := range metersEach {
		c.lines = fmt.Appendf(c.lines, lineFormat, meterID(number*metersEach+i), 9*rand.Float64(), 9*rand.Float64(), 9*rand.Float64(), 0)
	}
	return c
}

// post reports whether a router has stored all of a batch.
func (c *collector) post(url string, stamp int64) bool {
	body, digits := bodies.Get().(*[metersEach * lineBytes]byte), strconv.AppendInt(nil, stamp, 10)
	copy(body[:], c.lines)
	for at := 0; at < len(body); at += lineBytes {
		body[at+loadAt] = '0' + byte((uint64(stamp)+uint64(at))*2654435761>>16%10)
		copy(body[at+stampAt:], digits)
	}
	answer, err := web.Post(url+"/api/v2/write?precision=ms", "text/plain", bytes.NewReader(body[:]))
	if err != nil {
		return false
	}
	text, _ := io.ReadAll(answer.Body) // The status says enough.
	answer.Body.Close()
	if bodies.Put(body); answer.StatusCode/100 == 4 {
		log.Fatalf("a batch is refused for good: %.300s", text)
	}
	return answer.StatusCode == http.StatusNoContent
}

func (c *collector) deliver(routers []string, stamp int64) {
	stored := make(chan struct{})
	succeed := sync.OnceFunc(func() { close(stored) })
	for ; ; c.router.Add(1) {
		url, again := routers[c.router.Load()%int64(len(routers))], time.NewTimer(impatience)
		go func() {
			if c.post(url, stamp) {
				succeed()
			} else {
				again.Reset(impatience/8 + rand.N(impatience/4))
			}
		}()
		select {
		case <-stored:
			if acknowledged.Add(metersEach); stamp < c.newest.Load() {
				overtaken.Add(metersEach)
			} else {
				c.newest.Store(stamp)
			}
			return
		case <-again.C:
		}
	}
}

// offer lets the collectors' batches fall due in turn.
func offer(fleet []*collector, routers []string, began time.Time, rates []string) {
	turn, open := 0, make(chan struct{}, polite)
	next := func() *collector {
		turn++
		due.Add(metersEach)
		return fleet[turn%collectors]
	}
	for second, text := range rates {
		rate, err := strconv.Atoi(text)
		if err != nil {
			log.Fatal(err)
		}
		from, batches := began.Add(time.Duration(second)*time.Second), rate/metersEach
		for i := range batches {
			at := from.Add(time.Second * time.Duration(i) / time.Duration(batches))
			time.Sleep(time.Until(at))
			next().stamps <- at.UnixMilli()
		}
		for rate == 0 && time.Since(from) < time.Second {
			open <- struct{}{}
			go func(c *collector) {
				c.deliver(routers, time.Now().UnixMilli())
				<-open
			}(next())
		}
	}
}

func main() {
	if flag.Parse(); *urls == "" {
		for number := range sampledCollectors * metersEach {
			fmt.Println(meterID(number))
		}
		return
	}
	routers, began, seconds := strings.Split(*urls, ","), time.Unix(*start, 0), strings.Split(*rates, ",")
	fleet := make([]*collector, collectors)
	for i := range fleet {
		fleet[i] = newCollector(i)
		for range *depth {
			go func() {
				for stamp := range fleet[i].stamps {
					fleet[i].deliver(routers, stamp)
				}
			}()
		}
	}
	time.Sleep(time.Until(began))
	go offer(fleet, routers, began, seconds)
	for second := range len(seconds) + 1 {
		time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
		fmt.Println(due.Load(), acknowledged.Load(), overtaken.Load())
	}
}
