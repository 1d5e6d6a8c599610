package reader

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// These are the SQLSTATEs of failures.
const (
	// notExact is for a question that the stored data cannot answer exactly.
	notExact      = "55000" // object_not_in_prerequisite_state
	badQuestion   = "22023" // invalid_parameter_value
	notAllowed    = "42501" // insufficient_privilege
	dataLost      = "XX001" // data_corrupted
	outOfRange    = "22003" // numeric_value_out_of_range
	notText       = "22021" // character_not_in_repertoire
	overtaken     = "40001" // serialization_failure
	unavailable   = "HV000" // fdw_error
	internalError = "XX000"
)

// A failure becomes a SQL error.
type failure struct{ state, message, hint string }

func (f *failure) Error() string { return f.message }

func failureOf(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	switch status := statusOf(err); {
	case errors.As(err, new(*client.LossError)):
		return &failure{dataLost, err.Error(), "Leave those meters or that time out of the query."}
	case status == http.StatusBadRequest:
		return &failure{badQuestion, "the cluster refused the query: " + err.Error(), ""}
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return &failure{notAllowed, "the cluster refused the token: " + err.Error(), "Give a read token in the user mapping, or as the password of wattshed sql."}
	}
	return &failure{unavailable, "the cluster gave no whole answer: " + err.Error(), "Run the query again. See `wattshed status` if that does not help."}
}

// statusOf returns the HTTP status of a refusal, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Status
	}
	return 0
}

func spell(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.999999Z07:00") }

func spellNanos(t int64) string { return spell(time.Unix(0, t)) }

// checkBasis fails if an answer does not fit together with the scan's earlier ones.
func (s *scan) checkBasis(basis map[string]string) error {
	for name, version := range basis {
		if earlier, used := s.basis[name]; used && earlier != version && name != "version" {
			return &failure{overtaken, fmt.Sprintf("the %s changed during the scan", name), "Run the query again."}
		}
		s.basis[name] = version
	}
	return nil
}

// warnOf passes on what an answer has said of itself so far.
func (s *scan) warnOf(extent client.Extent) {
	// Expiry is no news to a query that asks for all the time that is left.
	if !extent.RetainedFrom.IsZero() && (s.from > 0 || s.to <= extent.RetainedFrom.UnixNano()) {
		s.out.warn(fmt.Sprintf("the range reaches past the cold retention, so points before %s have expired", spell(extent.RetainedFrom)))
	}
	for _, remark := range extent.Remarks() {
		s.out.warn(remark)
	}
	for _, doubt := range extent.Doubts() {
		meaning := "acknowledged points may be missing, which the cluster cannot check while some nodes are away"
		if doubt.Kind == client.Disputed {
			meaning = "some points may have the wrong one of two values"
		}
		meters := fmt.Sprintf("from %q", doubt.Start)
		if doubt.End != "" {
			meters += fmt.Sprintf(" up to %q", doubt.End)
		}
		s.out.warn(fmt.Sprintf("%s: %s, for the meters %s between %s and %s", doubt.Kind, meaning, meters, spell(doubt.From), spell(doubt.To)))
	}
	if extent.Unplaced != 0 {
		s.out.warn(fmt.Sprintf("the rows leave out %v of energy, by which registers rose over long gaps; longer steps may hold it", extent.Unplaced))
	}
	if extent.Estimated {
		s.out.warn("the energy is an estimate, in the rows that say so or in what no row has; `wattshed query breaks` lists any breaks to settle")
	}
}
