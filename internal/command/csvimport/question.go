package csvimport

import "strings"

// A Question is about columns whose meaning only the user knows. Nothing of the input may be sent until it is answered.
type Question struct {
	// Doubt says what the columns hold.
	Doubt   string
	Answers []Answer
}

// An Answer is the arguments to add to the command, if something is so.
type Answer struct {
	If        string
	Arguments []string
}

func (q *Question) Error() string { return q.Doubt }

// asList spells some names as the value of a flag that takes a list.
func asList(names []string) string {
	cells := make([]string, len(names))
	for i, name := range names {
		if cells[i] = name; strings.ContainsAny(name, ",\"\n") {
			cells[i] = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		}
	}
	return strings.Join(cells, ",")
}
