package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "token",
		Short:   "Create, list and revoke the tokens that clients use",
		GroupID: groupManage,
		Args:    positional(0, 0, "one of the commands create, list and revoke"),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return cmd
}

func tokenPath(name string) string { return "/v1/tokens/" + url.PathEscape(name) }

func newTokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a token and print it; it cannot be shown again",
		Args:    positional(1, 1, "a name for the token"),
		Example: "  wattshed token create collector-north --scope write > north.token",
	}
	scope := cmd.Flags().String("scope", "", "write, read, monitor (metrics only) or admin (required)")
	var lifetime duration
	cmd.Flags().Var(&lifetime, "expires", "end the token after this long, such as 12h or 90d (default: never)")
	cobra.CheckErr(cmd.MarkFlagRequired("scope"))
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		token := auth.NewToken()
		grant := api.TokenGrant{Scope: auth.Scope(*scope), SHA256: auth.HashToken(token)}
		if cmd.Flags().Changed("expires") {
			grant.Expires = time.Now().Add(time.Duration(lifetime))
		}
		if err := c.Call(cmd.Context(), http.MethodPut, tokenPath(args[0]), grant, nil); err != nil {
			return err
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), token)
		return err
	})
}

func newTokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: noArguments}
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		var list api.TokenList
		if err := c.Call(cmd.Context(), http.MethodGet, "/v1/tokens", nil, &list); err != nil {
			return err
		}
		return show(list, func(out io.Writer) {
			fmt.Fprintln(out, "NAME\tSCOPE\tCREATED\tEXPIRES")
			for _, token := range list.Tokens {
				fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", token.Name, token.Scope, formatOr(token.Created, "-"), formatOr(token.Expires, "never"))
			}
		})
	})
}

func formatOr(t time.Time, unset string) string {
	if t.IsZero() {
		return unset
	}
	return formatInstant(t)
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "Revoke a token on every node, and stop its queries", Args: positional(1, 1, "the name of one token")}
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		return c.Call(cmd.Context(), http.MethodDelete, tokenPath(args[0]), nil, nil)
	})
}
