package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func newCheckColdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check-cold",
		Short: "Check that the bucket holds all of the cold tier",
		Long: "Check that the bucket holds every object that the cluster at --url knows that it has put there. With only a\n" +
			"--cold-url the check needs no running cluster, and goes by the manifests in the bucket. It only reads, and\n" +
			"fails if anything is missing or damaged.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed check-cold --deep\n  wattshed check-cold --cold-url http://127.0.0.1:9086/wattshed",
	}
	check := &coldCheck{conn: addConnectionFlags(cmd), asOf: addAsOfFlag(cmd)}
	cmd.Flags().StringVar(&check.url, "cold-url", "", "`URL` of the bucket, if not the one in the cluster's settings")
	cmd.Flags().BoolVar(&check.deep, "deep", false, "read back and decode every byte, instead of comparing sizes")
	site := cmd.Flags().Uint64("site", 0, "`number` of the copy whose manifests count, if several have written to the cold URL")
	show := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("site") {
			check.site = site
		}
		run := check.againstCluster
		// The environment or a settings file may name the cluster for every command.
		router, bucket := cmd.Flag("url"), cmd.Flag("cold-url")
		if check.url != "" && (!router.Changed || onCommandLine(bucket) && !onCommandLine(router)) {
			run = check.againstManifests
			fmt.Fprintln(cmd.ErrOrStderr(), "Going by the bucket's own manifests. Only a check with --url finds a lost folder or an old copy.")
		} else if onCommandLine(cmd.Flag("as-of")) {
			return usagef("--as-of needs a --cold-url, and no --url")
		}
		reports, err := run(cmd.Context())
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

type coldCheck struct {
	conn *connection
	url  string
	deep bool
	site *uint64
	asOf *time.Time
}

// openArchive reaches the bucket that a flag names.
func openArchive(url, flag string, conn *connection) (*backup.Archive, error) {
	roots, err := auth.TrustedRoots(conn.caFile)
	if err != nil {
		return nil, err
	}
	objects, err := bucket.OpenS3(url, roots)
	if err != nil {
		return nil, usagef("%s: %w", flag, err)
	}
	archive := backup.NewArchive(sched.Real{}, objects)
	archive.Open = func(url string) (bucket.Bucket, error) { return bucket.OpenS3(url, roots) }
	return archive, nil
}

func (c *coldCheck) againstManifests(context.Context) ([]backup.GroupReport, error) {
	archive, err := openArchive(c.url, "--cold-url", c.conn)
	if err != nil {
		return nil, err
	}
	archive.Site = c.site
	return archive.CheckAsOf(lastOfSecond(*c.asOf), c.deep)
}

func (c *coldCheck) againstCluster(ctx context.Context) ([]backup.GroupReport, error) {
	router, err := c.conn.openToManage()
	if err != nil {
		return nil, err
	}
	defer router.Close()
	var known api.ColdTier
	if err := router.Call(ctx, http.MethodGet, "/v1/cold", nil, &known); err != nil {
		return nil, err
	}
	if known.URL == "" {
		return nil, errors.New("the cluster has no cold store")
	}
	archive, err := openArchive(cmp.Or(c.url, known.URL), "--cold-url", c.conn)
	if err != nil {
		return nil, err
	}
	if c.url == "" || c.url == known.URL {
		archive.AskLeader = func(folder string, q backup.ReadBackQuestion) (answer backup.ReadBackAnswer, _ error) {
			err := router.Call(ctx, http.MethodPost, "/v1/cold/"+path.Base(folder)+"/read-back", q, &answer)
			return answer, err
		}
	}
	var folders []string
	for _, group := range known.Groups {
		folders = append(folders, objstore.Folder(known.Cluster, group))
	}
	return archive.CheckAgainst(known.Cluster, folders, func(folder string) (*catalog.Catalog, error) {
		var encoded json.RawMessage
		if err := router.Call(ctx, http.MethodGet, "/v1/cold/"+path.Base(folder), nil, &encoded); err != nil {
			return nil, fmt.Errorf("asking for the catalog of %s: %w", folder, err)
		}
		return catalog.Decode(encoded)
	}, c.deep)
}

func describeCold(out io.Writer, reports []backup.GroupReport) {
	if len(reports) == 0 {
		fmt.Fprintln(out, "The bucket holds no cold data.")
		return
	}
	if r := reports[0]; r.Began != 0 {
		fmt.Fprintf(out, "The newest whole backup began at %s.\n", instant(r.Began))
		describePassedOver(out, r.Unfinished)
	}
	fmt.Fprintln(out, "CLUSTER/GROUP\tSEGMENTS\tPOINTS\tSUMMARIES\tSIZE\tHOT COPIES\tUNLISTED\tPROBLEMS")
	for _, r := range reports {
		fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d\n", r.Folder, r.Segments, humanize.Comma(r.Points), humanize.Comma(r.Rows),
			humanize.IBytes(uint64(r.SummaryBytes+r.RawBytes)), humanize.IBytes(uint64(r.HotBytes)), humanize.IBytes(uint64(r.Unlisted)), len(r.Problems))
	}
	for _, r := range reports {
		if r.Rival != "" {
			fmt.Fprintln(out, "A copy of the cluster has written", r.Rival)
		}
		for _, problem := range r.Problems {
			fmt.Fprintln(out, problem)
		}
	}
}

func coldVerdict(reports []backup.GroupReport) error {
	problems := 0
	for _, r := range reports {
		problems += len(r.Problems)
	}
	if problems > 0 {
		return fmt.Errorf("the check found damage in %d places; restore those objects from the bucket's versions or a copy; in a backup, remove them and back up again", problems)
	}
	return nil
}
