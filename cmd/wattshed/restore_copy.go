package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// With no loan, nothing keeps the source's cluster from deleting what the new one has yet to copy. Such a restore is therefore over
// only once control has seen that every replica has its own copy.

// hasLoan reports whether an earlier run of the restore has left a loan in the source.
func hasLoan(source *backup.Archive, borrower string) (bool, error) {
	borrowers, err := source.Borrowers()
	return slices.ContainsFunc(borrowers, func(b backup.Borrower) bool { return b.Cluster == borrower }), err
}

func coldTierOf(ctx context.Context, c *client.Client) (tier api.ColdTier, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/cold", nil, &tier)
	return tier, err
}

// awaitCopy returns once a restored cluster no longer needs its source. It gives up if an object of that is gone.
func awaitCopy(cmd *cobra.Command, conn *connection, end time.Time) error {
	const lookEvery = 500 * time.Millisecond
	c, err := conn.openToManage()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithDeadline(cmd.Context(), end)
	defer cancel()
	cmd.PrintErrln("The cluster serves. No loan protects its source, so the restore goes on until all is copied.")
	for ; ctx.Err() == nil; time.Sleep(lookEvery) {
		// A cluster that cannot answer now may do so at the next look.
		if tier, err := coldTierOf(ctx, c); err == nil && len(tier.Borrowing) == 0 {
			return nil
		}
		if damage := coldDamage(ctx, c); damage != "" {
			return fmt.Errorf("the cluster has formed, but is not whole: %s", damage)
		}
	}
	return errors.New("the cluster has formed, but has not copied all yet; keep the source's cluster stopped, and run the command again")
}

func coldDamage(ctx context.Context, c *client.Client) string {
	status, err := c.Status(ctx)
	if err != nil {
		return ""
	}
	if i := slices.IndexFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "cold_damaged" }); i >= 0 {
		return status.Problems[i].Message
	}
	return ""
}
