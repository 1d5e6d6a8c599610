package energy

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// endsInTwoZeros reports whether a Flow or a Run of c330190e or earlier has lost the reading before its last zeros. What lies up to
// that has been counted, so no rise may be tried from its first Ends.
func endsInTwoZeros(flow *point.Flow) bool {
	return flow.Known == 4 && isZero(flow.Ends[2]) && isZero(flow.Ends[3])
}

// IsAbrupt reports whether a register's Flow has gained just what its Ends rose, and much of that in one of its steps after the
// first. Such a release did not end a Flow before a leap, so that may be a return.
func IsAbrupt(flow *point.Flow) bool {
	if flow.Known <= 2 || flow.Breaks > 0 || flow.Gain.Float() <= flow.Last().Value.Float()/largeShare || slices.ContainsFunc(flow.Ends[:flow.Known], isZero) {
		return false
	}
	var paces [3]float64
	for i, to := range flow.Ends[1:flow.Known] {
		paces[i] = (to.Value.Float() - flow.Ends[i].Value.Float()) / float64(to.Time-flow.Ends[i].Time)
	}
	last := flow.Last().Value.Float()
	return math.Abs(flow.Ends[1].Value.Float()+flow.Gain.Float()-last) <= 1e-12*last && max(paces[1], paces[2]) > surePaces*max(paces[0], min(paces[1], paces[2]))
}

// addAbrupt adds the later Ends of an Abrupt Flow as if they were all its readings, so that the trail sees the leap. It reports
// whether it could.
func (n *Integrator) addAbrupt(flow *point.Flow) bool {
	for i := 2; i < flow.Known; i++ {
		if _, plausible := n.rule.step(flow.Ends[i-1], flow.Ends[i]); !plausible {
			return false
		}
	}
	_, sound := n.rule.step(flow.Ends[0], flow.Ends[1])
	for _, next := range flow.Ends[2:flow.Known] {
		n.suspect(!sound)
		n.add(next)
	}
	return true
}
