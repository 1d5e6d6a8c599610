package main

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

func newCheckColdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check-cold",
		Short: "Check the cold tier's objects against its manifests",
		Long: "Check that the bucket holds every object that the replica groups' newest manifests name. The check\n" +
			"only reads, and needs no running cluster. It fails if anything is missing or damaged.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed check-cold --cold-url http://127.0.0.1:9086/wattshed --deep",
	}
	url := cmd.Flags().String("cold-url", "", "`URL` of the cluster's bucket, as its settings show it (required)")
	caFile := cmd.Flags().String("ca", "", "PEM `file` of an authority to trust for HTTPS, such as the cluster's ca.crt")
	deep := cmd.Flags().Bool("deep", false, "read back and decode every byte, instead of comparing sizes")
	show := addJSONFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		roots, err := auth.TrustedRoots(*caFile)
		if err != nil {
			return err
		}
		objects, err := bucket.OpenS3(*url, roots)
		if err != nil {
			return usagef("--cold-url: %w", err)
		}
		reports, err := cold.NewTier(sched.Real{}, objects, 0).Check(*deep)
		if err != nil {
			return err
		}
		if err := show(reports, func(out io.Writer) { describeCold(out, reports) }); err != nil {
			return err
		}
		return coldVerdict(reports)
	}
	return cmd
}

func describeCold(out io.Writer, reports []cold.GroupReport) {
	if len(reports) == 0 {
		fmt.Fprintln(out, "The bucket holds no cold data.")
		return
	}
	fmt.Fprintln(out, "CLUSTER/GROUP\tSEGMENTS\tPOINTS\tSUMMARIES\tSIZE\tUNLISTED\tPROBLEMS")
	for _, r := range reports {
		fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\t%s\t%d\n", r.Folder, r.Segments, humanize.Comma(r.Points), humanize.Comma(r.Rows),
			humanize.IBytes(uint64(r.SummaryBytes+r.RawBytes)), humanize.IBytes(uint64(r.Unlisted)), len(r.Problems))
	}
	for _, r := range reports {
		for _, problem := range r.Problems {
			fmt.Fprintln(out, problem)
		}
	}
}

func coldVerdict(reports []cold.GroupReport) error {
	problems := 0
	for _, r := range reports {
		problems += len(r.Problems)
	}
	if problems > 0 {
		return fmt.Errorf("the check found damage in %d places; restore those objects from the bucket's versions or a backup", problems)
	}
	return nil
}
