package main

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// confirm says what a command is about to destroy, and fails unless yes is set or the user agrees.
func confirm(cmd *cobra.Command, warning string, yes bool) error {
	fmt.Fprintln(cmd.ErrOrStderr(), warning)
	if yes {
		return nil
	}
	fmt.Fprint(cmd.ErrOrStderr(), "This cannot be undone. Type yes to go ahead: ")
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answered <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-answered:
		if answer == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was changed; in a script, add --yes")
}
