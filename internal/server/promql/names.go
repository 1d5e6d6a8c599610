package promql

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	stored "github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A meter's labels change, and a fleet's would make each series several times as large. So a series has only those that its query
// names, as of each sample's time. PromQL takes any other name for an empty label, and an alert with a misspelt one would never fire.
// So such a name gets a warning.

// naming is what a query names of the cluster's labels.
type naming struct {
	labels []string
	// tag is the cluster's meter tag, if the query uses that for the meter.
	tag string
	// confined is set if the reader's token tests labels too, which no series shows.
	confined bool
}

// name returns the naming of a query that expects some names, and a warning if one of them means nothing. The names that it makes
// itself may be the cluster's too, and need not. So it can do without those.
func (e *Engine) name(ctx context.Context, expected []string, made ...string) (n naming, warnings []string, _ error) {
	names := slices.Concat(expected, made)
	n.confined = query.AccessOf(ctx).ByLabels()
	tag := e.reader.View().Settings.MeterTag
	if tag != MeterLabel && slices.Contains(names, tag) {
		n.tag = tag
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == MeterLabel || name == tag || isReserved(name) })
	if len(names) == 0 {
		return n, nil, nil
	}
	known, err := e.reader.LabelNames(ctx)
	if err != nil && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(expected, name) }) {
		return n, []string{fmt.Sprintf("the cluster's labels cannot be read, so a series has %.70q only where the query makes it", names[0])}, nil
	} else if err != nil {
		return n, nil, err
	}
	for _, name := range names {
		switch i := stored.Index(known, name); {
		case !slices.Contains(known, name) && !slices.Contains(expected, name):
		case i < 0 && warnings == nil:
			all := strings.Join(append([]string{MeterLabel}, known...), ", ")
			warnings = []string{fmt.Sprintf("no series has the label %.70q, so it counts as empty; the labels are %s", name, all)}
		case i < 0 || slices.Contains(n.labels, name):
		case known[i] != name:
			return n, nil, rpc.Errorf(rpc.Invalid, "the label %q is spelled %q, and PromQL tells capitals from small letters", name, known[i])
		default:
			n.labels = append(n.labels, name)
		}
	}
	return n, warnings, nil
}

func isReserved(name string) bool { return strings.HasPrefix(name, model.ReservedLabelPrefix) }

func (n naming) isMeter(name string) bool { return name == MeterLabel || n.tag != "" && name == n.tag }

// keepsSeries reports whether an aggregation keeps a label that is none of the cluster's.
func (n naming) keepsSeries(g grouping) bool {
	return g.keeps(MeterLabel) || g.keeps(model.MetricNameLabel) || n.tag != "" && g.keeps(n.tag)
}

// metric returns the labels of a series. Its name and its meter may be empty. The key has the values of some labels.
func (n naming) metric(b *labels.ScratchBuilder, name, meter string, by []string, key []byte) labels.Labels {
	add := func(name, value string) {
		if name != "" && value != "" {
			b.Add(name, value)
		}
	}
	b.Reset()
	add(model.MetricNameLabel, name)
	add(MeterLabel, meter)
	if n.tag == "" && len(by) == 0 {
		return b.Labels()
	}
	add(n.tag, meter)
	for i, value := range query.LabelValues(key) {
		if i < len(by) {
			add(by[i], string(value))
		}
	}
	b.Sort()
	return b.Labels()
}

// namesIn returns the labels that only the stored series can give an expression, and those that it both makes and may read of them.
func namesIn(expr parser.Expr) (expected, shared []string) {
	var used, read, made []string
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if selector, is := node.(*parser.VectorSelector); is {
			expected = append(expected, namesOf(selector.LabelMatchers)...)
		}
		uses, makes := labelsOf(node)
		for _, name := range uses {
			if slices.ContainsFunc(parser.Children(node), func(operand parser.Node) bool { return passesOn(operand, name) }) {
				read = append(read, name)
			}
		}
		used, made = append(used, uses...), append(made, makes...)
		return nil
	})
	for _, name := range used {
		switch {
		case name == "": // label_replace takes an empty source for a constant.
		case !slices.Contains(made, name):
			expected = append(expected, name)
		case slices.Contains(read, name):
			shared = append(shared, name)
		}
	}
	return expected, shared
}

// labelsOf returns the labels that one operation uses of its operands, and any that it makes.
func labelsOf(node parser.Node) (uses, makes []string) {
	switch n := node.(type) {
	case *parser.AggregateExpr:
		if n.Op == parser.COUNT_VALUES {
			makes = textsOf(n.Param)
		}
		return n.Grouping, makes
	case *parser.BinaryExpr:
		if n.VectorMatching != nil {
			return slices.Concat(n.VectorMatching.MatchingLabels, n.VectorMatching.Include), nil
		}
	case *parser.Call:
		switch n.Func.Name {
		case "label_replace":
			return textsOf(n.Args[3]), textsOf(n.Args[1])
		case "label_join":
			return textsOf(n.Args[3:]...), textsOf(n.Args[1])
		}
	}
	return nil, nil
}

// passesOn reports whether a node's result may have a label as a stored series has it.
func passesOn(node parser.Node, name string) bool {
	if _, selects := node.(*parser.VectorSelector); selects {
		return true
	}
	if _, makes := labelsOf(node); slices.Contains(makes, name) && !mayKeep(node) {
		return false
	}
	return slices.ContainsFunc(parser.Children(node), func(operand parser.Node) bool { return passesOn(operand, name) })
}

// Such a pattern matches every text, or every one that is not empty.
var anyText, anyID = regexp.MustCompile(`^[()^]*\.\*[()$]*$`), regexp.MustCompile(`^[()^]*(\.\+|\.[()]*\.\*|\.\*[()]*\.)[()$]*$`)

// mayKeep reports whether an operation that makes a label may leave it as it is, as label_replace does unless its pattern matches.
func mayKeep(node parser.Node) bool {
	call, _ := node.(*parser.Call)
	if call == nil || call.Func.Name != "label_replace" {
		return false
	}
	texts := textsOf(call.Args[3:]...)
	return len(texts) < 2 || texts[0]+texts[1] != "" && !anyText.MatchString(texts[1]) && (texts[0] != MeterLabel || !anyID.MatchString(texts[1]))
}

func namesOf(matchers []*labels.Matcher) (names []string) {
	for _, m := range matchers {
		names = append(names, m.Name)
	}
	return names
}

func textsOf(args ...parser.Expr) (texts []string) {
	for _, arg := range args {
		if literal, ok := unwrapped(arg).(*parser.StringLiteral); ok {
			texts = append(texts, literal.Val)
		}
	}
	return texts
}
