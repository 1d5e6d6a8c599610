package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-grid/wattshed/internal/command/csvimport"
)

// withAnswers adds to an error that is a question about a file the whole command for each answer.
func withAnswers(cmd *cobra.Command, err error) error {
	question, asks := errors.AsType[*csvimport.Question](err)
	if !asks {
		return err
	}
	for _, answer := range question.Answers {
		err = fmt.Errorf("%w\nIf %s, run:\n  %s", err, answer.If, commandLine(cmd, answer.Arguments))
	}
	return err
}

// urlPassword finds the password in a URL.
var urlPassword = regexp.MustCompile(`(://[^/:@]*:)[^/@]*@`)

// commandLine spells the command that is running for a shell, with more arguments and without its secrets.
func commandLine(cmd *cobra.Command, more []string) string {
	words, paths := strings.Fields(cmd.CommandPath()), cmd.Flags().Args()
	afterFlags := cmd.ArgsLenAtDash() >= 0
	if !afterFlags {
		words = append(words, paths...)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if onCommandLine(f) {
			words = append(words, flagWords(f)...)
		}
	})
	if words = append(words, more...); afterFlags {
		words = slices.Concat(words, []string{"--"}, paths)
	}
	for i, word := range words {
		words[i] = shellWord(word)
	}
	return strings.Join(words, " ")
}

func flagWords(f *pflag.Flag) (words []string) {
	name, value := "--"+f.Name, f.Value.String()
	switch f.Value.Type() {
	case "bool":
		return []string{strings.TrimSuffix(name+"="+value, "=true")}
	case "stringArray":
		for _, item := range f.Value.(pflag.SliceValue).GetSlice() {
			words = append(words, name, item)
		}
		return words
	case "stringSlice", "stringToString":
		value = value[1 : len(value)-1] // It is a line of CSV in brackets.
	}
	if f.Name == "token" {
		value = "TOKEN"
	}
	return []string{name, urlPassword.ReplaceAllString(value, "${1}PASSWORD@")}
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func shellWord(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
