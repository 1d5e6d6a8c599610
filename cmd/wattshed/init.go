package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	initPause = 100 * time.Millisecond
	// partitionsPerStore is how finely a sample is cut when --partitions does not say.
	partitionsPerStore = 4

	leadHelp      = "how far ahead the timeline is final, and so how long a scheme change waits"
	maxAgeHelp    = "refuse older points; at least the late window, and 0s means the hot retention, as in a new cluster"
	maxFutureHelp = "refuse points further ahead, and have scheme changes wait as long; 0s means 3s, or half of a --lead over 6s"
)

// clusterFlags are the settings that `init` and `up` take.
type clusterFlags struct {
	set        *pflag.FlagSet
	settings   cluster.Settings
	partitions int
	sampleFile string
}

func addClusterFlags(cmd *cobra.Command) *clusterFlags {
	f := &clusterFlags{set: pflag.NewFlagSet("cluster", pflag.ContinueOnError), settings: cluster.DefaultSettings()}
	set, s := f.set, &f.settings
	set.IntVar(&s.Replicas, "replicas", s.Replicas, "copies of each partition")
	set.IntVar(&f.partitions, "partitions", 0, "partitions in scheme 1, cut at the quantiles of --sample-meters")
	set.StringVar(&f.sampleFile, "sample-meters", "", "`file` of meter ids, one a line; without it the cluster learns its cuts from traffic")
	set.Var((*duration)(&s.Lead), "lead", leadHelp)
	set.Var((*duration)(&s.LateWindow), "late-window", "older points count as late: they cost more, and the change feed runs this far behind")
	set.Var((*duration)(&s.MaxAge), "max-age", maxAgeHelp)
	set.Var((*duration)(&s.MaxFuture), "max-future", maxFutureHelp)
	set.Var((*duration)(&s.HotRetention), "hot-retention", "full resolution is kept at least this long")
	set.Var((*duration)(&s.ColdBucket), "cold-bucket", "resolution of the cold tier")
	set.Var((*duration)(&s.ColdRetention), "cold-retention", "history is kept at least this long")
	set.BoolVar(&s.KeepRaw, "keep-raw", s.KeepRaw, "the cold tier also keeps every point at full resolution")
	set.StringVar(&s.ColdURL, "cold-url", s.ColdURL, "http[s]://HOST:PORT/BUCKET of a cold-store or any S3 service; without one, data stays hot")
	set.StringSliceVar(&s.Fields, "fields", s.Fields, "names of the values that a meter reports")
	set.StringVar(&s.MeterTag, "meter-tag", s.MeterTag, "line-protocol tag that holds the meter id")
	addSeriesFlags(set, &s.Series)
	set.BoolVar(&s.Autopilot, "autopilot", s.Autopilot, "split, merge and move partitions as load shifts")
	set.IntVar(&s.MinFront, "min-front", 0, minFrontHelp)
	cmd.Flags().AddFlagSet(set)
	return f
}

// arguments returns the settings that were given, as flags for another command. A restored cluster has those of its source,
// and only the command line overrides them.
func (f *clusterFlags) arguments(restoring bool) []string {
	var args []string
	f.set.VisitAll(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		if onCommandLine(flag) || flag.Changed && (!restoring || flag.Name == "cold-url") {
			args = append(args, "--"+flag.Name+"="+value)
		}
	})
	return args
}

// Without a sample, scheme 1 is cut evenly among the ids of three digits or small letters.
const blindCuts = 36 * 36 * 36

// request checks the settings and works out the cuts of scheme 1.
func (f *clusterFlags) request(stores int) (cluster.InitRequest, error) {
	request := cluster.InitRequest{Settings: f.settings, Stores: stores}
	switch err := f.settings.Validate(); {
	case err != nil:
		return request, usageError{err}
	case stores < f.settings.Replicas:
		return request, usagef("%d replicas need at least as many --stores, not %d; add stores, or lower --replicas", f.settings.Replicas, stores)
	case f.partitions < 0:
		return request, usagef("--partitions must be positive")
	case f.sampleFile == "" && f.partitions > blindCuts:
		return request, usagef("more than %d --partitions needs --sample-meters, a file of ids that says where to cut", blindCuts)
	case f.sampleFile == "":
		for i := 1; i < f.partitions; i++ {
			request.Cuts = append(request.Cuts, fmt.Sprintf("%03s", strconv.FormatInt(int64(i*blindCuts/f.partitions), 36)))
		}
		return request, nil
	}
	ids, err := readSample(f.sampleFile)
	if err != nil {
		return request, err
	}
	partitions := f.partitions
	if partitions == 0 {
		partitions = min(len(ids), stores*partitionsPerStore)
	}
	if len(ids) < max(1, partitions) {
		return request, fmt.Errorf("%s has %d distinct ids, too few to cut %d partitions", f.sampleFile, len(ids), max(1, partitions))
	}
	for i := 1; i < partitions; i++ {
		request.Cuts = append(request.Cuts, ids[i*len(ids)/partitions])
	}
	return request, nil
}

// readSample returns the file's ids, sorted and distinct.
func readSample(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var ids []string
	lines := bufio.NewScanner(file)
	for number := 1; lines.Scan(); number++ {
		id := strings.TrimPrefix(lines.Text(), "\ufeff")
		if len(id) > point.MaxMeterLen || !utf8.ValidString(id) {
			return nil, fmt.Errorf("%s, line %d: a meter id is at most %d bytes of UTF-8", path, number, point.MaxMeterLen)
		}
		if id != "" {
			ids = append(ids, id)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s should hold one meter id a line: %w", path, err)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Form a cluster from running nodes, once",
		Long:    "Init waits for the control members and the stores, creates the cold bucket if it is missing,\nand publishes scheme 1. Running it again with the same settings does no harm.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed init --url http://127.0.0.1:8086 --stores 3 --cold-url http://127.0.0.1:9086/wattshed",
	}
	conn, settings := addConnectionFlags(cmd), addClusterFlags(cmd)
	stores := cmd.Flags().Int("stores", 0, "how many stores to wait for (required)")
	timeout := cmd.Flags().Duration("timeout", 5*time.Minute, "give up after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("stores"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		request, err := settings.request(*stores)
		if err != nil {
			return err
		}
		if err := formCluster(cmd, conn, request, *timeout); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "The cluster is formed.")
		return nil
	}
	return cmd
}

// formCluster repeats the request while the nodes come up, and says what it waits for.
func formCluster(cmd *cobra.Command, conn *connection, request cluster.InitRequest, timeout time.Duration) error {
	return whileNodesStart(cmd, conn, timeout, func(ctx context.Context, api *client.Client) error {
		if request.Restore != nil {
			request.Restore.Time = time.Now().UnixNano()
		}
		return api.Call(ctx, http.MethodPost, "/v1/init", request, nil)
	})
}

// whileNodesStart repeats a call until it gets an answer other than 503.
func whileNodesStart(cmd *cobra.Command, conn *connection, timeout time.Duration, call func(context.Context, *client.Client) error) error {
	api, err := conn.open(client.Config{RetryFor: -1})
	if err != nil {
		return err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	waiting := "no answer"
	for {
		err := call(ctx, api)
		answer, answered := errors.AsType[*client.Error](err)
		switch {
		case err == nil, answered && answer.Status != http.StatusServiceUnavailable,
			errors.As(err, new(*tls.CertificateVerificationError)), errors.Is(err, http.ErrSchemeMismatch):
			return err
		case ctx.Err() != nil:
			return fmt.Errorf("gave up on forming the cluster: %s", waiting)
		case err.Error() != waiting:
			waiting = err.Error()
			fmt.Fprintln(cmd.ErrOrStderr(), "Not yet:", waiting)
		}
		time.Sleep(initPause)
	}
}
