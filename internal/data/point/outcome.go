package point

// Outcome is what became of one point of a write. The numbers travel between nodes.
type Outcome uint8

// The outcomes. Stored and Repeat are successes, the next four are final, and the next three ask for a retry.
const (
	Stored Outcome = iota // the point, or a field that it lacked, is new
	Repeat                // all of it was there already
	Invalid
	Conflict
	TooOld
	Future
	SchemeUnsure
	Unavailable // the point may or may not be stored
	Overloaded
	Forbidden        // final: the meter is outside the prefix of the writer's token. Only a router decides that, so it never travels
	Outcomes  = iota // how many outcomes there are
)

var outcomeNames = [Outcomes]string{
	"stored", "repeat", "invalid", "conflict", "too_old", "future", "scheme_unsure", "unavailable", "overloaded", "forbidden",
}

// String returns the outcome's name in the public interface.
func (o Outcome) String() string { return outcomeNames[o] }

// Accepted reports whether the point is durable.
func (o Outcome) Accepted() bool { return o <= Repeat }

// Retryable reports whether sending the point again may succeed.
func (o Outcome) Retryable() bool { return o >= SchemeUnsure && o != Forbidden }
