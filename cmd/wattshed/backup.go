package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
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
			"backups older than --keep need. Deletes and shorter retentions are refused while it runs.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed backup --to https://s3.example.net/backups/grid",
	}
	to := cmd.Flags().String("to", "", "`URL` of the bucket, with a prefix if it is shared")
	abandon := cmd.Flags().String("abandon", "", "in place of a backup, give up the running one with this `id`, which the refusal of a delete names")
	patience := cmd.Flags().Duration("patience", time.Minute, "give up once it has failed for this long without progress")
	keep := duration(7 * 24 * time.Hour)
	cmd.Flags().Var(&keep, "keep", "keep an earlier backup for this long after the next one began; 0 keeps all")
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		switch {
		case (*to == "") == (*abandon == ""):
			return usagef("give either --to or --abandon")
		case *abandon != "":
			return abandonBackup(cmd, c, *abandon)
		}
		var b backup.Run
		b.URL, b.Keep = *to, time.Duration(keep)
		if err := backUp(cmd.Context(), c, &b, *patience, cmd.ErrOrStderr()); err != nil {
			leaveBackup(cmd.Context(), c, &b)
			return err
		}
		describeBackup(cmd.OutOrStdout(), &b)
		return nil
	})
}

func abandonBackup(cmd *cobra.Command, c *client.Client, id string) error {
	err := c.AbandonBackup(cmd.Context(), id)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Backup %s no longer holds up deletes. Unless it was whole already, it has failed.\n", id)
	}
	return err
}

// leaveBackup lets deletes go on at once after a failure or a signal. Otherwise they wait until control's lock lapses.
func leaveBackup(ctx context.Context, c *client.Client, b *backup.Run) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	if b.ID != "" {
		_ = c.AbandonBackup(ctx, b.ID)
	}
}

func describeBackup(out io.Writer, b *backup.Run) {
	lacks, tables := map[timeline.GroupID][]point.Span{}, ""
	disputes, unverified := 0, false
	for group, part := range b.Parts {
		disputes, unverified = disputes+part.Disputes, unverified || part.Unverified
		for _, lack := range part.Lacks {
			if lack.Until == catalog.LabelsUntil {
				table := "labels"
				if lack.Exchanges {
					table = "exchanges"
				}
				tables += fmt.Sprintf("It lacks the %s, since their file in the cold store is missing or corrupt. Run `wattshed %[1]s import --replace`, and back up again.\n", table)
			} else {
				lacks[group] = append(lacks[group], point.Span{From: lack.From, To: lack.Until})
			}
		}
	}
	fmt.Fprintf(out, "The backup is whole. It holds all that was acknowledged before %s%s%s", instant(b.Began), butFor(lacks), tables)
	if unverified {
		fmt.Fprintln(out, "That includes time that is unverified, since a node that is away may have more. A restore declares it as a loss that is not proven.\n"+
			"Back up again once reads no longer say `unverified`.")
	}
	if disputes > 0 {
		fmt.Fprintf(out, "It also has the other values of the points that are disputed (%d), and a restored cluster lists those under `wattshed disputes`.\n", disputes)
	}
	for _, id := range b.Borrowers {
		fmt.Fprintf(out, "A loan keeps the backup from which cluster %s is restored. If that is gone, run `wattshed loans --from %s --abandon %[1]s`.\n", id, b.URL)
	}
}

// butFor ends a sentence on what is held.
func butFor(lacks map[timeline.GroupID][]point.Span) string {
	if len(lacks) == 0 {
		return ".\n"
	}
	text := ", but for what is known to be lost:\n"
	for _, group := range slices.Sorted(maps.Keys(lacks)) {
		for _, span := range slices.Compact(lacks[group]) {
			text += fmt.Sprintf("  points of group %d stamped from %s", group, instant(span.From))
			if span.To == timeline.Open {
				text += " on\n"
			} else {
				text += " to " + instant(span.To+int64(time.Second)-1) + "\n"
			}
		}
	}
	return text
}

func instant(nanoseconds int64) string { return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339) }

func backUp(ctx context.Context, c *client.Client, b *backup.Run, patience time.Duration, progress io.Writer) error {
	// A group tells each failure once. troubled is when the first came since the last progress.
	var troubled time.Time
	shown, trouble := time.Now(), ""
	for most := int64(0); !b.Whole; time.Sleep(backupPause) {
		var next backup.Run
		err := c.Call(ctx, http.MethodPost, "/v1/backup", b, &next)
		refusal, answered := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			*b = next
		case b.ID == "" || ctx.Err() != nil || answered && refusal.Status != http.StatusServiceUnavailable && refusal.Status != http.StatusPreconditionFailed:
			return err
		default:
			b.Trouble = err.Error()
		}
		if b.DoneBytes > most {
			trouble, most = "", b.DoneBytes
		}
		switch {
		case b.Trouble == "":
		case trouble == "":
			trouble, troubled = b.Trouble, time.Now()
		case time.Since(troubled) <= patience:
			trouble = b.Trouble
		case b.Recorded:
			return nil // Only the pruning is left, and the next backup does that.
		default:
			return fmt.Errorf("the backup is not whole, and the same command resumes it: %s", b.Trouble)
		}
		if time.Since(shown) > progressEvery {
			shown = time.Now()
			fmt.Fprintf(progress, "%s of %s are there, and %d groups are still at it. %s\n",
				humanize.IBytes(uint64(b.DoneBytes)), humanize.IBytes(uint64(b.TotalBytes)), len(b.Pending), trouble)
		}
	}
	return nil
}
