// Command depth builds a cluster that holds years of history, and then checks and times queries on it.
//
//	go build -o wattshed ./cmd/wattshed
//	go run ./tools/depth build --dir /var/tmp/depth
//	go run ./tools/depth check --dir /var/tmp/depth
//	go run ./tools/depth measure --dir /var/tmp/depth
//
// Build sends every point through a real cluster, which limits it to a few thousand meters. For more, forge writes the files
// directly. Ask then times and checks the fleet's questions, and serve runs the cluster for other clients. Flood times small
// questions beside bulk readers and the benchmark's writes, which stay in the cluster. Feeders imports labels, and asks by them.
// Upkeep times what the cluster does by itself, a deep check and a backup.
//
//	go run ./tools/depth forge --dir /var/tmp/forged --meters 20000 --groups 15 --cold-days 40
//	go run ./tools/depth ask --dir /var/tmp/forged
//	go run ./tools/depth serve --dir /var/tmp/forged
//	go run ./tools/depth flood --dir /var/tmp/forged --writes '--meters 10000000 --batch 5000'
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

const day = 24 * time.Hour

type options struct {
	binary, dir string
	coldDelay   time.Duration
	samples     int
	shape       shape
	settings    string

	forgery           forgery
	only              regexp.Regexp
	through           string
	listed            int
	firstCPU, lastCPU int
	quietCores        float64
	uncached          bool

	readers       int
	writes        string
	warmup, lasts time.Duration

	feeders, labelled        int
	besideWrites, keepLabels bool
}

func main() {
	commands := map[string]func(context.Context, options) error{
		"build": build, "check": check, "measure": measure, "forge": forge,
		"ask": onForged(ask), "flood": onForged(flood), "feeders": onForged(askByFeeder), "upkeep": onForged(upkeep), "serve": onForged(serveForged),
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: depth build|check|measure|forge|ask|flood|feeders|upkeep|serve --dir DIR [flags]")
	}
	var o options
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.StringVar(&o.binary, "wattshed", "./wattshed", "the program to run")
	flags.StringVar(&o.dir, "dir", "", "the cluster's folder (required)")
	flags.DurationVar(&o.coldDelay, "cold-delay", 20*time.Millisecond, "time added to each request to the cold store")
	flags.IntVar(&o.samples, "samples", 100, "check, measure: queries of each kind")
	flags.IntVar(&o.shape.Meters, "meters", 2000, "build, forge: meters")
	flags.IntVar(&o.shape.Days, "days", 1096, "build: days of history")
	flags.IntVar(&o.shape.Changes, "changes", 5000, "build: scheme changes, spread evenly over the history")
	flags.DurationVar(&o.shape.OldInterval, "old-interval", 5*time.Minute, "build: time between reports before the hot week")
	flags.DurationVar(&o.shape.HotInterval, "hot-interval", 15*time.Second, "build: time between reports in the hot week")
	flags.IntVar(&o.shape.Homes, "homes", 0, "build: keep the meters together, and let them live in so many groups in turn (default: change the layout at random)")
	flags.StringVar(&o.settings, "settings", "", "build: more flags for `wattshed init`, such as --keep-raw or --cold-url")
	flags.IntVar(&o.forgery.Stores, "stores", 3, "forge: stores")
	flags.IntVar(&o.forgery.Routers, "routers", 1, "forge: routers")
	flags.IntVar(&o.forgery.Groups, "groups", 15, "forge: replica groups")
	flags.IntVar(&o.forgery.Partitions, "partitions", 60, "forge: open partitions, and at least one for each group")
	flags.Int64Var(&o.forgery.ColdDays, "cold-days", 365, "forge: days of summaries")
	flags.Float64Var(&o.forgery.HotDays, "hot-days", 2, "forge: days of points, up to the hot retention; a fraction leaves room for more meters")
	flags.Float64Var(&o.forgery.Moved, "moved", 0.02, "forge: share of the partitions that move each day")
	flags.IntVar(&o.forgery.Segments, "segments", 1, "forge: segments in each merged window; a full-size group has 32")
	flags.TextVar(&o.only, "only", regexp.MustCompile(""), "ask: a regular expression that chooses the questions")
	flags.StringVar(&o.through, "through", "http,promql,command,go,export", "ask: the interfaces")
	flags.IntVar(&o.listed, "listed", 2000, "ask: meters in a scattered list")
	flags.IntVar(&o.firstCPU, "first-cpu", -1, "ask, flood, serve: give each process one CPU, in turn from this one to --last-cpu, and the cold store any that are left")
	flags.IntVar(&o.lastCPU, "last-cpu", runtime.NumCPU()-1, "see --first-cpu")
	flags.Float64Var(&o.quietCores, "quiet", 0.15, "first wait until the stores together use less than so many cores")
	flags.BoolVar(&o.uncached, "uncached", false, "ask: drop the stores' files from the page cache before each question")
	flags.BoolVar(&o.forgery.Kinds, "kinds", false, "forge: declare the load a power, as feeders needs")
	flags.IntVar(&o.feeders, "feeders", 20_000, "feeders: how many the meters are scattered over")
	flags.IntVar(&o.labelled, "labelled", 0, "feeders: label so many meters, if that is more than report")
	flags.BoolVar(&o.besideWrites, "beside-writes", false, "feeders: ask again beside the writes of a flood")
	flags.BoolVar(&o.keepLabels, "keep-labels", false, "feeders: use the labels that an earlier run with the same flags imported")
	flags.IntVar(&o.readers, "readers", 64, "flood: bulk readers")
	flags.StringVar(&o.writes, "writes", "--meters 1000000", "flood: flags for `wattshed bench`, which makes the writes")
	flags.DurationVar(&o.warmup, "warmup", 20*time.Second, "flood: how long the writes run alone")
	flags.DurationVar(&o.lasts, "for", 20*time.Second, "flood: how long the readers run; upkeep: how long the cluster is left alone")
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if o.dir == "" {
		log.Fatal("--dir is required")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// served is a built history, with its cluster running on the real clock.
type served struct {
	*record
	cluster *local.Cluster
	api     *client.Client
}

func serve(ctx context.Context, o options, coldDelay time.Duration) (*served, error) {
	r, err := loadRecord(o.dir)
	if err != nil {
		return nil, err
	}
	s, err := start(ctx, local.Config{Binary: o.binary, Dir: o.dir, ColdDelay: coldDelay})
	if err == nil {
		s.record = r
	}
	return s, err
}

// start runs a cluster with no record.
func start(ctx context.Context, config local.Config) (*served, error) {
	cluster, err := local.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	api, err := client.New(cluster.ClientConfig())
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return &served{cluster: cluster, api: api}, nil
}
