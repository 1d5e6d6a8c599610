package client

import (
	"bytes"
	"net/http"
	"slices"
)

// pendingLines are the lines of a write that have no final outcome yet.
type pendingLines struct {
	body []byte
	// numbers maps each line of body to its line in the caller's. It is nil while they are the same.
	numbers []int
}

func (p *pendingLines) original(line int) int {
	if p.numbers == nil {
		return line
	}
	return p.numbers[line-1]
}

// halves cuts the lines in two near the middle. It reports false if there is only one.
func (p *pendingLines) halves() (first, second pendingLines, ok bool) {
	text := bytes.TrimSuffix(p.body, []byte{'\n'})
	at := bytes.LastIndexByte(text[:len(text)/2], '\n') + 1
	if at == 0 {
		at = bytes.IndexByte(text, '\n') + 1
	}
	numbers := make([]int, p.count())
	for i := range numbers {
		numbers[i] = p.original(i + 1)
	}
	before := bytes.Count(text[:at], []byte{'\n'})
	return pendingLines{p.body[:at], numbers[:before]}, pendingLines{p.body[at:], numbers[before:]}, at > 0
}

func (p *pendingLines) count() int {
	return bytes.Count(bytes.TrimSuffix(p.body, []byte{'\n'}), []byte{'\n'}) + 1
}

// explainedBy reports whether an answer gives an outcome for each line. One
// from a proxy, or one that names lines that were never sent, does not.
func (p *pendingLines) explainedBy(answer *Error) bool {
	if answer.Status != http.StatusUnprocessableEntity && answer.Status != http.StatusServiceUnavailable {
		return false
	}
	lines := p.count()
	return len(answer.refused) > 0 && !slices.ContainsFunc(answer.refused, func(r Refusal) bool {
		return len(r.Lines) > 0 && (slices.Min(r.Lines) < 1 || slices.Max(r.Lines) > lines)
	})
}

// only returns the lines that some refusals name, in their order.
func (p *pendingLines) only(refusals []Refusal) pendingLines {
	var wanted []int
	for _, refusal := range refusals {
		wanted = append(wanted, refusal.Lines...)
	}
	slices.Sort(wanted)
	named, _ := p.part(func(_ []byte, original int) bool {
		_, found := slices.BinarySearch(wanted, original)
		return found
	})
	return named
}

// partBy returns the lines that must not overtake some earlier ones, since they may be of the same meters, and the others.
func (p *pendingLines) partBy(earlier pendingLines, meterTag string) (held, free pendingLines) {
	meters, key := map[string]bool{}, []byte(","+meterTag+"=")
	for line := range bytes.Lines(earlier.body) {
		meters[meterMark(line, key)] = true
	}
	return p.part(func(line []byte, _ int) bool {
		mark := meterMark(line, key)
		return mark == "" || meters[""] || meters[mark]
	})
}

// meterMark is the same for all lines of one meter, however its id is escaped. It is empty if the line does not show its meter clearly.
func meterMark(line, key []byte) string {
	if bytes.Count(line, key) != 1 {
		return ""
	}
	_, id, _ := bytes.Cut(line, key)
	if end := bytes.IndexAny(id, `, =\`); end >= 0 {
		id = id[:end]
	}
	return string(id)
}

func (p *pendingLines) part(chosen func(line []byte, original int) bool) (these, others pendingLines) {
	number := 0
	for line := range bytes.Lines(p.body) {
		number++
		to := &others
		if chosen(line, p.original(number)) {
			to = &these
		}
		to.body, to.numbers = append(to.body, line...), append(to.numbers, p.original(number))
	}
	return these, others
}

// isPoint reports whether a line is neither blank nor a comment.
func isPoint(line []byte) bool {
	for _, c := range line {
		if c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return c != '#'
		}
	}
	return false
}

func countPoints(body []byte) (n int) {
	for line := range bytes.Lines(body) {
		if isPoint(line) {
			n++
		}
	}
	return n
}

func pointLines(body []byte) (numbers []int) {
	number := 0
	for line := range bytes.Lines(body) {
		number++
		if isPoint(line) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
