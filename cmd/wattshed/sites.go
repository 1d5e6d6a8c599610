package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newSitesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sites",
		Short: "List the copies of a cluster that have used its bucket, or say where it has moved",
		Long: "A cluster whose nodes all have new addresses is at a new site. It cannot tell whether it has moved or is a drill\n" +
			"on copied disks, so it deletes nothing older from the cold store until you make its site the home. Do that only\n" +
			"if the other sites will never run or be restored again. This needs no running cluster.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed sites --cold-url https://s3.example.net/grid\n" +
			"  wattshed sites --cold-url https://s3.example.net/grid --home 7310595013411904421",
	}
	conn := addConnectionFlags(cmd)
	url := cmd.Flags().String("cold-url", "", "`URL` of the cluster's cold store (required)")
	home := cmd.Flags().Uint64("home", 0, "`number` of the site that is now the cluster")
	show := addJSONFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("cold-url"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		archive, err := openArchive(*url, "--cold-url", conn)
		if err == nil && cmd.Flags().Changed("home") {
			err = archive.MoveHome(*home)
		}
		if err != nil {
			return err
		}
		sites, err := archive.Sites()
		if err != nil {
			return err
		}
		return show(sites, func(out io.Writer) {
			fmt.Fprintln(out, "SITE\tLAST WROTE\tHOME")
			for _, s := range sites {
				fmt.Fprintf(out, "%d\t%s\t%t\n", s.Site, instant(s.Written), s.Home)
			}
		})
	}
	return cmd
}
