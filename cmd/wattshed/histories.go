package main

import (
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
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// historyPause is the time between two requests that pass on a choice.
const historyPause = 200 * time.Millisecond

// historyFlags is what an operator says of which history to take up.
type historyFlags struct {
	ids  []string
	asOf *time.Time
	none bool
}

func newHistoriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "histories",
		Short: "Choose the history that a rebuilt group takes from the cold store",
		Long: "After recover, a group takes up the history that it had left in the cold store. If it finds several, as after a\n" +
			"drill at the cluster's addresses, it waits. With no flag, this lists them. A choice is final.",
		GroupID: groupManage,
		Args:    noArguments,
		Example: "  wattshed histories\n  wattshed histories --take 412-5c1e0a9d27b3f865\n  wattshed histories --take-as-of 2027-01-08T09:30:00Z",
	}
	f, flags := new(historyFlags), cmd.Flags()
	flags.StringSliceVar(&f.ids, "take", nil, "`ids` of the histories to take up, one for each group")
	f.asOf = flags.Time("take-as-of", time.Time{}, []string{time.RFC3339}, "in each group, take up the history that ended last by this time, in RFC 3339")
	flags.BoolVar(&f.none, "take-none", false, "go on without the points of any of them")
	cmd.MarkFlagsMutuallyExclusive("take", "take-as-of", "take-none")
	show := addJSONFlag(cmd)
	return withClient(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		ask := func(choice cluster.HistoryChoice) (waiting cluster.Histories, err error) {
			err = c.Call(cmd.Context(), http.MethodPost, "/v1/histories", choice, &waiting)
			return waiting, err
		}
		waiting, err := ask(cluster.HistoryChoice{})
		var choice cluster.HistoryChoice
		if err == nil {
			choice, err = f.choose(waiting)
		}
		// A new leader has not heard the choice.
		for end := time.Now().Add(time.Minute); err == nil && len(choice.Take) > 0; time.Sleep(historyPause) {
			waiting, err = ask(choice)
			maps.DeleteFunc(choice.Take, func(group timeline.GroupID, _ string) bool { return waiting.Groups[group] == nil })
			if err == nil && len(choice.Take) > 0 && time.Now().After(end) {
				err = errors.New("some groups have not taken up the choice; `wattshed status` says what they wait for")
			}
		}
		if err != nil {
			return err
		}
		return show(waiting, func(out io.Writer) { describeHistories(out, waiting) })
	})
}

// choose fails unless the flags name exactly one history of each group that they concern.
func (f *historyFlags) choose(waiting cluster.Histories) (cluster.HistoryChoice, error) {
	choice := cluster.HistoryChoice{Take: map[timeline.GroupID]string{}}
	for _, group := range slices.Sorted(maps.Keys(waiting.Groups)) {
		switch fitting := f.fitting(waiting.Groups[group]); {
		case f.none:
			choice.Take[group] = cluster.NoHistory
		case len(fitting) == 1:
			choice.Take[group] = fitting[0].ID
		case len(fitting) > 1 || !f.asOf.IsZero():
			return choice, fmt.Errorf("that names %d histories of group %d; give the id of one with --take", len(fitting), group)
		}
	}
	for _, id := range f.ids {
		if !slices.Contains(slices.Collect(maps.Values(choice.Take)), id) {
			return choice, fmt.Errorf("no group waits with a history %q; with no flag, the command lists them", id)
		}
	}
	return choice, nil
}

// fitting returns the histories with the given ids, or those that ended in the last second by the given time.
func (f *historyFlags) fitting(all []cluster.History) []cluster.History {
	if f.asOf.IsZero() {
		return slices.DeleteFunc(slices.Clone(all), func(h cluster.History) bool { return !slices.Contains(f.ids, h.ID) })
	}
	var last int64
	for _, h := range all {
		if h.Written <= lastOfSecond(*f.asOf) {
			last = max(last, h.Written)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(h cluster.History) bool { return last == 0 || instant(h.Written) != instant(last) })
}

func describeHistories(out io.Writer, waiting cluster.Histories) {
	if len(waiting.Groups) == 0 {
		fmt.Fprintln(out, "No group waits for a choice.")
		return
	}
	fmt.Fprintln(out, "GROUP\tID\tENDED\tSITE\tPOINTS")
	for _, group := range slices.Sorted(maps.Keys(waiting.Groups)) {
		for _, h := range waiting.Groups[group] {
			fmt.Fprintf(out, "%d\t%s\t%s\t%d\t%s\n", group, h.ID, instant(h.Written), h.Site, humanize.Comma(h.Points))
		}
	}
}
