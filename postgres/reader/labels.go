package reader

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/client"
)

// metersInURL is how many ids fit in the URL of a listing, behind common proxies too.
const metersInURL = 16

// facts are dated like labels, and only the table labels has them.
var facts = []string{"_interval", "_rate"}

// labels has a row for each stretch in which a meter has the same labels and facts, and has any.
func (s *scan) labels(chosen choice) error {
	asked := chosen
	if len(chosen.meters) > 64*metersInURL { // One long listing is then quicker.
		asked.meters, asked.start, asked.end = nil, chosen.meters[0], chosen.meters[len(chosen.meters)-1]+"\x00"
	}
	// The cluster leaves out the meters that never pass these. It does not choose by facts.
	asked.labels = maps.Clone(chosen.labels)
	maps.DeleteFunc(asked.labels, func(name string, values []string) bool {
		return slices.Contains(facts, name) || len(values) > metersInURL
	})
	for q := range asked.queries(metersInURL) {
		for page, err := range s.api.Labels(s.ctx, q) {
			if err == nil {
				err = s.checkBasis(map[string]string{"labels": strconv.FormatUint(page.Version, 10)})
			}
			if err != nil {
				return err
			}
			for i := range page.Rows {
				if err := s.sendStretch(chosen, page.Rows[i:]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// valueOf ignores the case of a label's name, as the cluster does.
func valueOf(row client.LabelRow, label string) string {
	for name, value := range row.Labels {
		if strings.EqualFold(name, label) {
			return value
		}
	}
	return ""
}

func (c *choice) takes(row client.LabelRow) bool {
	for label, values := range c.labels {
		if _, found := slices.BinarySearch(values, valueOf(row, label)); !found {
			return false
		}
	}
	if _, found := slices.BinarySearch(c.meters, row.Meter); c.meters != nil && !found {
		return false
	}
	for _, value := range row.Labels {
		if value != "" {
			return true
		}
	}
	return false
}

// sendStretch sends the first of some rows, which lasts until its meter's next. A page has all the rows of its meters.
func (s *scan) sendStretch(chosen choice, rows []client.LabelRow) error {
	row := rows[0]
	if !chosen.takes(row) {
		return nil
	} else if err := s.checkID(row.Meter); err != nil {
		return err
	}
	words := s.out.addRows(1, len(s.Outputs))
	for i, output := range s.Outputs {
		switch words[i] = null; {
		case output.Holds == holdsMeter:
			words[i] = s.out.text(row.Meter)
		case output.Holds == holdsLabel:
			words[i] = s.out.text(valueOf(row, output.Name))
		case output.Holds == holdsValidFrom && !row.From.IsZero():
			words[i] = uint64(row.From.UnixMicro())
		case output.Holds == holdsValidTo && len(rows) > 1 && rows[1].Meter == row.Meter:
			words[i] = uint64(rows[1].From.UnixMicro())
		}
	}
	return s.out.flushIfFull()
}
