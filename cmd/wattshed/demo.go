package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

const (
	demoStores = 6
	// demoJoinAt is when one more store joins, after the heatwave's cuts have been merged away.
	demoJoinAt = 75 * time.Second
)

// demoSettings shrink days to seconds, so that data goes cold while one watches. With
// so few partitions the heatwave falls on two of them, and the autopilot has to act.
var demoSettings = []string{"--partitions=6", "--late-window=20s", "--hot-retention=60s", "--cold-bucket=10s"}

// demoRun is light enough for two cores.
func demoRun() bench.Config {
	f := fleet.Defaults()
	f.Meters, f.Interval, f.BatchPoints = 120_000, 3*time.Second, 2000
	f.Duration, f.HeatAt, f.HeatFor = 110*time.Second, 15*time.Second, 30*time.Second
	// The outage is twice the late window. It ends before the heatwave, so that the autopilot sees that alone.
	f.Backlog, f.BacklogAt = 40*time.Second, 5*time.Second
	return bench.Config{Fleet: f, Shard: fleet.Whole, Connections: 32, QueryRate: 10, AuditShare: 1}
}

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a cluster take a heatwave, and audit every point",
		Long: "Demo starts a cluster of separate processes and feeds it a simulated fleet for about two minutes.\n" +
			"One region has a heatwave, partitions change under load, an outage's backlog arrives, and old data\n" +
			"goes cold. Then it reads every point back, and exits 1 if any is lost, doubled, misplaced or altered.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed demo\n  wattshed demo --stay --http 127.0.0.1:8086",
	}
	config := local.Config{Stores: demoStores, Routers: 2, Settings: demoSettings}
	cmd.Flags().StringVar(&config.Dir, "dir", "", "existing `folder` under which the cluster lives (default the temporary folder)")
	cmd.Flags().StringVar(&config.RouterAddress, "http", "", "loopback `HOST:PORT` of the console (default a free port)")
	stay := cmd.Flags().Bool("stay", false, "keep the cluster running after the audit, until Ctrl-C")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		run, out := demoRun(), cmd.OutOrStdout()
		fmt.Fprintf(out, "Starting %d stores, %d routers and a cold store.\n", config.Stores, config.Routers)
		bed, err := testbed.Start(cmd.Context(), config, &run.Fleet)
		if err != nil {
			return err
		}
		err = runDemo(cmd.Context(), out, bed, run)
		failed := err != nil && cmd.Context().Err() == nil
		if *stay && cmd.Context().Err() == nil {
			fmt.Fprintf(out, "The console is still at %s. Stop with Ctrl-C.\n", bed.RouterURLs()[0])
			<-cmd.Context().Done()
		}
		return errors.Join(err, leaveTestbed(cmd, bed, failed))
	}
	return cmd
}

func runDemo(ctx context.Context, out io.Writer, bed *testbed.Testbed, run bench.Config) error {
	api, err := client.New(bed.ClientConfig())
	if err != nil {
		return err
	}
	defer api.Close()
	f := run.Fleet
	fmt.Fprintf(out, "Watch the console at %s\n", bed.RouterURLs()[0])
	fmt.Fprintf(out, "%d meters report every %s for %s. Some points come late, and some twice.\n", f.Meters, f.Interval, f.Duration)
	fmt.Fprintf(out, "At %s some collectors return from an outage of %s, twice the late window, and deliver their backlog.\n", f.BacklogAt, f.Backlog)
	fmt.Fprintf(out, "From %s to %s one region, a quarter of the fleet, reports three times as often.\n\n", f.HeatAt, f.HeatAt+f.HeatFor)

	run.Progress = out
	run.Beside = []func(context.Context){
		func(ctx context.Context) { narrateSchemes(ctx, out, api) },
		func(ctx context.Context) { joinStore(ctx, out, bed) },
	}
	report, err := bed.Run(ctx, run)
	if err != nil {
		return err
	}
	fmt.Fprintln(out)
	report.Print(out)
	// A slow machine may miss the benchmark's gates on waits, but every promise must hold on it.
	if len(report.Broken) > 0 || len(report.Writes.Refused) > 0 || report.Writes.UnsentBatches > 0 ||
		slices.ContainsFunc(bed.Processes(), func(p *local.Process) bool { return !p.Running() }) {
		report.PrintVerdict(out)
		return report.Err()
	}
	return nil
}

func joinStore(ctx context.Context, out io.Writer, bed *testbed.Testbed) {
	if bench.Sleep(ctx, demoJoinAt) {
		fmt.Fprintf(out, "%5.0f s  one more store joins\n", demoJoinAt.Seconds())
		if _, err := bed.AddStore(ctx); err != nil {
			fmt.Fprintln(out, "The store did not start:", err)
		}
	}
}

// narrateSchemes prints each new scheme, with the reason for it.
func narrateSchemes(ctx context.Context, out io.Writer, api *client.Client) {
	began, told := time.Now(), uint64(1)
	for bench.Sleep(ctx, time.Second) {
		// A listing that fails is made up for by the next.
		history, _ := api.Schemes(ctx, time.Time{}, time.Time{})
		for _, s := range history.Schemes {
			if s.Version > told {
				partitions, _ := api.Partitions(ctx, time.Time{}, time.Time{})
				fmt.Fprintf(out, "%5.0f s  scheme %d %s, from %.0f s on: %s\n", time.Since(began).Seconds(),
					s.Version, schemeEffect(s, partitions), s.Effective.Sub(began).Seconds(), s.Reason)
				told = s.Version
			}
		}
	}
}

// schemeEffect says what a scheme does to the partitions, and how many ranges it hands to other stores.
func schemeEffect(s client.Scheme, partitions []client.Partition) string {
	moved := 0
	for _, after := range partitions {
		if slices.Contains(s.Begins, after.ID) && slices.ContainsFunc(partitions, func(before client.Partition) bool {
			return before.Holds(after.Start, after.From.Add(-1)) && !slices.Equal(before.Replicas, after.Replicas)
		}) {
			moved++
		}
	}
	verb := "splits"
	if len(s.Begins) < len(s.Ends) {
		verb = "merges"
	} else if len(s.Begins) == len(s.Ends) {
		verb = "redraws"
	}
	return fmt.Sprintf("%s %s into %d and moves %d", verb, english.Plural(len(s.Ends), "partition", ""), len(s.Begins), moved)
}
