// Command depth builds a cluster that holds years of history, and then checks and times queries on it.
//
//	go build -o wattshed ./cmd/wattshed
//	go run ./tools/depth build --dir /var/tmp/depth
//	go run ./tools/depth check --dir /var/tmp/depth
//	go run ./tools/depth measure --dir /var/tmp/depth
package main

import (
	"context"
	"flag"
	"log"
	"os"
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
}

func main() {
	commands := map[string]func(context.Context, options) error{"build": build, "check": check, "measure": measure}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: depth build|check|measure --dir DIR [flags]")
	}
	var o options
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.StringVar(&o.binary, "wattshed", "./wattshed", "the program to run")
	flags.StringVar(&o.dir, "dir", "", "the cluster's folder (required)")
	flags.DurationVar(&o.coldDelay, "cold-delay", 20*time.Millisecond, "measure: time added to each request to the cold store")
	flags.IntVar(&o.samples, "samples", 100, "check, measure: queries of each kind")
	flags.IntVar(&o.shape.Meters, "meters", 2000, "build: meters")
	flags.IntVar(&o.shape.Days, "days", 1096, "build: days of history")
	flags.IntVar(&o.shape.Changes, "changes", 5000, "build: scheme changes, spread evenly over the history")
	flags.DurationVar(&o.shape.OldInterval, "old-interval", 5*time.Minute, "build: time between reports before the hot week")
	flags.DurationVar(&o.shape.HotInterval, "hot-interval", 15*time.Second, "build: time between reports in the hot week")
	flags.IntVar(&o.shape.Homes, "homes", 0, "build: keep the meters together, and let them live in so many groups in turn (default: change the layout at random)")
	flags.StringVar(&o.settings, "settings", "", "build: more flags for `wattshed init`, such as --keep-raw or --cold-url")
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if o.dir == "" {
		log.Fatal("--dir is required")
	}
	if err := commands[os.Args[1]](context.Background(), o); err != nil {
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
	cluster, err := local.Start(ctx, local.Config{Binary: o.binary, Dir: o.dir, ColdDelay: coldDelay})
	if err != nil {
		return nil, err
	}
	api, err := client.New(cluster.ClientConfig())
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return &served{r, cluster, api}, nil
}
