// Command steady measures what a point costs in a cluster's steady state, stage by stage.
//
//	taskset -c 4-7 go run ./tools/steady -server-cpus 0-3
//
// A real cluster reaches that state after eight days, so it takes two runs. The first has the whole fleet at real speed, and gives
// the stages up to the flush, and the memory. The second has the same points a second from a sixtieth of the meters, in a program
// whose hours are minutes. It gives the later stages and the queries, with the page cache that the first run leaves.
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
	"slices"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
)

// setup is what both runs share.
type setup struct {
	fleet     fleet.Config
	queryRate float64
	cpus      []int
	source    string
	dir       string
	profiles  string
	only      string
	programs  string
	buildOnly bool
	brief     bool
	// meterBytes is the resident memory for each meter at real speed.
	meterBytes float64
}

func main() {
	s := setup{fleet: fleet.Defaults()}
	flag.IntVar(&s.fleet.Meters, "meters", 40_000_000, "size of the fleet")
	flag.IntVar(&s.fleet.BatchPoints, "batch", s.fleet.BatchPoints, "points in a request, or 0 for pooled and shuffled collectors")
	flag.BoolVar(&s.fleet.Scattered, "scattered", false, "use ids that say nothing about a meter's region")
	flag.Uint64Var(&s.fleet.Seed, "seed", s.fleet.Seed, "decides every id, value and delay")
	flag.Float64Var(&s.queryRate, "queries", 500, "checked queries a second")
	cpus := flag.String("server-cpus", "0-3", "the CPUs of all the server processes, each of which brings 4 GiB")
	flag.StringVar(&s.source, "source", ".", "the checkout to build and measure")
	flag.StringVar(&s.programs, "programs", "", "folder that keeps the runs' programs; those that are there are not built again")
	flag.BoolVar(&s.buildOnly, "build", false, "only build the programs")
	flag.StringVar(&s.dir, "dir", "", "folder on a disk, under which the servers keep their data (default the temporary folder)")
	flag.StringVar(&s.profiles, "profiles", "", "existing folder that gets each run's processor profile")
	flag.StringVar(&s.only, "only", "", "make only one run: fleet, life, or short, which has the windows of tools/scale/main.plan")
	flag.BoolVar(&s.brief, "brief", false, "end each run after 90 s, before anything goes cold")
	flag.Float64Var(&s.meterBytes, "meter-bytes", 350, "with -only life, the resident bytes for each meter that the first run would give")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if s.cpus, err = testbed.ParseCPUs(*cpus); err == nil {
		err = s.measure(ctx)
	}
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// measure prints the table. It fails if a run broke a promise, missed a gate or left a stage out.
func (s *setup) measure(ctx context.Context) (err error) {
	var t table
	if !slices.Contains([]string{"", "fleet", "life", "short"}, s.only) {
		return fmt.Errorf("there is no run %q; choose fleet, life or short", s.only)
	}
	if s.programs == "" {
		if s.programs, err = os.MkdirTemp("", "steady-"); err != nil {
			return err
		}
		defer os.RemoveAll(s.programs)
	}
	s.source, err = filepath.Abs(s.source)
	if err == nil {
		s.programs, err = filepath.Abs(s.programs)
	}
	if err == nil {
		t.fleet, err = s.run(ctx, s.fleetRun())
	}
	if t.fleet != nil {
		s.meterBytes = t.fleet.Servers.PeakResident / float64(s.fleet.Meters)
	}
	if err == nil {
		t.life, err = s.run(ctx, s.lifeRun())
	}
	if err == nil && s.only == "short" {
		t.life, err = s.run(ctx, s.shortRun())
	}
	if err != nil || s.buildOnly {
		return err
	}
	t.print(os.Stdout, s)
	return errors.Join(t.fleet.failure(), t.life.failure(), t.missingStages())
}
