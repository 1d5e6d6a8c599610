package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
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
		Use:   "create NAME",
		Short: "Create a token and print it; it cannot be shown again",
		Args:  positional(1, 1, "a name for the token"),
		Example: "  wattshed token create collector-north --scope write --prefix north/ > north.token\n" +
			"  wattshed token create retailer --scope read --label retailer:R1",
	}
	scope := cmd.Flags().String("scope", "", "write, read, edit (reads, imports, replaces, labels and exchanges), monitor (metrics only) or admin (required)")
	var prefix singleValue
	cmd.Flags().Var(&prefix, "prefix", "limit the token to the meters whose ids start with this `text`")
	labels := cmd.Flags().StringArray("label", nil, "limit a read token to the time in which meters have this `name:value`; may be repeated")
	var lifetime duration
	cmd.Flags().Var(&lifetime, "expires", "end the token after this long, such as 12h or 90d (default: never)")
	cobra.CheckErr(cmd.MarkFlagRequired("scope"))
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		token := auth.NewToken()
		grant := api.TokenGrant{Scope: auth.Scope(*scope), Limit: auth.Limit{Prefix: prefix.text, Labels: *labels}, SHA256: auth.HashToken(token)}
		// An unset variable in a script must not make a token for all meters.
		if prefix.given && prefix.text == "" {
			return usagef("--prefix is empty; leave it out for a token that covers all meters")
		} else if err := grant.Check(grant.Scope); err != nil {
			return usageError{err}
		}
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
			fmt.Fprintln(out, "NAME\tSCOPE\tCREATED\tEXPIRES\tLIMIT")
			for _, token := range list.Tokens {
				fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\n", token.Name, token.Scope, formatOr(token.Created, "-"), formatOr(token.Expires, "never"), formatLimit(token.Limit))
			}
		})
	})
}

func formatLimit(limit auth.Limit) string {
	var parts []string
	if limit.Prefix != "" {
		parts = append(parts, fmt.Sprintf("prefix %q", limit.Prefix))
	}
	for _, label := range limit.Labels {
		parts = append(parts, fmt.Sprintf("label %q", label))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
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
		err := c.Call(cmd.Context(), http.MethodDelete, tokenPath(args[0]), nil, nil)
		if err == nil {
			warnOfUnreached(cmd, c, nil)
		}
		return err
	})
}
