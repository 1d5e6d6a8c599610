package promql

import (
	"context"
	"fmt"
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
// itself may be the cluster's too, and need not.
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
	if err != nil {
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

// namesIn returns the labels that an expression makes, and those that only the stored series can give it.
func namesIn(expr parser.Expr) (expected, made []string) {
	var selected, used []string
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			selected = append(selected, namesOf(n.LabelMatchers)...)
		case *parser.AggregateExpr:
			used = append(used, n.Grouping...)
			if n.Op == parser.COUNT_VALUES {
				made = append(made, textsOf(n.Param)...)
			}
		case *parser.BinaryExpr:
			if n.VectorMatching != nil {
				used = slices.Concat(used, n.VectorMatching.MatchingLabels, n.VectorMatching.Include)
			}
		case *parser.Call:
			switch n.Func.Name {
			case "label_replace":
				made, used = append(made, textsOf(n.Args[1])...), append(used, textsOf(n.Args[3])...)
			case "label_join":
				made, used = append(made, textsOf(n.Args[1])...), append(used, textsOf(n.Args[3:]...)...)
			}
		}
		return nil
	})
	// label_replace takes an empty source for a constant.
	return append(selected, slices.DeleteFunc(used, func(name string) bool { return name == "" || slices.Contains(made, name) })...), made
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
