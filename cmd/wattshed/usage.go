package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// usageError is a mistake in the command line. It is reported with an example and exit status 2.
type usageError struct{ error }

func usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// positional accepts from least to most arguments, and otherwise says what the command takes.
func positional(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return usagef("%s takes %s, but got %q", cmd.Name(), what, args)
		}
		return nil
	}
}

// noArguments is for commands that take only flags.
var noArguments = positional(0, 0, "only flags")

// hideUnsetDefaults keeps the help of cmd and its subcommands from showing "not given" as a default of 0s or [].
// pflag does that only for the types of flag that it knows.
func hideUnsetDefaults(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		switch f.Value.Type() + " " + f.DefValue {
		case "duration 0s":
			f.DefValue = "0"
		case "stringToString []", "uintSlice []":
			f.DefValue = ""
		}
	})
	for _, child := range cmd.Commands() {
		hideUnsetDefaults(child)
	}
}

// explainFlagError adds to an unknown flag the flags that resemble it, or the commands that have it.
func explainFlagError(cmd *cobra.Command, err error) error {
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if !ok {
		return usageError{err}
	}
	name := unknown.GetSpecifiedName()
	if letters := unknown.GetSpecifiedShortnames(); letters != "" {
		name, _, _ = strings.Cut(letters, "=")
	}
	if similar := similarFlags(cmd, name); len(similar) > 0 {
		return usagef("%w; did you mean %s?", err, strings.Join(similar, " or "))
	}
	if owners := commandsWithFlag(cmd.Root(), name); len(owners) > 0 {
		return usagef("%w; it belongs to %s", err, strings.Join(owners, ", "))
	}
	return usageError{err}
}

// similarFlags borrows cobra's spelling suggestions, which it offers only for command names.
func similarFlags(cmd *cobra.Command, name string) []string {
	names := &cobra.Command{SuggestionsMinimumDistance: min(2, len(name)/3)}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		names.AddCommand(&cobra.Command{Use: "--" + f.Name, Hidden: f.Hidden, Run: func(*cobra.Command, []string) {}})
	})
	return names.SuggestionsFor("--" + name)
}

// commandsWithFlag lists the commands at or under cmd that define the flag.
func commandsWithFlag(cmd *cobra.Command, name string) []string {
	var owners []string
	if cmd.LocalFlags().Lookup(name) != nil {
		owners = append(owners, "`"+cmd.CommandPath()+"`")
	}
	for _, child := range cmd.Commands() {
		owners = slices.Concat(owners, commandsWithFlag(child, name))
	}
	return owners
}
