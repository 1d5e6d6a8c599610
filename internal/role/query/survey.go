package query

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A survey is what a request has of its plan's filter and groups, and of a reduction that is a report. A report adds up many meters on
// the stores, into one cell for each step and each combination of labels. docs/formats/labels.md describes its bytes.
type survey struct {
	choice
	// by has the places of the labels that make a row's key. Rows that are no report's carry that beside their meter.
	by []int
	// unheard asks for a row at the time Never for each chosen meter that has labels, and no point.
	unheard bool
	// span is the time that the survey counts.
	span point.Span

	report report
	// byMeter keeps a report's meters apart.
	byMeter bool
	// since is, in a census, the time since which a silent meter has had no point. For energy, no reading is sought from then on.
	since int64
	// facts are of the same moment as the labels, in a report of energy or a census of overdue meters.
	facts factSources
	metering
	windowing *windowing

	holdings
	errand
}

// choice is a plan's filter, by the places that its labels have in one version.
type choice struct {
	// labels is the version that the whole answer uses.
	labels labels.Version
	match  labels.Match
	// contains is a text that the ids must have, and tests are those that neither it nor match can hold.
	contains string
	tests    []textTest
	// own are the tests of a limited reader's own time. Those above include them.
	own    []textTest
	moment moment
	// at is the end of the range, or the present if that is earlier. In a report of energy it is the Due of its terms.
	at int64
}

// moment says whose labels a choice tests. The zero value tests each row's own.
type moment uint8

// The numbers are sent, and a store of cluster format 4 takes any but 0 for atEnd.
const (
	// atEnd counts a meter throughout with the labels that it has at the time in the field at.
	atEnd moment = 1
	// upToEnd is like atEnd, but any labels that it has had from the survey's since on will do.
	upToEnd moment = 3
	// throughout gives each row its own labels, and chooses all the rows of a meter that passes at any time.
	throughout moment = 4
	// atOwnEnd is like atEnd, but takes the last labels up to then that pass the tests in own.
	atOwnEnd moment = 5
)

func (m moment) isFixed() bool { return m == atEnd || m == upToEnd || m == atOwnEnd }

// metering is the part of a survey that a report of energy has.
type metering struct {
	terms energy.Terms
	// read is the time that it reads in all its groups, which is more than its span.
	read point.Span
	// older is set if it is in the form of cluster format 4.
	older bool
	// hourly lets it read the cold tier's hours.
	hourly bool
	// confined has it count only the readings of a limited reader's own time.
	confined bool
}

// holdings say which of the answer's meters the group has had, and when others had them.
type holdings struct {
	// owned are the ranges of ids of the group's partitions. foreign are the other groups' partitions that overlap
	// those ranges, in order of first id.
	owned   []point.KeyRange
	foreign []rectangle
	// The timeline knows its folded partitions only roughly, so foreign may claim too much. home has those that are known to have been
	// the group's own, by first id.
	home []rectangle
	// recent are those of the owned ids that a census's group has had from its pivot on.
	recent []point.KeyRange
}

// errand is what only the router knows of a report of energy, and of the reads that serve one. It is not sent.
type errand struct {
	// horizon is a time from which there are hardly any readings, so that a search which gets there goes on to the end of time. That
	// needs the view to be confirmed for all of the meters' time. Without that, the answer is an estimate.
	horizon   int64
	confirmed bool
	// margins are how far before and after its span the report reads every meter.
	margins [2]int64
	// named has, in order, the meters that a register's report looks for though they have no reading near its range. The router joins
	// those. They are all of the query's unless namesSilent is set, and unlisted is set if some may be missing.
	named                 []string
	namesSilent, unlisted bool
	// labelsBefore, unless it is 0, is the end of the range in the meaning of atEnd.
	labelsBefore int64
	// outskirts takes what is left of each meter in the place of any rows, if the report only serves another.
	outskirts func(meter []byte, rest *energy.Remainder)
}

// rectangle is some ids over some time.
type rectangle struct {
	point.KeyRange
	point.Span
}

// report is what a survey adds up.
type report uint8

const (
	noReport report = iota
	reportOfSums
	reportOfEnergy
	reportOfSilence
	reportOfWindows
	reports
)

func (s *survey) isReport() bool { return s != nil && s.report != noReport }

// servesEnergy reports whether the survey reads around the range of a report of energy, which can do without it.
func (s *survey) servesEnergy() bool { return s != nil && (s.outskirts != nil || s.labelsBefore != 0) }

// keepsMetersWhole reports whether a page must not end within a meter.
func (s *survey) keepsMetersWhole() bool {
	return s != nil && (s.unheard || s.report == reportOfEnergy || s.report == reportOfWindows || s.clipsStays() && s.moment == atEnd)
}

// narrows reports whether only meters that have labels are chosen.
func (s *survey) narrows() bool { return s != nil && !s.choosesLabels(&unlabelled) }

// labelsRows reports whether each run of a meter's rows carries its key.
func (s *survey) labelsRows() bool { return len(s.by) > 0 && s.report == noReport }

// isExtended reports whether the survey has anything that only stores of cluster.FormatPlans know.
func (s *survey) isExtended() bool {
	return len(s.tests)+len(s.own) > 0 || s.moment == throughout || s.labelsRows() || s.windowing != nil
}

// forGroup returns the survey to send to one group. all are the partitions that the answer touches, and own the group's
// among them. exact has the true extents of folded partitions, if control has given them.
func (s *survey) forGroup(own, all []*timeline.Partition, exact []timeline.Span) *survey {
	if s == nil {
		return nil
	}
	part := *s
	part.owned = keysOf(inKeyOrder(own))
	if s.report == reportOfSilence {
		part.recent = keysOf(slices.DeleteFunc(inKeyOrder(own), func(p *timeline.Partition) bool { return p.Until <= s.pivot() }))
	}
	for _, p := range all {
		if !s.isReport() || s.report == reportOfSums || p.Group == own[0].Group {
			continue
		}
		if ahead := rangesFrom(part.owned, p.Keys.Start); len(ahead) > 0 && ahead[0].Overlaps(p.Keys) {
			part.foreign = append(part.foreign, rectangle{p.Keys, point.Span{From: p.From, To: p.Until}})
		}
	}
	// A store leaves each meter that was ever away to the router.
	if once := (point.Span{From: 0, To: 1}); s.namesSilent {
		for _, id := range s.named {
			if ahead := rangesFrom(part.owned, id); len(ahead) > 0 && ahead[0].Start <= id {
				part.foreign = append(part.foreign, rectangle{point.KeyRange{Start: id, End: id + "\x00"}, once})
			}
		}
	} else if len(s.named) > 0 {
		part.foreign = append(part.foreign, rectangle{Span: once})
	}
	for _, p := range exact {
		if p.Group == own[0].Group {
			part.home = append(part.home, rectangle{p.Keys, point.Span{From: p.From, To: p.Until}})
		}
	}
	for _, list := range [][]rectangle{part.foreign, part.home} {
		slices.SortStableFunc(list, func(a, b rectangle) int { return strings.Compare(a.Start, b.Start) })
	}
	return &part
}

func (s *survey) append(dst []byte) []byte {
	if s == nil {
		return dst
	}
	dst = appendInts(dst, int64(s.report), int64(s.moment), flag(s.unheard, 1), flag(s.byMeter, 1), flag(s.hourly, 1))
	dst = appendInts(dst, s.at, s.span.From, s.span.To, int64(s.terms.Hold), s.since, s.labels.Bytes)
	dst = appendText(appendText(appendText(appendText(dst, s.labels.Object), s.labels.Source), s.contains), s.terms.Kind.String())
	for _, values := range s.match {
		dst = appendInts(dst, int64(len(values)))
		for _, value := range values {
			dst = appendText(dst, value)
		}
	}
	dst = appendInts(dst, int64(len(s.by)))
	for _, label := range s.by {
		dst = binary.AppendUvarint(dst, uint64(label))
	}
	for _, ranges := range [][]point.KeyRange{s.owned, s.recent} {
		dst = appendInts(dst, int64(len(ranges)))
		for _, keys := range ranges {
			dst = appendText(appendText(dst, keys.Start), keys.End)
		}
	}
	for _, list := range [][]rectangle{s.foreign, s.home} {
		dst = appendInts(dst, int64(len(list)))
		for _, r := range list {
			dst = appendInts(appendText(appendText(dst, r.Start), r.End), r.From, r.To)
		}
	}
	hasTerms := s.report == reportOfEnergy && !s.older || s.facts.dated.Object != "" || s.isExtended()
	if s.labels.Salt != 0 || hasTerms { // It is 0 in a file from before cluster format 4.
		dst = appendInts(dst, int64(s.labels.Salt))
	}
	if hasTerms {
		dst = appendText(s.facts.append(dst), s.terms.First.String())
		dst = appendInts(dst, flag(s.terms.OwnHolds, 1), flag(s.terms.OnlyBreaks, 1), s.read.From, s.read.To)
	}
	if s.isExtended() {
		dst = appendTests(appendTests(dst, s.tests), s.own)
	}
	if s.windowing != nil {
		dst = s.windowing.append(dst)
	}
	if s.confined {
		dst = appendInts(dst, 1)
	}
	return dst
}

// survey reads the end of a request, and returns nil if that has none.
func (p *parser) survey() *survey {
	if len(p.Rest) == 0 {
		return nil
	}
	s := &survey{report: report(p.Int())}
	s.moment = moment(p.Int())
	s.unheard, s.byMeter, s.hourly = p.Int() != 0, p.Int() != 0, p.Int() != 0
	s.at, s.span.From, s.span.To, s.terms.Hold, s.since, s.labels.Bytes = p.Int(), p.Int(), p.Int(), time.Duration(p.Int()), p.Int(), p.Int()
	s.labels.Object, s.labels.Source, s.contains = string(p.text()), string(p.text()), string(p.text())
	s.terms.Kind, _ = point.ParseFieldKind(string(p.text())) // suits refuses a report of energy with none.
	for label := range s.match {
		for range p.count() {
			s.match[label] = append(s.match[label], string(p.text()))
		}
	}
	for range p.count() {
		s.by = append(s.by, p.Below(labels.MaxLabels))
	}
	keys := func() point.KeyRange { return point.KeyRange{Start: string(p.text()), End: string(p.text())} }
	for _, ranges := range []*[]point.KeyRange{&s.owned, &s.recent} {
		for range p.count() {
			*ranges = append(*ranges, keys())
		}
	}
	for _, list := range []*[]rectangle{&s.foreign, &s.home} {
		for range p.count() {
			*list = append(*list, rectangle{keys(), point.Span{From: p.Int(), To: p.Int()}})
		}
	}
	if len(p.Rest) > 0 {
		s.labels.Salt = uint32(p.Int())
	}
	if s.terms.First, s.older = s.terms.Kind, len(p.Rest) == 0; !s.older {
		s.facts = p.factSources()
		s.terms.First, _ = point.ParseFieldKind(string(p.text()))
		s.terms.Due = flag(s.since == math.MaxInt64, s.at) // Any other router means the present by it, or marks its answer.
		s.terms.OwnHolds, s.terms.OnlyBreaks, s.read = p.Int() != 0, p.Int() != 0, point.Span{From: p.Int(), To: p.Int()}
	}
	if len(p.Rest) > 0 {
		s.tests, s.own = p.tests(), p.tests()
	}
	if s.report == reportOfWindows {
		s.windowing = p.windowing()
	}
	s.confined = s.report == reportOfEnergy && len(p.Rest) > 0 && p.Int() != 0
	return s
}

// stepsAndSurveyFit reports whether the request's steps cover the time that it counts, and its survey suits its operation.
func (r *request) stepsAndSurveyFit() bool {
	s, covered := r.survey, !r.op.stepped() || r.steps.covers(r.sel.From, r.sel.To-1)
	switch {
	case s == nil:
		return covered
	case s.report >= reports || r.op == opSumOverall || r.op == opChanges || s.unheard && r.op != opNewest || len(s.by) > labels.MaxLabels:
		return false
	case slices.ContainsFunc(s.own, func(t textTest) bool { return t.place == placeOfID }):
		return false
	case s.hourly && s.report != reportOfEnergy:
		return false
	case s.labelsRows() && r.op.stepped() && (r.op != opSumByMeter || r.sieve.test != keepAll):
		return false
	case s.report == noReport:
		return covered
	case s.report == reportOfWindows:
		scans := r.op == opNewest || r.op == opSumByMeter
		return scans && covered && r.fields() == 1 && !s.unheard && !s.moment.isFixed() && s.windowing.isSound() && s.windowing.groupLabels <= len(s.by)
	case s.report == reportOfSilence:
		return s.unheard
	case r.op != opSumByMeter || !r.steps.covers(s.span.From, s.span.To-1) || s.span.From >= s.span.To:
		return false
	case s.report == reportOfSums:
		return covered && s.span.From <= r.sel.From
	}
	return s.terms.Kind.Quantity != 0 && 0 < s.terms.Hold && s.terms.Hold <= 2*MaxHold
}
