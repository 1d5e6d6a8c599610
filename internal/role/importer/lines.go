package importer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// LineRefusal is the lines of a request that were refused for one reason.
type LineRefusal struct {
	Reason point.Outcome
	Lines  []int // rising, and counted from 1
	// Detail gives the cause for the first.
	Detail string
}

// StageLines is Stage for line protocol in any order, whose timestamps count a unit.
func (s *Service) StageLines(id PieceID, text []byte, unit time.Duration) (Staged, error) {
	var byReason [point.Outcomes]LineRefusal
	refuse := func(reason point.Outcome, line int, cause func() string) {
		r := &byReason[reason]
		if r.Reason, r.Lines = reason, append(r.Lines, line); len(r.Lines) == 1 {
			r.Detail = fmt.Sprintf("line %d: %s", line, cause())
		}
	}
	if _, err := s.edits().Running(id.Edit); err != nil {
		return Staged{}, err
	} else if bytes.Count(text, []byte{'\n'}) > MaxPoints {
		return Staged{}, rpc.Errorf(rpc.Invalid, "a request may have at most %d lines; nothing was stored", MaxPoints)
	}
	view, err := s.agent.WithCurrentRules()
	if err != nil {
		return Staged{}, err
	}
	lines, sorter, codec := Lines{Settings: view.Settings, Unit: unit}, new(strip.Sorter), new(strip.Codec)
	if lines.Settings.Unclaimed() {
		if lines.claim(text); !lines.Settings.Unclaimed() {
			settings, err := s.claim(lines.Settings.Measurements[0])
			if err != nil {
				return Staged{}, err
			}
			lines.Settings = *settings
		}
	}
	lines.Read(text, sorter.Add, func(line int, cause func() string) { refuse(point.Invalid, line, cause) })
	if invalid := &byReason[point.Invalid]; len(invalid.Lines) > 0 && !s.confirms(&lines.Settings) {
		return Staged{}, rpc.Errorf(rpc.Unavailable, "%s; this router is not sure that it has the current settings, so nothing was stored", invalid.Detail)
	}
	var strips []byte
	sorter.Drain(func(points *block.Columns) { strips = codec.Append(strips, points, 0, len(points.Times)) }, func(line int) {
		refuse(point.Conflict, line, func() string { return strip.Clash })
	})
	clashing := slices.Sorted(slices.Values(byReason[point.Conflict].Lines))
	result, err := s.Stage(id, strips)
	result.AcceptedRows = nil
	if result.Accepted > 0 && result.Staged == 0 && len(result.Refused)+len(clashing)+len(byReason[point.Invalid].Lines) == 0 {
		result.AcceptedRows = []Rows{{1, bytes.Count(bytes.TrimSuffix(text, []byte{'\n'}), []byte{'\n'}) + 1}}
	} else if result.Accepted > 0 || len(result.Refused) > 0 {
		refused, accepted := strip.IndexOf(result.Refused), indexOf(result.accepted)
		lines.Read(text, func(meter []byte, time int64, _ point.FieldSet, _ []point.Value, line int) {
			if _, listed := slices.BinarySearch(clashing, line); listed {
				return
			} else if r := refused.Find(meter, time); r != nil {
				refuse(r.Reason, line, func() string { return r.Cause })
			} else if accepted.Find(meter, time) != nil {
				result.AcceptedRows = appendRows(result.AcceptedRows, Rows{line, line})
			}
		}, func(int, func() string) {})
	}
	for _, r := range byReason {
		if slices.Sort(r.Lines); len(r.Lines) > 0 {
			result.Lines = append(result.Lines, r)
		}
	}
	return result, err
}

// confirms reports whether control has the settings by which some lines were read, and cannot have lost later ones in a recovery.
func (s *Service) confirms(used *cluster.Settings) bool {
	view, err := s.agent.Fresh(viewTimeout)
	return err == nil && !view.OrdersInDoubt() && view.Settings.SameRules(&used.Series) && used.HasFields(view.Settings.Fields)
}

// claim offers control a name for the cluster's first measurement, and returns the settings once they have one.
func (s *Service) claim(name string) (*cluster.Settings, error) {
	if err := s.agent.Learn(cluster.Sighting{Claim: name}, viewTimeout); err != nil {
		return nil, err
	}
	view, err := s.agent.Fresh(viewTimeout)
	return &view.Settings, err
}

// Claim does for an import of strips, which name no measurement, what its first line would have done. It fails if the cluster does not
// take that measurement.
func (s *Service) Claim(edit uint64, measurement string) error {
	if _, err := s.running(edit); err != nil {
		return err
	}
	settings, err := s.claim(measurement)
	if err == nil && !slices.Contains(settings.Measurements, measurement) {
		return rpc.Errorf(rpc.Invalid, "the cluster's measurements have meanwhile become %q, and the import has %q", settings.Measurements, measurement)
	}
	return err
}

// A Row takes one point, with a value for each of its fields, and the number of its line. It must keep neither slice.
type Row = func(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int)

// Lines reads the line protocol of an import.
type Lines struct {
	// Settings are the cluster's. If they name no measurement yet, they get that of the first line that has one.
	Settings cluster.Settings
	Unit     time.Duration

	parser lineproto.Parser
	values []point.Value
}

// Read gives each line of a text to row or to invalid.
func (l *Lines) Read(text []byte, row Row, invalid func(line int, cause func() string)) {
	p := &l.parser
	if l.Settings.Unclaimed() {
		l.claim(text)
	}
	for p.Reset(text, l.Unit, &l.Settings); p.Next(); {
		if p.Fault != 0 {
			invalid(p.Line, l.cause)
			continue
		}
		l.values = l.values[:0]
		for field := range point.FieldSet(p.Fields).All() {
			l.values = append(l.values, p.Values[field])
		}
		row(p.Meter, p.Time, point.FieldSet(p.Fields), l.values, p.Line)
	}
}

func (l *Lines) claim(text []byte) {
	var p lineproto.Parser
	for line := range bytes.Lines(text) {
		if bytes.HasPrefix(line, []byte(cluster.NoMeasurement+",")) {
			continue
		}
		if p.Reset(line, l.Unit, &l.Settings); p.Next() && p.Fault == 0 {
			l.Settings.Measurements, l.parser = cluster.Names{string(p.Measurement)}, lineproto.Parser{}
			return
		}
	}
}

func (l *Lines) cause() string {
	cause := l.parser.Fault.String() + router.Advice(&l.parser, &l.Settings)
	if len(l.parser.Culprit) > 0 {
		return fmt.Sprintf("at %.48q: %s", l.parser.Culprit, cause)
	}
	return cause
}
