package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A doubt comes from the view with which an answer began, or from any of its pages. Every page has those of all its request's
// range, so the first pages show all that are not new, and a streamed table can have them in its headers.

// A page lists at most maxPageDoubts, and an answer maxDoubts. Further ones are joined with their neighbours.
const maxPageDoubts, maxDoubts = 64, 256

// doubtsOf returns a group's doubts about a request.
func (r *request) doubtsOf(src Source) []cluster.Doubt {
	if !r.wantsDoubts {
		return nil
	}
	sel := r.sel
	if len(sel.Meters) >= maxListed { // The list may go on in later requests.
		sel.Meters, sel.Keys = nil, point.KeyRange{}
	}
	return cluster.JoinDoubts(slices.DeleteFunc(src.Doubts(sel), func(d cluster.Doubt) bool { return !d.Touches(sel) }), maxPageDoubts)
}

func appendDoubts(dst []byte, doubts []cluster.Doubt) []byte {
	dst = appendInts(dst, int64(len(doubts)))
	for _, d := range doubts {
		dst = appendInts(appendText(appendText(dst, d.Keys.Start), d.Keys.End), int64(d.Kind), d.From, d.To)
	}
	return dst
}

func (p *parser) doubts() (doubts []cluster.Doubt) {
	for range p.count() {
		keys, kind := point.KeyRange{Start: string(p.text()), End: string(p.text())}, p.Int()
		if kind < 0 || kind >= int64(cluster.DoubtKinds) {
			p.Fail()
			return nil
		}
		doubts = append(doubts, cluster.Doubt{Kind: cluster.DoubtKind(kind), Keys: keys, From: p.Int(), To: p.Int()})
	}
	return doubts
}

// doubt takes what a group's doubts have of its partitions and of the answer's range.
func (a *Answer) doubt(group timeline.GroupID, doubts []cluster.Doubt) {
	if len(doubts) == 0 {
		return
	}
	var asked point.KeyRange
	if len(a.sel.Meters) == 0 {
		asked = a.sel.Keys.AsText()
	}
	for _, p := range a.partitions {
		if p.Group != group {
			continue
		}
		for _, d := range doubts {
			d, _ = d.Within(p.Keys, p.From, p.Until)
			if d, some := d.Within(asked, a.sel.From, a.sel.To); some && d.Touches(a.sel) {
				a.doubts = append(a.doubts, d)
			}
		}
	}
	a.doubts = cluster.JoinDoubts(a.doubts, maxDoubts)
}

// dependOn takes over the doubts of another answer, from which this one's rows are computed.
func (a *Answer) dependOn(other *Answer) {
	a.doubts = cluster.JoinDoubts(append(a.doubts, other.doubts...), maxDoubts)
}

// Doubts returns where the answer may be short or wrong although it is whole. Later rows may add to them.
func (a *Answer) Doubts() []cluster.Doubt { return a.shownDoubts() }

// Warn gives the answer's reader a sentence, through whichever interface it is read. A streamed table that has sent its headers
// breaks off at a new one, so give it before the first row where that can be done.
func (a *Answer) Warn(sentence string) {
	if !slices.Contains(a.remarks, sentence) {
		a.remarks = append(a.remarks, sentence)
	}
}

// Remarks returns what Warn was given.
func (a *Answer) Remarks() []string { return a.remarks }

// Warnings returns the Remarks, and a sentence for each kind among the Doubts.
func (a *Answer) Warnings() []string { return slices.Concat(a.remarks, DoubtWarnings(a.Doubts())) }

var doubtSentences = [cluster.DoubtKinds]string{
	cluster.Unverified: "unverified: acknowledged points may be missing, which the cluster cannot check while some nodes are away; see `wattshed status`",
	cluster.Disputed:   "disputed: some points may have the wrong one of two values; see `wattshed disputes`",
}

// DoubtWarnings returns a sentence for each kind of doubt, which names the first spans.
func DoubtWarnings(doubts []cluster.Doubt) (warnings []string) {
	for kind, sentence := range doubtSentences {
		var spans []cluster.LostSpan
		for _, d := range doubts {
			if d.Kind == cluster.DoubtKind(kind) {
				spans = append(spans, cluster.LostSpan{Keys: d.Keys, From: d.From, Until: d.To})
			}
		}
		if len(spans) > 0 {
			warnings = append(warnings, sentence+NameSpans(spans))
		}
	}
	return warnings
}

// NameSpans returns the first spans as clauses of a warning. They are in ASCII, so that a header can hold them.
func NameSpans(spans []cluster.LostSpan) (text string) {
	const named = 3
	spell := func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }
	for _, span := range spans[:min(named, len(spans))] {
		text += fmt.Sprintf("; ids from %+q up to %+q, from %s until %s", span.Keys.Start, span.Keys.End, spell(span.From), spell(span.Until))
	}
	if len(spans) > named {
		text += fmt.Sprintf("; and %d more spans", len(spans)-named)
	}
	return text
}
