package main

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// reprieve is how long a restored cluster keeps history that its source's retention would expire at once.
const reprieve = 7 * 24 * time.Hour

type restoreFlags struct {
	from, cluster, coldURL string
	stores, replicas       int
	hot, cold              time.Duration
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Form a cluster from a backup, or from a lost cluster's bucket",
		Long: "Restore takes the place of init, on empty nodes at any addresses. It returns once the cluster serves.\n" +
			"The stores read from the source, which is never written, until they have copied it.",
		GroupID: groupRun,
		Args:    noArguments,
		Example: "  wattshed restore --from https://s3.example.net/backups/grid --stores 3 --cold-url https://s3.example.net/grid2",
	}
	conn, flags, f := addConnectionFlags(cmd), cmd.Flags(), new(restoreFlags)
	flags.StringVar(&f.from, "from", "", "`URL` of the backup, or the lost cluster's cold URL (required)")
	flags.StringVar(&f.cluster, "cluster", "", "`id` of the cluster to restore, if the bucket holds several")
	flags.IntVar(&f.stores, "stores", 0, "how many stores to wait for (required)")
	flags.StringVar(&f.coldURL, "cold-url", "", "`URL` of a bucket or prefix for the new cluster; required if the source had one")
	flags.IntVar(&f.replicas, "replicas", 0, "copies of each partition, if not as many as the source had")
	flags.Var((*duration)(&f.hot), "hot-retention", "keep full resolution this long, if not as long as the source did")
	flags.Var((*duration)(&f.cold), "cold-retention", "keep history this long, if not as long as the source did")
	asOf := flags.Time("as-of", time.Time{}, []string{time.RFC3339}, "restore the last backup that began by this time, in RFC 3339 (default the newest)")
	timeout := flags.Duration("timeout", 24*time.Hour, "stop waiting after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cobra.CheckErr(cmd.MarkFlagRequired("stores"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		source, err := openTier(f.from, "--from", conn)
		if err != nil {
			return err
		}
		latest := int64(math.MaxInt64)
		if !asOf.IsZero() {
			latest = asOf.Add(time.Second).UnixNano() - 1 // backup prints its time to the second
		}
		plan, err := source.PlanRestore(f.from, f.cluster, latest)
		if err == nil && !asOf.IsZero() && !plan.FromBackup {
			err = usagef("--as-of needs a backup; a cluster's own bucket holds only its last state")
		}
		if err != nil {
			return err
		}
		request, err := f.request(plan, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		if err := formCluster(cmd, conn, request, *timeout); err != nil {
			return err
		}
		describeRestored(cmd.OutOrStdout(), plan)
		return nil
	}
	return cmd
}

// request takes the source's settings, and says where it departs from them unasked.
func (f *restoreFlags) request(plan *cold.Plan, out io.Writer) (request cluster.InitRequest, err error) {
	request = cluster.InitRequest{Settings: plan.Portrait.Settings, Stores: f.stores, Restore: &plan.Restore}
	s := &request.Settings
	if s.ColdURL != "" && f.coldURL == "" {
		return request, usagef("the source had a cold store, so the new cluster needs a --cold-url of its own, such as %s/restored", strings.TrimSuffix(f.from, "/"))
	}
	s.ColdURL = f.coldURL
	switch {
	case f.replicas != 0:
		s.Replicas = f.replicas
	case s.Replicas > f.stores && f.stores > 0:
		fmt.Fprintf(out, "The source kept %d replicas, and %d stores can keep only %[2]d.\n", s.Replicas, f.stores)
		s.Replicas = f.stores
	}
	if f.hot != 0 {
		s.HotRetention = f.hot
	}
	switch age := time.Since(time.Unix(0, plan.Oldest)); {
	case f.cold != 0:
		s.ColdRetention = f.cold
	case s.ColdURL != "" && plan.Oldest != math.MaxInt64 && age > s.ColdRetention+cold.Overstay(s):
		// Whole days, so that a repeated command asks for the same.
		longer := age.Truncate(24*time.Hour) + reprieve
		fmt.Fprintf(out, "The source's cold retention of %s would expire some of this data now, so the new cluster takes %s.\n",
			(*duration)(&s.ColdRetention), (*duration)(&longer))
		s.ColdRetention = longer
	}
	for _, lack := range plan.Lacks {
		fmt.Fprintln(out, "Not all can be restored:", lack)
	}
	if err := s.Validate(); err != nil {
		return request, usageError{err}
	}
	return request, nil
}

func describeRestored(out io.Writer, plan *cold.Plan) {
	which := "stamped"
	if plan.FromBackup {
		which = "that were acknowledged"
	}
	fmt.Fprintf(out, "The cluster is restored. It holds all points %s before %s.\n", which, instant(plan.Until))
	if plan.OnTimeUntil > plan.Until {
		grace := duration(catalog.Grace(plan.Portrait.Settings.LateWindow))
		fmt.Fprintf(out, "Up to %s it holds those that came within %s of their stamps.\n", instant(plan.OnTimeUntil), &grace)
	}
	if len(plan.Unknown) > 0 {
		fmt.Fprintf(out, "That leaves out %s, of which the bucket had no data. Any points there had not been sealed yet.\n", cluster.Named("group", plan.Unknown))
	}
	fmt.Fprintln(out, "Keep the source until `wattshed status` no longer says that the cluster reads from it, and its health is ok.")
}
