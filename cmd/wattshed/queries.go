package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

func newQueriesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "queries", Short: "List the queries that the routers are running, or stop one", GroupID: groupManage, Args: noArguments}
	stop := cmd.Flags().String("stop", "", "stop the query with this `ID`")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		if cmd.Flags().Changed("stop") {
			return c.Call(cmd.Context(), http.MethodDelete, "/v1/queries/"+url.PathEscape(*stop), nil, nil)
		}
		var list api.QueryList
		if err := c.Call(cmd.Context(), http.MethodGet, "/v1/queries", nil, &list); err != nil {
			return err
		}
		return show(list, func(out io.Writer) {
			fmt.Fprintln(out, "ID\tNODE\tTOKEN\tCLIENT\tBEGAN\tQUERY")
			for _, q := range list.Queries {
				fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\n", q.ID, q.Node, q.Token, q.Client, formatInstant(q.Began), q.Query)
			}
			for _, router := range list.Silent {
				fmt.Fprintf(out, "Router %s did not answer.\n", router)
			}
		})
	})
}
