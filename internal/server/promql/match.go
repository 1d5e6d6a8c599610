package promql

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"regexp"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

const (
	// maxStems bounds how many ids a pattern is expanded into.
	maxStems = 20_000
	// maxPrefixes bounds how many separate ranges of ids one selector reads.
	maxPrefixes = 32
)

// choice is what a selector's matchers ask for.
type choice struct {
	fields []int
	// places are disjoint and in order of id. They hold at least the meters that all of filters accept.
	places  []point.Selector
	filters []*labels.Matcher
	// exact is set if the places hold no other meters.
	exact bool
	// labelled are the matchers of the cluster's labels.
	labelled []*labels.Matcher
	// tests let the stores leave out what the filters and those refuse.
	tests []plan.Test
	// confined is the naming's.
	confined bool
}

// canPool reports whether the stores can add up all that is chosen, without a look at each meter.
func (c choice) canPool() bool {
	return c.exact && len(c.labelled) == 0 && !c.confined && len(c.fields) == 1
}

// choose gives the stores a test of ids only once they all know such tests. The filters are applied again anyway.
func (e *Engine) choose(n naming, matchers []*labels.Matcher) choice {
	view := e.reader.View()
	c := choose(view.Settings.Fields, n, matchers)
	c.confined = n.confined
	for _, m := range c.labelled {
		c.tests = append(c.tests, testOf(m.Name, m))
	}
	for i := 0; i < len(c.filters) && !c.exact && view.Format >= cluster.FormatPlans; i++ {
		c.tests = append(c.tests, testOf(plan.ID, c.filters[i]))
	}
	return c
}

// substringPattern matches a pattern that only looks for a plain text.
var substringPattern = regexp.MustCompile(`^\.\*([\w/:, -]+)\.\*$`)

// testOf prefers a list of values to a pattern, since stores can search their labels for those.
func testOf(label string, m *labels.Matcher) plan.Test {
	test := plan.Is(label, m.Value)
	if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
		if test = plan.Is(label, m.SetMatches()...); len(test.Texts) == 0 {
			test = plan.Matches(label, m.Value)
		}
		if inner := substringPattern.FindStringSubmatch(m.Value); inner != nil {
			test = plan.Test{Label: label, Form: plan.Substring, Texts: inner[1:]}
		}
	}
	test.Not = m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp
	return test
}

// acceptsLabels reports whether the matchers accept a key that has the values of all the named labels.
func (c *choice) acceptsLabels(n naming, key []byte) bool {
	for i, value := range query.LabelValues(key) {
		for _, m := range c.labelled {
			if i < len(n.labels) && m.Name == n.labels[i] && !m.Matches(string(value)) {
				return false
			}
		}
	}
	return true
}

func choose(fields []string, n naming, matchers []*labels.Matcher) choice {
	c, stems := choice{}, anything
	var names []*labels.Matcher
	for _, m := range matchers {
		switch {
		case m.Name == model.MetricNameLabel:
			names = append(names, m)
		case slices.Contains(n.labels, m.Name):
			c.labelled = append(c.labelled, m)
		case n.isMeter(m.Name):
			c.filters = append(c.filters, m)
			if own := stemsOfMatcher(m); breadth(own) < breadth(stems) {
				stems = own
			}
		default:
			if !m.Matches("") {
				return choice{}
			}
		}
	}
	for i, name := range fields {
		if matchesAll(names, name) {
			c.fields = append(c.fields, i)
		}
	}
	if len(c.fields) > 0 {
		c.places = placesOf(stems)
		c.narrow()
	}
	return c
}

// narrow drops the listed meters that the filters refuse, and works out whether the places are exact.
func (c *choice) narrow() {
	if listed := &c.places[0].Meters; len(*listed) > 0 {
		*listed, c.exact = slices.DeleteFunc(*listed, func(id string) bool { return id == "" || !matchesAll(c.filters, id) }), true
		if len(*listed) == 0 {
			c.places = nil
		}
		return
	}
	c.exact = !slices.ContainsFunc(c.places, func(place point.Selector) bool {
		return slices.ContainsFunc(c.filters, func(m *labels.Matcher) bool { return !acceptsPrefix(m, place.Keys.Start) })
	})
}

// acceptsPrefix reports whether the matcher plainly accepts every id that begins with the prefix.
func acceptsPrefix(m *labels.Matcher, prefix string) bool {
	if m.Type != labels.MatchRegexp {
		return m.Type == labels.MatchNotEqual && m.Value == ""
	}
	pattern, err := syntax.Parse(m.Value, syntax.Perl|syntax.DotNL)
	// Such a pattern still matches when more is added to what it matched.
	return err == nil && (endsOpen(pattern) && m.Matches(prefix) || m.Value == ".+")
}

// endsOpen reports whether each way through the pattern ends in .*, and has no anchor or other test of position.
func endsOpen(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpStar:
		return re.Sub[0].Op == syntax.OpAnyChar
	case syntax.OpCapture, syntax.OpAlternate:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !endsOpen(sub) })
	case syntax.OpConcat:
		return endsOpen(re.Sub[len(re.Sub)-1]) && !testsPosition(re)
	}
	return false
}

func testsPosition(re *syntax.Regexp) bool {
	return syntax.OpBeginLine <= re.Op && re.Op <= syntax.OpNoWordBoundary || slices.ContainsFunc(re.Sub, testsPosition)
}

func matchesAll(matchers []*labels.Matcher, value string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(value) })
}

// stem is a whole id that a pattern can match or, if it is open, the beginning of such ids.
type stem struct {
	text string
	open bool
}

// grows reports whether what follows in the pattern can narrow the stem. One that is too long for an id matches none already.
func (s stem) grows() bool { return !s.open && len(s.text) <= point.MaxMeterLen }

var anything = []stem{{open: true}}

// breadth is smaller for stems that are likely to cover fewer meters.
func breadth(stems []stem) int {
	shortest := point.MaxMeterLen + 1
	for _, s := range stems {
		if s.open {
			shortest = min(shortest, len(s.text))
		}
	}
	return -shortest
}

func stemsOfMatcher(m *labels.Matcher) []stem {
	if m.Type == labels.MatchEqual {
		return []stem{{text: m.Value}}
	}
	if m.Type == labels.MatchRegexp {
		if stems := stemsOfList(m.Value); stems != nil {
			return stems
		}
		if pattern, err := syntax.Parse(m.Value, syntax.Perl|syntax.DotNL); err == nil {
			return stemsOf(pattern)
		}
	}
	return anything
}

// stemsOfList reads a pattern that only lists some texts, as Grafana writes it, and returns nil for any other. Parsing one of 500
// ids would cost more than reading those meters.
func stemsOfList(pattern string) (stems []stem) {
	const signs = `\.+*?()|[]{}^$`
	if strings.HasPrefix(pattern, "(") && strings.HasSuffix(pattern, ")") {
		pattern = pattern[1 : len(pattern)-1]
	}
	var text []byte
	for i := 0; i <= len(pattern); i++ {
		switch {
		case i == len(pattern) || pattern[i] == '|':
			stems, text = append(stems, stem{text: string(text)}), text[:0]
		case pattern[i] == '\\' && i+1 < len(pattern) && strings.IndexByte(signs+"-/", pattern[i+1]) >= 0:
			i++
			text = append(text, pattern[i])
		case strings.IndexByte(signs, pattern[i]) >= 0 || len(stems) == maxStems:
			return nil
		default:
			text = append(text, pattern[i])
		}
	}
	return stems
}

// stemsOf returns stems that cover every text that the pattern matches whole.
func stemsOf(re *syntax.Regexp) (stems []stem) {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return []stem{{}}
	case syntax.OpLiteral:
		return stemsOfLiteral(re)
	case syntax.OpCapture:
		return stemsOf(re.Sub[0])
	case syntax.OpQuest:
		stems = slices.Concat(stemsOf(re.Sub[0]), []stem{{}})
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			for r := re.Rune[i]; r <= re.Rune[i+1] && len(stems) <= maxStems; r++ {
				stems = append(stems, stem{text: string(r)})
			}
		}
	case syntax.OpAlternate:
		for i := 0; i < len(re.Sub) && len(stems) <= maxStems; i++ {
			stems = append(stems, stemsOf(re.Sub[i])...)
		}
	case syntax.OpConcat:
		stems = []stem{{}}
		for i := 0; i < len(re.Sub) && slices.ContainsFunc(stems, stem.grows); i++ {
			stems = extend(stems, stemsOf(re.Sub[i]))
		}
	}
	if len(stems) == 0 || len(stems) > maxStems {
		return anything
	}
	return stems
}

func stemsOfLiteral(re *syntax.Regexp) []stem {
	if re.Flags&syntax.FoldCase == 0 {
		return []stem{{text: string(re.Rune)}}
	}
	// The parser spells a choice between a letter's two cases in this way too, as in ids that end in a or A.
	stems := []stem{{}}
	for _, r := range re.Rune {
		cases := []stem{{text: string(r)}}
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			cases = append(cases, stem{text: string(other)})
		}
		if stems = extend(stems, cases); !slices.ContainsFunc(stems, stem.grows) {
			break
		}
	}
	return stems
}

// extend returns stems for each head followed by each tail.
func extend(heads, tails []stem) (stems []stem) {
	if len(heads)*len(tails) > maxStems {
		tails = anything
	}
	for _, head := range heads {
		if !head.grows() {
			stems = append(stems, head)
			continue
		}
		for _, tail := range tails {
			stems = append(stems, stem{head.text + tail.text[:min(len(tail.text), point.MaxMeterLen+1-len(head.text))], tail.open})
		}
	}
	return stems
}

// placesOf returns one look-up if the stems are all whole ids, and otherwise a few ranges of ids.
func placesOf(stems []stem) (places []point.Selector) {
	var texts []string
	for _, s := range stems {
		texts = append(texts, s.text)
	}
	slices.Sort(texts)
	if !slices.ContainsFunc(stems, func(s stem) bool { return s.open }) {
		return []point.Selector{{Meters: slices.Compact(texts)}}
	}
	// Shorter prefixes cover more, so they are cut down until few are left.
	for length := point.MaxMeterLen; len(places) == 0 || len(places) > maxPrefixes; length-- {
		places = places[:0]
		for _, text := range texts {
			text = text[:min(length, len(text))]
			if len(places) == 0 || !strings.HasPrefix(text, places[len(places)-1].Keys.Start) {
				places = append(places, point.Selector{Keys: point.PrefixRange(text)})
			}
		}
	}
	return places
}
