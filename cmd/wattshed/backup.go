package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

const (
	backupPause   = 100 * time.Millisecond
	progressEvery = 5 * time.Second
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Copy everything to another bucket",
		Long: "Backup has the stores copy all that was acknowledged before it began. It copies only what the bucket\n" +
			"lacks, so running it again resumes or renews it. Once it is whole, it deletes what only\n" +
			"backups older than --keep need.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed backup --to https://s3.example.net/backups/grid",
	}
	to := cmd.Flags().String("to", "", "`URL` of the bucket, with a prefix if it is shared (required)")
	patience := cmd.Flags().Duration("patience", time.Minute, "give up once it has failed for this long without progress")
	keep := duration(7 * 24 * time.Hour)
	cmd.Flags().Var(&keep, "keep", "keep an earlier backup for this long after the next one began; 0 keeps all")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		var b api.Backup
		b.URL, b.Keep = *to, time.Duration(keep)
		if err := backUp(cmd.Context(), c, &b, *patience, cmd.ErrOrStderr()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The backup is whole. It holds all that was acknowledged before %s.\n", instant(b.Began))
		return nil
	})
}

func instant(nanoseconds int64) string { return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339) }

func backUp(ctx context.Context, c *client.Client, b *api.Backup, patience time.Duration, progress io.Writer) error {
	shown, untroubled := time.Now(), time.Now()
	for most := int64(0); !b.Whole; time.Sleep(backupPause) {
		var next api.Backup
		err := c.Call(ctx, http.MethodPost, "/v1/backup", b, &next)
		refusal, answered := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			*b = next
		case b.ID == "" || ctx.Err() != nil || answered && refusal.Status != http.StatusServiceUnavailable:
			return err
		default:
			b.Trouble = err.Error()
		}
		if b.Trouble == "" || b.DoneBytes > most {
			untroubled, most = time.Now(), max(most, b.DoneBytes)
		}
		if time.Since(untroubled) > patience {
			return fmt.Errorf("the backup is not whole, and the same command resumes it: %s", b.Trouble)
		}
		if time.Since(shown) > progressEvery {
			shown = time.Now()
			fmt.Fprintf(progress, "%s of %s are there, and %d groups are still at it. %s\n",
				humanize.IBytes(uint64(b.DoneBytes)), humanize.IBytes(uint64(b.TotalBytes)), len(b.Pending), b.Trouble)
		}
	}
	return nil
}
