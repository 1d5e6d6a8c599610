package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// reprieve is how long a restored cluster keeps history that its source's retention would expire at once.
const reprieve = 7 * 24 * time.Hour

const withoutLoanHelp = "write nothing to the source, and succeed only once all is copied, since its cluster may delete history meanwhile"

type restoreFlags struct {
	from, cluster, coldURL string
	stores, replicas       int
	hot, cold, timeout     time.Duration
	withoutLoan            bool
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Form a cluster from a backup, or from a lost cluster's bucket",
		Long: "Restore takes the place of init, on empty nodes at any addresses. It returns once the cluster serves.\n" +
			"The stores read from the source until they have copied it. A loan, which restore writes there, keeps\n" +
			"what they need from being deleted until then.",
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
	asOf := addAsOfFlag(cmd)
	site := flags.Uint64("site", 0, "`number` of the copy to restore, if several have written to the cold URL; restore names them")
	flags.BoolVar(&f.withoutLoan, "without-loan", false, withoutLoanHelp)
	flags.DurationVar(&f.timeout, "timeout", 24*time.Hour, "stop waiting after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cobra.CheckErr(cmd.MarkFlagRequired("stores"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		source, err := openArchive(f.from, "--from", conn)
		if err != nil {
			return err
		}
		if flags.Changed("site") {
			source.Site = site
		}
		plan, err := source.PlanRestore(f.from, f.cluster, lastOfSecond(*asOf))
		if err != nil {
			return err
		}
		return f.restore(cmd, conn, source, plan)
	}
	return cmd
}

func addAsOfFlag(cmd *cobra.Command) *time.Time {
	return cmd.Flags().Time("as-of", time.Time{}, []string{time.RFC3339},
		"take the last backup that began, or the last history that ended, by this time, in RFC 3339 (default the newest)")
}

// lastOfSecond returns the last nanosecond of a time that was printed to the second, or math.MaxInt64 for no time.
func lastOfSecond(t time.Time) int64 {
	if t.IsZero() {
		return math.MaxInt64
	}
	return t.Add(time.Second).UnixNano() - 1
}

// restore takes the loans of a plan, and then forms the cluster.
func (f *restoreFlags) restore(cmd *cobra.Command, conn *connection, source *backup.Archive, plan *backup.Plan) error {
	end := time.Now().Add(f.timeout)
	f.dropFilledRetentions(cmd)
	f.dropUnaskedColdStore(cmd, plan)
	request, err := f.request(plan, cmd.OutOrStdout())
	if err != nil {
		return err
	}
	var target cluster.Beginning
	err = whileNodesStart(cmd, conn, f.timeout, func(ctx context.Context, api *client.Client) error {
		return api.Call(ctx, http.MethodPost, "/v1/init/begin", nil, &target)
	})
	if err != nil {
		return err
	}
	// An earlier run that made the groups has taken the loans, and the stores may have released some since.
	borrows := !f.withoutLoan && !target.HasGroups
	if borrows {
		err = source.Borrow(plan, target.Cluster, catalog.Loan{Taken: time.Now().UnixNano(), Router: conn.host()})
	}
	if errors.Is(err, backup.ErrNoLoan) {
		err = fmt.Errorf("%w\nIts cluster could then delete what the new one has yet to copy. Give a key that may write there. Or keep that "+
			"cluster stopped until all is copied, and give --without-loan", err)
	}
	if err == nil {
		err = awaitSilence(cmd, source, plan)
	}
	if err != nil {
		if borrows && source.Return(plan, target.Cluster) != nil {
			f.describeLoan(cmd.ErrOrStderr(), target.Cluster)
		}
		return err
	}
	err = formInSteps(cmd, conn, request, source, plan, time.Until(end))
	if err == nil && errors.Is(source.CheckStill(plan), backup.ErrSourceRuns) {
		err = fmt.Errorf("the new cluster has formed, but %w", backup.ErrSourceRuns)
	}
	lent := borrows
	if err == nil && !borrows && !f.withoutLoan {
		lent, err = hasLoan(source, target.Cluster)
	}
	if err == nil && !lent {
		err = awaitCopy(cmd, conn, end)
	}
	if err == nil {
		describeRestored(cmd.OutOrStdout(), plan)
		describeSource(cmd.OutOrStdout(), lent)
	}
	if borrows {
		f.describeLoan(cmd.OutOrStdout(), target.Cluster)
	}
	return err
}

func (f *restoreFlags) describeLoan(out io.Writer, borrower string) {
	fmt.Fprintf(out, "A loan keeps the source's objects until the new cluster has copied them. If you discard that cluster first, run\n"+
		"  wattshed loans --from %s --abandon %s\n", f.from, borrower)
}

// dropFilledRetentions leaves it to the command line to override a retention. A settings file has those with which the source
// was formed, and they may have been made longer since.
func (f *restoreFlags) dropFilledRetentions(cmd *cobra.Command) {
	drop := func(name string, value *time.Duration) {
		if flag := cmd.Flag(name); flag.Changed && !onCommandLine(flag) {
			fmt.Fprintf(cmd.ErrOrStderr(), "The source's %s holds, since only the command line can override it.\n", strings.ReplaceAll(name, "-", " "))
			*value = 0
		}
	}
	drop("hot-retention", &f.hot)
	drop("cold-retention", &f.cold)
}

// dropUnaskedColdStore keeps a source with no cold store as it is, since adding one switches the retentions on. Only the command line
// can add one, and it must also name the hot retention if points would lose their resolution at once.
func (f *restoreFlags) dropUnaskedColdStore(cmd *cobra.Command, plan *backup.Plan) {
	source := &plan.Portrait.Settings
	losesNone := plan.OldestHot >= time.Now().Add(-source.HotRetention).UnixNano()
	if source.ColdURL != "" || f.coldURL == "" || onCommandLine(cmd.Flag("cold-url")) && (f.hot != 0 || losesNone) {
		return
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The source had no cold store, and kept every point at full resolution, so the new cluster does too. To add one, run\n"+
		"  wattshed settings --cold-url %s\n", f.coldURL)
	f.coldURL = ""
}

// awaitSilence makes sure that the source is not the bucket of a cluster that still runs.
func awaitSilence(cmd *cobra.Command, source *backup.Archive, plan *backup.Plan) error {
	const lookEvery = 2 * time.Second
	wait := plan.Silence(time.Now().UnixNano())
	if wait > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "The source was written lately. Waiting %v to see that its cluster has stopped.\n", wait.Round(time.Second))
	}
	for end := time.Now().Add(wait); ; {
		select {
		case <-cmd.Context().Done():
			return cmd.Context().Err()
		case <-time.After(min(lookEvery, time.Until(end))):
		}
		last := !time.Now().Before(end)
		if err := source.CheckStill(plan); err != nil || last {
			return err
		}
	}
}

func formInSteps(cmd *cobra.Command, conn *connection, request cluster.InitRequest, source *backup.Archive, plan *backup.Plan, timeout time.Duration) error {
	end := time.Now().Add(timeout)
	folded, err := source.FoldedSchemes(plan)
	if err != nil {
		return err
	}
	if past := plan.Portrait.Past; past != nil && len(folded) == 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "The source lacks the first %d schemes in full, so their time takes no import or correction, and its listings are partial. All its points can be read.\n", past.Version)
	}
	steps, err := plan.Steps(folded)
	for i := 0; i < len(steps) && err == nil; i++ {
		request.Restore = steps[i]
		err = formCluster(cmd, conn, request, time.Until(end))
	}
	return err
}

// request takes the source's settings, and says where it departs from them unasked.
func (f *restoreFlags) request(plan *backup.Plan, out io.Writer) (request cluster.InitRequest, err error) {
	request = cluster.InitRequest{Settings: plan.Portrait.Settings, Stores: f.stores}
	s := &request.Settings
	if s.ColdURL != "" && f.coldURL == "" {
		return request, usagef("the source had a cold store, so the new cluster needs a --cold-url of its own, such as %s-restored", strings.TrimSuffix(f.from, "/"))
	}
	s.ColdURL = f.coldURL
	switch {
	case f.replicas != 0:
		s.Replicas = f.replicas
	case s.Replicas > f.stores && f.stores > 0:
		fmt.Fprintf(out, "The source kept %d replicas, and %d stores can keep only %[2]d.\n", s.Replicas, f.stores)
		s.Replicas = f.stores
	}
	now := time.Now()
	if f.hot != 0 {
		if edge := now.Add(-f.hot).UnixNano(); s.ColdURL != "" && !s.KeepRaw && plan.OldestHot < edge {
			fmt.Fprintf(out, "Under that hot retention, the points from %s to %s lose their full resolution now.\n", instant(plan.OldestHot), instant(edge))
		}
		s.SetHotRetention(f.hot)
	}
	switch age := now.Sub(time.Unix(0, plan.Oldest)); {
	case f.cold != 0:
		if edge := now.Add(-f.cold).UnixNano(); s.ColdURL != "" && plan.Oldest < edge {
			fmt.Fprintf(out, "Under that cold retention, the history from %s to %s expires now.\n", instant(plan.Oldest), instant(edge))
		}
		s.ColdRetention = f.cold
	case s.ColdURL != "" && plan.Oldest != math.MaxInt64 && age > s.ColdRetention+cold.Overstay(s):
		// Whole days, so that a repeated command asks for the same.
		longer := age.Truncate(24*time.Hour) + reprieve
		fmt.Fprintf(out, "The source's cold retention of %s would expire some of this data now, so the new cluster takes %s.\n",
			(*duration)(&s.ColdRetention), (*duration)(&longer))
		s.ColdRetention = longer
	}
	describePassedOver(out, plan.Unfinished)
	for _, site := range plan.RivalSites {
		fmt.Fprintf(out, "Another copy of the cluster wrote to the bucket, and its points are left out. To restore that one, give --site %d.\n", site)
	}
	for _, lack := range plan.Lacks {
		fmt.Fprintln(out, "Not all can be restored:", lack)
	}
	if err := s.Validate(); err != nil {
		return request, usageError{err}
	}
	return request, nil
}

func describePassedOver(out io.Writer, unfinished int64) {
	if unfinished != 0 {
		fmt.Fprintf(out, "A later backup, which began at %s, is not finished, and is passed over.\n", instant(unfinished))
	}
}

func describeRestored(out io.Writer, plan *backup.Plan) {
	which := "stamped"
	if plan.FromBackup {
		which = "that were acknowledged"
	}
	lost := map[timeline.GroupID][]point.Span{}
	maps.Copy(lost, plan.Unreadable)
	for group, losses := range plan.Portrait.Losses {
		for _, loss := range losses {
			lost[group] = append(lost[group], point.Span{From: loss.From, To: loss.Until})
		}
	}
	fmt.Fprintf(out, "The cluster is restored. It holds all points %s before %s%s", which, instant(plan.Until), butFor(lost))
	if plan.OnTimeUntil > plan.Until {
		grace := duration(catalog.Grace(plan.Portrait.Settings.LateWindow))
		fmt.Fprintf(out, "Up to %s it holds those that came within %s of their stamps.\n", instant(plan.OnTimeUntil), &grace)
	}
	if plan.LateUntil != 0 {
		fmt.Fprintf(out, "That leaves out late points and edits that were acknowledged from %s on. They may bear any hot time, so all of that is in the known loss.\n", instant(plan.LateUntil))
	}
	for _, number := range plan.LaterDeletes {
		fmt.Fprintf(out, "That leaves out what delete %d erased while the backup ran. An earlier backup has it.\n", number)
	}
	if len(plan.Unknown) > 0 {
		fmt.Fprintf(out, "That leaves out %s, of which the bucket had no data. Any points there had not been sealed yet.\n", cluster.Named("group", plan.Unknown))
	}
	if len(plan.CutOffs) > 0 {
		fmt.Fprintln(out, "Whatever the old cluster took after that is a known loss, and reads of that time and of the present say so. Once the\n"+
			"collectors have sent again what they have, run `wattshed recover --accept-loss`.")
	}
	if plan.LacksRevocations {
		fmt.Fprintln(out, "An earlier release wrote the source, and kept no revocations in it. Revoke again any host that was revoked.")
	}
	for _, url := range plan.Borrows {
		fmt.Fprintf(out, "The source had not finished its own restore, so %s is a source too. It may have hot points that this one lacks.\n", url)
	}
}

func describeSource(out io.Writer, lent bool) {
	if lent {
		fmt.Fprintln(out, "Keep the source until `wattshed status` no longer says that the cluster reads from it, and its health is ok.")
	} else {
		fmt.Fprintln(out, "All is copied, and the cluster no longer needs the source.")
	}
}
