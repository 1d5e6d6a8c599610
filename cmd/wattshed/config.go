package main

import (
	"fmt"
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
	// explicitMark annotates a flag that only the command line may set.
	explicitMark = "wattshed_command_line_only"
)

func commandLineOnly(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		cobra.CheckErr(flags.SetAnnotation(name, explicitMark, []string{"true"}))
	}
}

// fillable reports whether the environment or the settings file may set the flag.
func fillable(f *pflag.Flag) bool { return !f.Changed && f.Annotations[explicitMark] == nil }

// prepareFlags gives each flag that the command line left out its value from the environment, or
// else from the settings file, and then checks that none of the required ones is missing.
func prepareFlags(cmd *cobra.Command, _ []string) error {
	if err := applyEnvironment(cmd.Flags()); err != nil {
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

func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		variable := "WATTSHED_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && fillable(f) && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	return err
}

// applyFile skips the settings of other commands, so that one file can serve them all, but refuses
// a name that no command has.
func applyFile(cmd *cobra.Command, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("want lines of `flag-name: value`: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := applySetting(cmd, name, settings[name]); err != nil {
			return fmt.Errorf("line %d: %w", settings[name].Line, err)
		}
	}
	return nil
}

func applySetting(cmd *cobra.Command, name string, value yaml.Node) error {
	flag := cmd.Flags().Lookup(name)
	if flag == nil && len(commandsWithFlag(cmd.Root(), name)) == 0 {
		return fmt.Errorf("no command has a setting %q", name)
	}
	if flag == nil || !fillable(flag) {
		return nil
	}
	items := []*yaml.Node{&value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	for _, item := range items {
		if item.Kind != yaml.ScalarNode {
			return fmt.Errorf("%s takes a plain value", name)
		}
		if err := cmd.Flags().Set(name, item.Value); err != nil {
			return err
		}
	}
	return nil
}
