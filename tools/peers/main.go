// Command peers gives the same points to Wattshed and to ClickHouse, one after the other, and compares what each
// costs and reads back.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
)

// These count intervals. At 15 s they are 3 and 15 minutes.
const (
	delayIntervals  = 12
	windowIntervals = 60
)

// setup is what every trial shares.
type setup struct {
	fleet        fleet.Config
	binary       string
	cpuList      string
	cpus         []int
	dir          string
	connections  int
	chdb         string
	live, sealed bool
	feeders      bool
	linger       time.Duration
}

var systems = map[string]func() system{
	"wattshed":   func() system { return new(wattshed) },
	"clickhouse": func() system { return new(clickHouse) },
}

func main() {
	s := setup{fleet: fleet.Defaults()}
	// ClickHouse would store a repeated batch twice, so none is sent.
	s.fleet.ReplayShare = 0
	flag.IntVar(&s.fleet.Meters, "meters", 1_000_000, "size of the fleet")
	flag.DurationVar(&s.fleet.Interval, "interval", s.fleet.Interval, "time between reports; the delays and Wattshed's late window shrink with it")
	flag.BoolVar(&s.fleet.Scattered, "scattered", true, "use ids that say nothing about a meter's region")
	flag.StringVar(&s.binary, "wattshed", "./wattshed", "the program to measure")
	flag.StringVar(&s.cpuList, "server-cpus", "0-3", "the CPUs of all the server processes")
	flag.StringVar(&s.dir, "dir", "", "folder under which the servers keep their data (default the temporary folder)")
	flag.IntVar(&s.connections, "connections", 64, "batches in flight")
	flag.StringVar(&s.chdb, "chdb", "node_modules/@chdb/lib-linux-x64-gnu/libchdb.so", "ClickHouse's library, from: npm install --ignore-scripts chdb@3.4.0")
	flag.BoolVar(&s.sealed, "sealed", true, "wait for the late window to pass; if false, Wattshed is read with its window open, and its settled figures leave out sealing")
	flag.BoolVar(&s.feeders, "feeders", true, "also load labels, and time the sums by feeder; a release without labels needs false")
	flag.DurationVar(&s.linger, "linger", 0, "how long to leave each system running after its trial, for profiles or other queries")
	flag.BoolVar(&s.live, "live", false, "send each write when it is due, as a fleet does; if false, the fleet's history is sent as fast as it is taken")
	reports := flag.Int("reports", 40, "how often each meter reports")
	names := flag.String("systems", "wattshed,clickhouse", "the systems to run, in order")
	rounds := flag.Int("rounds", 1, "how often to run each")
	flag.Parse()
	s.fleet.Duration, s.fleet.MaxDelay = time.Duration(*reports)*s.fleet.Interval, delayIntervals*s.fleet.Interval

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx, s, strings.Split(*names, ","), *rounds)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// compare prints a Markdown table, a row as each trial ends.
func compare(ctx context.Context, s setup, names []string, rounds int) (err error) {
	s.cpus, err = testbed.ParseCPUs(s.cpuList)
	if err != nil {
		return err
	}
	s.chdb, err = filepath.Abs(s.chdb)
	if err != nil {
		return err
	}
	for _, name := range names {
		if systems[name] == nil {
			return fmt.Errorf("there is no system %q", name)
		}
	}
	fmt.Println(tableHead)
	var failures []error
	for range rounds {
		for _, name := range names {
			err := runTrial(ctx, s, name)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", name, err))
			}
		}
	}
	return errors.Join(failures...)
}
