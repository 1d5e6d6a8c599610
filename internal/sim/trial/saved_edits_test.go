package trial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
	"github.com/veltra-grid/wattshed/test/editors"
)

// From cluster format 3 on, a saved cluster has labels and an erased meter, and gets some of its points late, by an import or by a
// correction. In the end it has the same points as the earlier ones.

const (
	firstSavedWithEdits = 8

	savedLateMeter, savedImportedMeter, savedCorrectedMeter = 1, 2, 3
	savedErasedMeter, savedLabelledMeter                    = "m04/erased", "m05"

	// These are in seconds. The edits come when the first irregular points are cold, and the last are hot.
	savedLateness, savedRelabelling, savedEditing = 25, 30, 90
)

func hasEdits(archive string) bool {
	var number int
	_, err := fmt.Sscanf(archive, "testdata/%d", &number)
	return err != nil || number >= firstSavedWithEdits
}

// isIrregular reports whether a point does not simply come on time with its right values.
func isIrregular(meter, second int) bool {
	return meter >= savedLateMeter && meter <= savedCorrectedMeter && second >= 0 && second%60 < 10
}

func savedTime(second int) int64 {
	return savedFrom.Add(time.Duration(second) * time.Second).UnixNano()
}

// irregularLines returns one second's late points, and those that will be corrected or erased.
func irregularLines(second int) (lines []byte) {
	if isIrregular(savedLateMeter, second-savedLateness) {
		lines = appendSavedLine(lines, savedLateMeter, second-savedLateness)
	}
	if id, at, _ := savedPoint(savedCorrectedMeter, second); isIrregular(savedCorrectedMeter, second) {
		lines = fmt.Appendf(lines, "reading,meter=%s voltage=1 %d\n", id, at)
	}
	if second < savedEditing {
		lines = fmt.Appendf(lines, "reading,meter=%s voltage=1 %d\n", savedErasedMeter, savedTime(second))
	}
	return lines
}

func (s *site) editSaved() error {
	c := &editedCluster{trial: &trial{site: s}, via: func() *host { return s.hosts[0] }}
	_, err := c.Begin("erasure", editors.Delete, editors.Span{Meters: []string{savedErasedMeter}, To: savedTime(savedEditing)})
	return errors.Join(err, c.importSaved(editors.Import, savedImportedMeter), c.importSaved(editors.Replace, savedCorrectedMeter),
		c.Label([]string{savedLabelledMeter}, editors.Labelling{Before: "F1", After: "F2", At: savedTime(savedRelabelling)}))
}

// importSaved stores a meter's irregular points by an edit.
func (c *editedCluster) importSaved(kind editors.Kind, meter int) error {
	var lines []byte
	for second := range savedSeconds {
		if isIrregular(meter, second) {
			lines = appendSavedLine(lines, meter, second)
		}
	}
	edit, err := c.Begin(string(kind), kind, editors.Span{})
	if err != nil {
		return err
	}
	sent, err := c.Send(edit.Number, 1, lines)
	if err != nil {
		return err
	}
	c.await("committing an edit", time.Minute, func() error {
		_, err := c.Commit(edit.Number, 1, sent.Staged, true)
		return err
	})
	return nil
}

// checkSavedEdits requires the record of edits and the labels, if the archive has those.
func checkSavedEdits(archive string, h *host) error {
	if !hasEdits(archive) {
		return nil
	}
	if edits, err := h.node.Edits.List(); err != nil || len(edits) != 3 {
		return errors.Join(err, fmt.Errorf("the edits on record are %+v", edits))
	}
	all := plan.Plan{Scan: point.Selector{From: savedTime(0), To: savedTime(savedSeconds)}}
	if err := checkSavedHistory(h); err != nil {
		return err
	}
	answer, err := h.reader.Run(context.Background(), all.Grouped(plan.Group{By: []string{editors.Label}}, plan.Summary{}))
	if err != nil {
		return err
	}
	defer answer.Close()
	got := map[string]int{}
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		got[string(rows.Meter)] += int(rows.Counts[0])
	}
	want := map[string]int{"\x00": (savedMeters - 1) * savedSeconds, "F1\x00": savedRelabelling, "F2\x00": savedSeconds - savedRelabelling}
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("the counts by label are %#v", got)
	}
	return err
}

// checkSavedHistory requires the old values of the archive's replace, or else a warning that it kept none.
func checkSavedHistory(h *host) error {
	page, err := h.reader.History(context.Background(), plan.Plan{Scan: point.Selector{To: savedTime(savedEditing)}, Limit: 1}, trail.Position{})
	if err != nil {
		return err
	}
	defer page.Close()
	warned := slices.ContainsFunc(page.Warnings, func(warning string) bool { return strings.Contains(warning, "kept no old values") })
	if warned == (len(page.Changes) > 0) {
		return fmt.Errorf("the history is %+v", page)
	}
	return nil
}
