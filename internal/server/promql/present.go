package promql

import "github.com/prometheus/prometheus/promql/parser"

// GivesLastSamples reports whether an expression only chooses among series, and gives each one's last sample. Two of those can
// differ in a series only if a point arrives between them.
func (e *Engine) GivesLastSamples(text string) bool {
	expr, err := e.plain.ParseExpr(text)
	return err == nil && givesLastSamples(expr)
}

func givesLastSamples(expr parser.Expr) bool {
	switch node := unwrapped(expr).(type) {
	case *parser.VectorSelector:
		return node.OriginalOffset == 0 && node.OriginalOffsetExpr == nil && node.Timestamp == nil
	case *parser.MatrixSelector:
		return givesLastSamples(node.VectorSelector)
	case *parser.Call:
		name := node.Func.Name
		return (name == "last_over_time" || name == "sort" || name == "sort_desc") && givesLastSamples(node.Args[0])
	case *parser.AggregateExpr:
		return (node.Op == parser.TOPK || node.Op == parser.BOTTOMK) && givesLastSamples(node.Expr)
	case *parser.BinaryExpr:
		switch {
		case node.Op == parser.LOR:
			return givesLastSamples(node.LHS) && givesLastSamples(node.RHS)
		case node.Op.IsSetOperator():
			return givesLastSamples(node.LHS)
		case !node.Op.IsComparisonOperator() || node.ReturnBool:
		case node.LHS.Type() == parser.ValueTypeScalar:
			return givesLastSamples(node.RHS)
		default: // A matching by some labels may give the value to another series.
			m := node.VectorMatching
			return (m == nil || !m.On && len(m.MatchingLabels) == 0) && givesLastSamples(node.LHS)
		}
	}
	return false
}
