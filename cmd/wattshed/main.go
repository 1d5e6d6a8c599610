// A read names each of its meters in a parameter, and Go takes only 10,000 by default.
//go:debug urlmaxqueryparams=200000

// Command wattshed is the Wattshed database: its servers, its clients and its benchmark.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// The groups in which the help lists the commands.
const (
	groupRun    = "run"
	groupData   = "data"
	groupManage = "manage"
)

// The exit statuses of a command that did not succeed.
const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to finish. A second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(execute(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "wattshed",
		Short: "A distributed time-series database for smart meters",
		Long: "Wattshed stores smart-meter readings in replicated partitions that split, merge and move\n" +
			"while it takes writes. To see it work, run `wattshed demo`.",
		Version:           version(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: prepareFlags,
	}
	root.PersistentFlags().String(configFlag, "", "YAML `file` of flag values; the command line and WATTSHED_* variables override it")
	root.SetFlagErrorFunc(explainFlagError)
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupData, Title: "Write and read:"},
		&cobra.Group{ID: groupManage, Title: "Manage a cluster:"},
	)
	root.AddCommand(
		newDemoCommand(),
		newUpCommand(),
		newNodeCommand(),
		newInitCommand(),
		newRestoreCommand(),
		newColdStoreCommand(),
		newCredentialsCommand(),
		newBenchCommand(),

		newWriteCommand(), newImportCommand(), newConsumeCommand(),
		newQueryCommand(),
		newSQLCommand(),
		newExportCommand(),
		newLabelsCommand(),
		newExchangesCommand(),
		newDeleteCommand(),
		newEditsCommand(),
		newDisputesCommand(),

		newStatusCommand(),
		newBackupCommand(),
		newCheckColdCommand(),
		newLoansCommand(),
		newSitesCommand(),
		newHistoriesCommand(),
		newPartitionsCommand(),
		newSchemesCommand(),
		newSplitCommand(),
		newMergeCommand(),
		newMoveCommand(),
		newRetireCommand(),
		newMaintenanceCommand(),
		newAcceptClocksCommand(),
		newRecoverCommand(),
		newSettingsCommand(),
		newQueriesCommand(),
		newTokenCommand(),
		newRevokeCommand(),
	)
	hideUnsetDefaults(root)
	return root
}

// execute runs the command line, reports its error and returns the exit status.
func execute(ctx context.Context, root *cobra.Command) int {
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "wattshed: %v\n", withHint(err))
	if !errors.As(err, new(usageError)) && cmd.HasParent() {
		return exitFailure
	}
	if cmd.Example != "" {
		fmt.Fprintf(root.ErrOrStderr(), "For example:\n%s\n", cmd.Example)
	}
	fmt.Fprintf(root.ErrOrStderr(), "Try `%s --help`.\n", cmd.CommandPath())
	return exitUsage
}

// version is what the Go toolchain recorded from the checkout: a tag, or a commit and its date.
func version() string {
	info, _ := debug.ReadBuildInfo()
	return info.Main.Version + " (" + info.GoVersion + ")"
}
