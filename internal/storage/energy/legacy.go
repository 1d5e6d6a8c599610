package energy

import "github.com/veltra-grid/wattshed/internal/data/point"

// endsInTwoZeros reports whether a Flow or a Run of c330190e or earlier has lost the reading before its last zeros. What lies up to
// that has been counted, so no rise may be tried from its first Ends.
func endsInTwoZeros(flow *point.Flow) bool {
	return flow.Known == 4 && isZero(flow.Ends[2]) && isZero(flow.Ends[3])
}
