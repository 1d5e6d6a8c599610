package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func newLoansCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "loans",
		Short: "List or release the loans that restores have left in a bucket",
		Long: "A restore leaves a loan in its source, which keeps what the new cluster has yet to copy from being deleted.\n" +
			"That cluster releases it once it has copied all. If its key may not, --release does so, after asking the\n" +
			"cluster at --url. --abandon ends a loan that may still be needed, and is for a cluster that is gone.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed loans --from https://s3.example.net/backups/grid\n" +
			"  wattshed loans --from https://s3.example.net/backups/grid --abandon 5c1e0a9d27b3f864",
	}
	conn := addConnectionFlags(cmd)
	from := cmd.Flags().String("from", "", "`URL` of the backups, or a cluster's cold URL (required)")
	release := cmd.Flags().String("release", "", "`id` of the restored cluster at --url, whose loan is to end if it has copied all")
	abandon := cmd.Flags().StringSlice("abandon", nil, "`ids` of restored clusters whose loans are to end, though they may then lose what they have yet to copy")
	show := addJSONFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		source, err := openArchive(*from, "--from", conn)
		if err != nil {
			return err
		}
		borrowers, err := source.Borrowers()
		ids := *abandon
		if *release != "" {
			ids = append(ids, *release)
		}
		if err == nil && slices.ContainsFunc(borrowers, func(b backup.Borrower) bool { return b.Cluster == *release }) {
			err = checkCopied(cmd.Context(), conn, *release)
		}
		if err == nil {
			borrowers, err = releaseLoans(source, borrowers, ids)
		}
		if err != nil {
			return err
		}
		return show(borrowers, func(out io.Writer) { describeBorrowers(out, borrowers) })
	}
	return cmd
}

// checkCopied fails unless a restored cluster itself says that it no longer needs its loans.
func checkCopied(ctx context.Context, conn *connection, id string) error {
	c, err := conn.openToManage()
	if err != nil {
		return err
	}
	defer c.Close()
	tier, err := coldTierOf(ctx, c)
	var doubt string
	switch {
	case err != nil:
		doubt = fmt.Sprintf("no cluster at --url says that it has copied all (%v)", err)
	case tier.Cluster != id:
		doubt = "the cluster at --url is another"
	case len(tier.Groups) == 0 || len(tier.Borrowing) > 0:
		doubt = "the cluster has not copied all yet"
	default:
		return nil
	}
	return fmt.Errorf("nothing was released, since %s\nIf cluster %s is gone, or may lose what it has yet to copy, give --abandon %[2]s in place of --release", doubt, id)
}

// releaseLoans returns the borrowers that are left. It releases nothing if one of the ids has no loan.
func releaseLoans(source *backup.Archive, borrowers []backup.Borrower, ids []string) ([]backup.Borrower, error) {
	var loans []string
	for _, id := range ids {
		i := slices.IndexFunc(borrowers, func(b backup.Borrower) bool { return b.Cluster == id })
		if i < 0 {
			return nil, fmt.Errorf("the bucket has no loan to %q; with only --from, the command lists those that it has", id)
		}
		loans = append(loans, borrowers[i].Loans...)
	}
	for _, loan := range loans {
		if err := backup.Release(source.Bucket.Bucket, loan); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(borrowers, func(b backup.Borrower) bool { return slices.Contains(ids, b.Cluster) }), nil
}

func describeBorrowers(out io.Writer, borrowers []backup.Borrower) {
	if len(borrowers) == 0 {
		fmt.Fprintln(out, "The bucket has no loans.")
		return
	}
	fmt.Fprintln(out, "CLUSTER\tGROUPS\tTAKEN\tRESTORED THROUGH")
	for _, b := range borrowers {
		taken := "-"
		if b.Taken != 0 {
			taken = instant(b.Taken)
		}
		fmt.Fprintf(out, "%s\t%d\t%s\t%s\n", b.Cluster, len(b.Loans), taken, cmp.Or(b.Router, "-"))
	}
}

// host returns the address of the first router, without any credentials that its URL has.
func (c *connection) host() string {
	if u, err := url.Parse(c.urls[0]); err == nil {
		return u.Host
	}
	return ""
}
