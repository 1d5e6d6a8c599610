package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltra-grid/wattshed/client"
)

const (
	// maxRefusalExamples is how many causes are shown for each reason.
	maxRefusalExamples = 5
	// A long run tells of new refusals every tellEvery, since a pipe may never end.
	tellEvery = 10 * time.Second
)

var refusalAdvice = map[client.Reason]string{
	client.TooOld:       "older than the cluster's max-age; `wattshed import` loads history, and --shift-to replays an old CSV recording now",
	client.Future:       "stamped ahead of the cluster's clock; check the zone or the precision",
	client.Conflict:     "the point is stored with another value, which stands",
	client.Forbidden:    "outside the prefix to which the token is limited",
	client.Invalid:      "not understood",
	client.Unavailable:  "not acknowledged in time; send the file again",
	client.Overloaded:   "the cluster was too busy; send the file again",
	client.SchemeUnsure: "no router was sure of the layout; send the file again",
}

// writeSummary gathers the outcomes of all the lines of all the files.
type writeSummary struct {
	// Edit is the number of an import.
	Edit   uint64 `json:"edit,omitempty"`
	Stored int    `json:"stored"`
	// Restoring counts the rows that a replace had consent to store in erased time.
	Restoring int `json:"restoring,omitempty"`
	// Blank counts CSV rows in which every value was missing.
	Blank int `json:"blank"`
	// Titles counts CSV lines that were passed over as titles or repeated headers.
	Titles  int                             `json:"titles"`
	Refused map[client.Reason]*refusedLines `json:"refused"`

	// advice goes before refusalAdvice.
	advice map[client.Reason]string

	mu   sync.Mutex
	file *os.File
	list *bufio.Writer
	// news is the latest refusal that has not been told of.
	news string
}

type refusedLines struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// newWriteSummary also lists every refused line in a new file, if given a path.
func newWriteSummary(path string) (s *writeSummary, err error) {
	s = &writeSummary{Refused: map[client.Reason]*refusedLines{}}
	if path != "" {
		s.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return nil, fmt.Errorf("--refused needs a new file: %w", err)
		}
		s.list = bufio.NewWriter(s.file)
	}
	return s, nil
}

func (s *writeSummary) add(input string, result client.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Stored += result.Accepted
	for _, refusal := range result.Refused {
		s.count(refusal.Reason, len(refusal.Lines), input+": "+refusal.Detail)
		if s.list != nil {
			for _, line := range refusal.Lines {
				fmt.Fprintf(s.list, "%s:%d: %s\n", input, line, refusal.Reason)
			}
		}
	}
}

// addUnnumbered adds refused points whose lines are not known.
func (s *writeSummary) addUnnumbered(reason client.Reason, points int, detail string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count(reason, points, detail); s.list != nil {
		fmt.Fprintf(s.list, "%s: %s\n", detail, reason)
	}
}

func (s *writeSummary) count(reason client.Reason, n int, example string) {
	if s.Refused[reason] == nil {
		s.Refused[reason] = new(refusedLines)
	}
	lines := s.Refused[reason]
	lines.Count, s.news = lines.Count+n, fmt.Sprintf("%s, %s", reason, example)
	if len(lines.Examples) < maxRefusalExamples {
		lines.Examples = append(lines.Examples, example)
	}
}

// repeatedly calls tell every tellEvery, until the function that it returns is called.
func repeatedly(tell func()) (stop func()) {
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(tellEvery); ; tell() {
			select {
			case <-done:
				return
			case <-tick:
			}
		}
	}()
	return func() { done <- struct{}{} }
}

// tellRefusals reports new refusals from time to time, until the function that it returns is called.
func (s *writeSummary) tellRefusals(out io.Writer) (stop func()) {
	return repeatedly(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.news != "" {
			fmt.Fprintf(out, "So far %s stored and %s refused. The latest is %s\n", humanize.Comma(int64(s.Stored)), humanize.Comma(int64(s.refused())), s.news)
		}
		s.news = ""
		if s.list != nil {
			// An error stays in the list, and finish returns it.
			_ = s.list.Flush()
		}
	})
}

func describeBacklog(out io.Writer, b client.Backlog) {
	lasted := time.Since(b.Since).Round(time.Second)
	if b.Points == 0 {
		fmt.Fprintf(out, "The cluster has answered for all the held points, after %v.\n", lasted)
		return
	}
	state := "still trying"
	if b.Full {
		state = "reading no more until there is room"
	}
	fmt.Fprintf(out, "Holding %s points after %v of retries, and %s: %v\n", humanize.Comma(int64(b.Points)), lasted, state, b.Cause)
}

func (s *writeSummary) finish() error {
	if s.file == nil {
		return nil
	}
	return errors.Join(s.list.Flush(), s.file.Close())
}

func (s *writeSummary) refused() (n int) {
	for _, lines := range s.Refused {
		n += lines.Count
	}
	return n
}

func (s *writeSummary) err() error {
	if n := s.refused(); n > 0 {
		return fmt.Errorf("lines refused: %s", humanize.Comma(int64(n)))
	}
	return nil
}

func (s *writeSummary) describe(out io.Writer) {
	fmt.Fprintf(out, "%s stored, counting any that were there already\n", humanize.Comma(int64(s.Stored)))
	if s.Restoring > 0 {
		fmt.Fprintf(out, "%s sent to restore time that a delete had erased\n", humanize.Comma(int64(s.Restoring)))
	}
	s.describeRefusals(out)
}

func (s *writeSummary) describeRefusals(out io.Writer) {
	if s.Blank > 0 {
		fmt.Fprintf(out, "%s skipped: every value in the row is missing\n", humanize.Comma(int64(s.Blank)))
	}
	if s.Titles > 0 {
		fmt.Fprintf(out, "%s skipped: the line is a title or a repeated header\n", humanize.Comma(int64(s.Titles)))
	}
	for _, reason := range slices.Sorted(maps.Keys(s.Refused)) {
		fmt.Fprintf(out, "%s %s: %s\n", humanize.Comma(int64(s.Refused[reason].Count)), reason, cmp.Or(s.advice[reason], refusalAdvice[reason]))
		for _, example := range s.Refused[reason].Examples {
			fmt.Fprintf(out, "    %s\n", example)
		}
	}
}
