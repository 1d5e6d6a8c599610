package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Drive a cluster with a simulated fleet, and audit every point",
		Long: "Bench sends a simulated fleet's readings when they are due, queries beside them, and then reads\n" +
			"every point back. It starts a throwaway cluster on this machine, unless --url names one.\n" +
			"It exits 1 if the audit fails or the run misses a gate.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed bench --meters 1000000\n" +
			"  taskset -c 8-11 wattshed bench --meters 4000000 --duration 5m --server-cpus 0-7 --report run.json\n" +
			"  wattshed bench --url http://r1:8086,http://r2:8086 --shard 0/2 --start 2027-01-05T12:00:00Z",
	}
	flags, show := addBenchFlags(cmd), addReportFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := flags.complete(cmd); err != nil {
			return usageError{err}
		}
		run := flags.runLocally
		if cmd.Flags().Changed("url") {
			run = flags.runRemotely
		}
		report, err := run(cmd)
		if err != nil {
			return err
		}
		return show(report)
	}
	cmd.AddCommand(newBenchIDsCommand(), newBenchMergeCommand(), newBenchAuditCommand())
	return cmd
}

func (f *benchFlags) runRemotely(cmd *cobra.Command) (*bench.Report, error) {
	if err := f.connection.configure(&f.run.Client); err != nil {
		return nil, err
	}
	return bench.Run(cmd.Context(), f.run)
}

func (f *benchFlags) runLocally(cmd *cobra.Command) (*bench.Report, error) {
	sampled := &f.run.Fleet
	if f.unsampled || f.cluster.sampleFile != "" {
		sampled = nil
	}
	bed, err := testbed.Start(cmd.Context(), f.local, sampled)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "The cluster is up at %s, with its data and logs in %s.\n", bed.RouterURLs()[0], bed.Dir)
	if f.killAt > 0 {
		f.run.Beside = append(f.run.Beside, bed.Outage(f.killAt, f.killFor, cmd.ErrOrStderr()))
	}
	if f.pageCache > 0 {
		f.run.Beside = append(f.run.Beside, bed.LimitPageCache(f.pageCache))
	}
	report, err := bed.Run(cmd.Context(), f.run)
	return report, errors.Join(err, leaveTestbed(cmd, bed, f.keep))
}

func leaveTestbed(cmd *cobra.Command, bed *testbed.Testbed, keep bool) error {
	if !keep {
		return bed.Remove()
	}
	bed.Close()
	fmt.Fprintf(cmd.ErrOrStderr(), "The data and logs are kept; `wattshed up --dir %s` resumes the cluster.\n", bed.Dir)
	return nil
}

// addReportFlags returns a function that shows a report, and fails if its run does not count.
func addReportFlags(cmd *cobra.Command) func(*bench.Report) error {
	show := addJSONFlag(cmd)
	path := cmd.Flags().String("report", "", "also write the report to this `file`, as JSON")
	return func(report *bench.Report) error {
		err := show(report, func(out io.Writer) {
			report.Print(out)
			report.PrintVerdict(out)
		})
		if *path != "" {
			text, encodeErr := json.MarshalIndent(report, "", " ")
			err = errors.Join(err, encodeErr, os.WriteFile(*path, append(text, '\n'), 0o666))
		}
		return errors.Join(err, report.Err())
	}
}

func newBenchIDsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ids",
		Short:   "Print a sample of the fleet's ids, for `init --sample-meters`",
		Long:    "Ids prints an even sample of the ids that a run with the same flags uses.",
		Args:    noArguments,
		Example: "  wattshed bench ids --meters 40000000 > sample.txt",
	}
	config := addFleetFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ids, err := testbed.SampleIDs(*config)
		if err != nil {
			return usageError{err}
		}
		_, err = io.WriteString(cmd.OutOrStdout(), ids)
		return err
	}
	return cmd
}

func newBenchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Join the JSON reports of a run's shards, and judge the whole",
		Args:    positional(1, math.MaxInt, "the report of each shard"),
		Example: "  wattshed bench merge shard-*.json",
	}
	show := addReportFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		shards := make([]*bench.Report, len(paths))
		for i, path := range paths {
			var err error
			shards[i], err = readReport(path)
			if err != nil {
				return err
			}
		}
		whole, err := bench.Merge(shards)
		if err != nil {
			return err
		}
		return show(whole)
	}
	return cmd
}

func readReport(path string) (*bench.Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := new(bench.Report)
	if err := json.Unmarshal(text, report); err != nil {
		return nil, fmt.Errorf("%s is not a JSON report: %w", path, err)
	}
	return report, nil
}

func newBenchAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "audit REPORT",
		Short:   "Read a run's points back again, from a cluster that still has them",
		Args:    positional(1, 1, "the report of a run or of one shard"),
		Example: "  wattshed bench audit shard-3.json --url http://r1:8086 --report shard-3.json",
	}
	connection, show := addConnectionFlags(cmd), addReportFlags(cmd)
	share := cmd.Flags().Float64("audit-share", 0, "share of the meters and partitions that are read back (default the run's)")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var cluster client.Config
		if err := connection.configure(&cluster); err != nil {
			return err
		}
		report, err := readReport(paths[0])
		if err != nil {
			return err
		}
		report.Config.AuditShare = cmp.Or(*share, report.Config.AuditShare)
		if err := bench.AuditAgain(cmd.Context(), cluster, report, cmd.ErrOrStderr()); err != nil {
			return err
		}
		return show(report)
	}
	return cmd
}
