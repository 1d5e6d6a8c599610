// Faultrun puts a cluster under load and faults, records what its clients sent and got back, and holds
// that record against each promise. It exits with 1 if one was broken.
//
//	faultrun run   [flags]   start a local cluster, break it in seeded ways, record and check
//	faultrun load  [flags]   record and check against a running cluster (-urls), which others may break
//	faultrun check [flags]   check a record again
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/check"
	"github.com/veltra-grid/wattshed/tools/faultrun/faults"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// shortSettings take a point through every tier within two minutes.
var shortSettings = record.Settings{
	Lead: 4 * time.Second, LateWindow: 8 * time.Second, MaxFuture: 10 * time.Second, HotRetention: 12 * time.Second, ColdBucket: 4 * time.Second, ColdRetention: 100 * time.Second,
}

type options struct {
	faults.Config
	urls, file string
	pauses     []record.Fault
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "faultrun:", err)
		os.Exit(1)
	}
}

func parse(args []string) (o options) {
	flags, s := flag.NewFlagSet("faultrun", flag.ExitOnError), &o.Load.Settings
	flags.StringVar(&o.file, "record", "faultrun.json.gz", "the record's file")
	flags.StringVar(&o.urls, "urls", "", "load: the routers' URLs, with commas between them")
	flags.DurationVar(&o.Duration, "for", 3*time.Minute, "how long the load runs")
	flags.Uint64Var(&o.Load.Seed, "seed", 1, "seed of the load and the faults")
	flags.IntVar(&o.Load.Feeders, "feeders", 10, "collectors, of 20 meters each")
	flags.IntVar(&o.Load.Spread, "spread", 0, "partitions to begin with, over which some requests scatter")
	flags.DurationVar(&s.Lead, "lead", shortSettings.Lead, "the cluster's setting")
	flags.DurationVar(&s.LateWindow, "late-window", shortSettings.LateWindow, "the cluster's setting")
	flags.DurationVar(&s.MaxFuture, "max-future", shortSettings.MaxFuture, "the cluster's setting")
	flags.DurationVar(&s.HotRetention, "hot-retention", shortSettings.HotRetention, "the cluster's setting")
	flags.DurationVar(&s.MaxAge, "max-age", 0, "load: the cluster's setting, if that is not the hot retention")
	flags.DurationVar(&s.ColdBucket, "cold-bucket", shortSettings.ColdBucket, "the cluster's setting")
	flags.DurationVar(&s.ColdRetention, "cold-retention", shortSettings.ColdRetention, "the cluster's setting")
	flags.StringVar(&o.Cluster.Binary, "wattshed", "./wattshed", "run: the program to test")
	flags.StringVar(&o.Cluster.Dir, "dir", "faultrun-data", "run: a new folder for the nodes' data and logs")
	flags.IntVar(&o.Cluster.Stores, "stores", 5, "run: stores")
	flags.IntVar(&o.Cluster.Routers, "routers", 3, "run: routers")
	flags.IntVar(&o.Cluster.Controls, "controls", 3, "run: nodes that take only the control role; with 0, three stores take it")
	flags.DurationVar(&o.Longest, "longest", 20*time.Second, "run: the longest that a fault lasts; from 20s, some are whole outages")
	flags.DurationVar(&o.Rest, "rest", 0, "run: the least time between faults, in which a fleet can catch up")
	flags.BoolVar(&o.SmallDisks, "small-disks", false, "run: give each process an ext4 loop mount, to fill and to cut power to; needs root")
	flags.Int64Var(&o.DiskMiB, "disk-mib", 256, "run: the size of each small disk")
	flags.IntVar(&o.Load.Fleet, "fleet", 0, "run: meters that the benchmark drives beside the recorded load, and then audits")
	flags.IntVar(&o.Load.Flood, "flood", 0, "connections that overload the cluster in waves, and retry; their points are audited by count and sum")
	flags.StringVar(&o.From, "from", "", "run: the program of an earlier release, from which the cluster is upgraded among the faults")
	flags.BoolVar(&o.Backups, "backups", false, "run: make backups among the faults, and restore and read each")
	flags.IntVar(&o.Cores, "cores", 0, "run: confine the nodes to so many of this program's processors, which leaves the others to a flood")
	flags.BoolVar(&o.Load.Restful, "restful", false, "audit replicas only after a fault, so that they rest; run: aim half of the faults at them")
	flags.BoolVar(&o.Load.Edits, "edits", false, "import, correct, erase and label too; load: the cluster needs the fields and kinds of test/editors")
	flags.BoolVar(&o.ColdCaches, "cold-caches", false, "run: take the stores' files out of the page cache every second; not with -small-disks")
	flags.BoolVar(&o.Load.Ruinous, "ruinous", false, "run: add disasters, after which a loss must be declared or mended")
	flags.BoolVar(&o.Lasting, "lasting", false, "run: add faults of minutes, through which the cluster must serve; needs strace, and the right to use it")
	flags.Func("only", "run: draw only the faults whose names match this `regexp`", func(text string) (err error) {
		o.Only, err = regexp.Compile(text)
		return err
	})
	flags.Func("paused", "check: `URL,FROM,TO` of a router that you paused, in Unix milliseconds; may be repeated", o.addPause)
	_ = flags.Parse(args) // It exits on an error.
	s.MaxAge = cmp.Or(s.MaxAge, s.HotRetention)
	return o
}

// addPause notes a time in which a router could not answer promptly.
func (o *options) addPause(text string) error {
	var url string
	var from, to int64
	_, err := fmt.Sscan(strings.ReplaceAll(text, ",", " "), &url, &from, &to)
	o.pauses = append(o.pauses, record.Fault{What: "pause", Frozen: []string{url}, Start: time.UnixMilli(from).UnixNano(), End: time.UnixMilli(to).UnixNano()})
	return err
}

func run(args []string) error {
	if len(args) == 0 {
		args = []string{""}
	}
	o := parse(args[1:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var r *record.Record
	var err error
	switch args[0] {
	case "run":
		o.Log = os.Stderr
		r, err = faults.Run(ctx, o.Config)
	case "load":
		ctx, cancel := context.WithTimeout(ctx, o.Duration)
		defer cancel()
		o.Load.Routers = strings.Split(o.urls, ",")
		r = load.New(o.Load).Run(ctx)
	case "check":
		r, err = record.Open(o.file)
	default:
		return errors.New("say run, load or check; -help after it lists the flags")
	}
	if err == nil && args[0] != "check" {
		err = r.Save(o.file)
	}
	if err != nil {
		return err
	}
	r.Faults = append(r.Faults, o.pauses...)
	report := check.Check(r)
	if report.Print(os.Stdout); len(report.Broken) > 0 {
		return fmt.Errorf("%s shows broken promises", o.file)
	}
	return nil
}
