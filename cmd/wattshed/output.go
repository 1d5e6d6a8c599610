package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
)

// instantLayout shows a threshold in full, since thresholds are whole milliseconds.
const instantLayout = "2006-01-02T15:04:05.000Z07:00"

// addJSONFlag adds --json. The function that it returns prints the answer as JSON if the flag is
// set, and otherwise lets describe print it for people, with tabs between columns.
func addJSONFlag(cmd *cobra.Command) func(answer any, describe func(io.Writer)) error {
	asJSON := cmd.Flags().Bool("json", false, "print JSON, for scripts")
	return func(answer any, describe func(io.Writer)) error {
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(answer)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		describe(table)
		return table.Flush()
	}
}

func formatInstant(t time.Time) string { return t.UTC().Format(instantLayout) }

// formatKeys quotes the ids, which may hold anything, even a terminal's control codes.
func formatKeys(start, end string) string {
	if end == "" {
		return fmt.Sprintf("[%q, top)", start)
	}
	return fmt.Sprintf("[%q, %q)", start, end)
}

// formatIDs shortens a long list of partitions.
func formatIDs[ID ~uint32 | ~uint64](ids []ID) string {
	const shown = 6
	if len(ids) == 0 {
		return "-"
	}
	var names []string
	for _, id := range ids[:min(len(ids), shown)] {
		names = append(names, strconv.FormatUint(uint64(id), 10))
	}
	if len(ids) > shown {
		names = append(names, fmt.Sprintf("… (%d)", len(ids)))
	}
	return strings.Join(names, ",")
}
