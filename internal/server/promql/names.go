package promql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	stored "github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A series has only the labels __name__ and meter, and PromQL takes any other for empty. An alert that names a feeder would then
// find nothing, and never fire. So a name that means something to the cluster is refused, and any other gets a warning.

// CheckNames refuses label names that the cluster knows and series lack, and returns a warning for those that nothing has.
func (e *Engine) CheckNames(names ...string) (warnings []string, _ error) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == MeterLabel || strings.HasPrefix(name, "__") })
	if len(names) == 0 {
		return nil, nil
	}
	if tag := e.reader.View().Settings.MeterTag; slices.Contains(names, tag) {
		return nil, rpc.Errorf(rpc.Invalid, "%q is the cluster's meter tag, which PromQL calls %s; write that in its place", tag, MeterLabel)
	}
	known, err := e.reader.LabelNames()
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return stored.Index(known, name) >= 0 }); i >= 0 {
		return nil, rpc.Errorf(rpc.Invalid, "%q is one of the cluster's labels, which PromQL's series do not have; "+
			"choose meters by id, or give label= or by= to a call under /v1, such as /v1/band or /v1/total", names[i])
	}
	return []string{fmt.Sprintf("no series has the label %.70q, so it counts as empty; they have only %s", names[0], MeterLabel)}, nil
}

// namesIn returns the labels that an expression expects of the stored series. Those that it makes itself count only in a selector.
func namesIn(expr parser.Expr) []string {
	var selected, used, made []string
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
	return append(selected, slices.DeleteFunc(used, func(name string) bool { return name == "" || slices.Contains(made, name) })...)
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
