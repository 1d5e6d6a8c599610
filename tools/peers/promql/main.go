// Command promql gives the same readings to a running Wattshed and to another server of Prometheus's query API, such as
// VictoriaMetrics. It then times some queries on each, and requires that their answers agree. It starts neither, and reads their
// processor time from /proc. docs/benchmarks.md has the commands.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"
)

// server is one of the two.
type server struct {
	name, url string
	pids      []int
}

func (s *server) flags(name string) {
	s.name = name
	flag.StringVar(&s.url, name, "", "the URL of the "+name+" server")
	flag.Func(name+"-pids", "the ids of its processes, between commas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			pid, err := strconv.Atoi(text)
			if s.pids = append(s.pids, pid); err != nil {
				return err
			}
		}
		return nil
	})
}

func main() {
	var own, peer server
	var f fleet
	own.flags("wattshed")
	peer.flags("peer")
	flag.IntVar(&f.meters, "meters", 100_000, "size of the fleet")
	flag.BoolVar(&f.scattered, "scattered", false, "put meters on transformers whatever their ids")
	labels := flag.Bool("labels", true, "first import the labels into Wattshed")
	history := flag.Duration("history", 14*time.Minute, "how much of the past to send at once")
	live := flag.Duration("live", 26*time.Minute, "how long to send readings as they fall due, after that")
	span := flag.Duration("span", 40*time.Minute, "the time that the queries cover")
	end := flag.Int64("end", 0, "when that ends, in seconds since the Unix epoch (default the last whole minute but one)")
	only := flag.String("only", "", "ask only the queries whose names have this text")
	rounds := flag.Int("rounds", 3, "how often each query is timed on each server")
	flag.Parse()

	ctx, servers := context.Background(), []server{own}
	if peer.url != "" {
		servers = append(servers, peer)
	}
	if *labels {
		if err := f.importLabels(ctx, own); err != nil {
			log.Fatal(err)
		}
	}
	if err := f.send(ctx, servers, time.Now().Add(-*history), time.Now().Add(*live)); err != nil {
		log.Fatal(err)
	}
	at := time.Now().Truncate(time.Minute).Add(-time.Minute)
	if *end != 0 {
		at = time.Unix(*end, 0)
	}
	fmt.Println("| Query | Wattshed: ms; processor ms (range) | Peer | Ratio of processor time |\n|---|--:|--:|--:|")
	for _, q := range f.questions(*span) {
		if *rounds == 0 || !strings.Contains(q.name, *only) {
			continue
		}
		row, err := q.compare(ctx, servers, at, *span, *rounds)
		if err != nil {
			row = err.Error()
		}
		fmt.Printf("| %s | %s |\n", q.name, row)
		if err != nil {
			defer log.Fatal("some answers were refused or wrong")
		}
	}
}
