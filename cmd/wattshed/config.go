package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	configFlag = "config"
	// filledMark annotates a flag that the environment or the settings file has set.
	filledMark = "wattshed_filled"
	// exclusiveMark is where cobra lists the groups of flags that exclude each other.
	exclusiveMark = "cobra_annotation_mutually_exclusive"
)

func onCommandLine(f *pflag.Flag) bool { return f.Changed && f.Annotations[filledMark] == nil }

// openFlags returns the flags that a weaker source may still set: those that have no value, and no excluding flag with one.
func openFlags(flags *pflag.FlagSet) map[string]*pflag.Flag {
	open := map[string]*pflag.Flag{}
	flags.VisitAll(func(f *pflag.Flag) {
		excluding := strings.Fields(strings.Join(f.Annotations[exclusiveMark], " "))
		if !f.Changed && !slices.ContainsFunc(excluding, flags.Changed) {
			open[f.Name] = f
		}
	})
	return open
}

// fill gives a flag its values from the environment or the settings file.
func fill(cmd *cobra.Command, f *pflag.Flag, values ...string) error {
	if maySkip(cmd, f.Name) {
		cmd.PrintErrf("Note: `%s` takes --%s only from the command line, and goes on without it.\n", cmd.CommandPath(), f.Name)
		return nil
	}
	if !mayFill(cmd, f.Name) {
		return fmt.Errorf("`%s` takes --%s only from the command line; give it there, or remove it here", cmd.CommandPath(), f.Name)
	}
	for _, value := range values {
		if err := cmd.Flags().Set(f.Name, value); err != nil {
			return err
		}
	}
	return cmd.Flags().SetAnnotation(f.Name, filledMark, []string{"true"})
}

// prepareFlags gives each flag that the command line left out its value from the environment, or
// else from the settings file, and then checks that none of the required ones is missing.
func prepareFlags(cmd *cobra.Command, _ []string) error {
	if err := applyEnvironment(cmd); err != nil {
		return usageError{err}
	}
	if path, _ := cmd.Flags().GetString(configFlag); path != "" {
		if err := applyFile(cmd, path); err != nil {
			return fmt.Errorf("settings file %s: %w", path, err)
		}
	}
	if err := cmd.ValidateRequiredFlags(); err != nil {
		return usageError{err}
	}
	if err := cmd.ValidateFlagGroups(); err != nil {
		return usageError{err}
	}
	return nil
}

func applyEnvironment(cmd *cobra.Command) error {
	open := openFlags(cmd.Flags())
	for _, name := range slices.Sorted(maps.Keys(open)) {
		variable := "WATTSHED_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		if value := os.Getenv(variable); value != "" {
			if err := fill(cmd, open[name], value); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	return nil
}

// applyFile skips the settings of other commands, so that one file can serve them all, but refuses
// a name that no command has.
func applyFile(cmd *cobra.Command, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("want lines of `flag-name: value`: %w", err)
	}
	var more map[string]any
	if err := documents.Decode(&more); len(more) > 0 || err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("the keys %q follow a second ---; want one document", slices.Sorted(maps.Keys(more)))
	}
	open := openFlags(cmd.Flags())
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := applySetting(cmd, open[name], name, settings[name]); err != nil {
			return fmt.Errorf("line %d: %w", settings[name].Line, err)
		}
	}
	return nil
}

// applySetting takes a nil flag if the command has none of that name to fill.
func applySetting(cmd *cobra.Command, flag *pflag.Flag, name string, value yaml.Node) error {
	switch {
	case name == configFlag:
		return errors.New("config: one settings file cannot name another")
	case flag == nil && len(commandsWithFlag(cmd.Root(), name)) == 0:
		return fmt.Errorf("no command has a setting %q", name)
	case flag == nil:
		if !isKey(cmd.Root(), name) {
			cmd.PrintErrf("Note: %q in the settings file has no effect, since --%[1]s is taken only from the command line.\n", name)
		}
		return nil
	}
	_, isList := flag.Value.(pflag.SliceValue)
	isMap := flag.Value.Type() == "stringToString"
	items := []*yaml.Node{&value}
	if value.Kind == yaml.SequenceNode && (isList || isMap) || value.Kind == yaml.MappingNode && isMap {
		items = value.Content
	}
	var values []string
	for i, item := range items {
		if item.Kind != yaml.ScalarNode {
			return fmt.Errorf("%s takes a plain value", name)
		}
		if value.Kind == yaml.MappingNode && i%2 == 1 {
			values[i/2] += "=" + item.Value
		} else {
			values = append(values, item.Value)
		}
	}
	if flag.Value.Type() == "stringSlice" && len(values) == 0 {
		// An empty list replaces the default.
		values = []string{""}
	}
	return fill(cmd, flag, values...)
}
