package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A delivery brings each line of one body to an outcome, over as many attempts as its owner makes.
type delivery struct {
	client    *Client
	precision Precision
	start     time.Time
	pending   pendingLines
	result    Result
	// retry lists the pending lines after an attempt, with the reasons.
	retry []Refusal
	// partial means that the last attempt failed only for the partitions of certain lines, and not for lack of room.
	partial bool
	tried   tour
	// foundFull counts the refusals that blamed the groups. movedAt is what it was when they last made the write leave a router.
	foundFull, movedAt int
	// progress, if set, hears of each request that has stored something, and of each that was too slow and is the smallest such.
	progress func()
	tooSlow  int64
}

func (c *Client) newDelivery(body []byte, precision Precision) *delivery {
	return &delivery{client: c, precision: precision, start: time.Now(), pending: pendingLines{body: body}}
}

// attempt sends the pending lines. It returns an error if some are still pending.
func (d *delivery) attempt(ctx context.Context) error {
	d.countRetries()
	d.partial = true
	err := d.send(ctx, d.pending)
	if err != nil {
		d.client.waryUntil.Store(time.Now().Add(waryFor).UnixNano())
		d.pending.keep(d.retry)
	}
	return err
}

// countRetries notes that the pending lines are going to be sent again.
func (d *delivery) countRetries() {
	for _, refusal := range d.retry {
		if d.result.Retried == nil {
			d.result.Retried = map[Reason]int{}
		}
		d.result.Retried[refusal.Reason] += len(refusal.Lines)
	}
	d.retry = nil
}

// outcome is the result, in which the pending lines are retryable.
func (d *delivery) outcome() Result {
	d.result.Refused = append(d.result.Refused, d.retry...)
	return d.result
}

// send posts lines, in halves if they are too large for one request or for the link.
func (d *delivery) send(ctx context.Context, p pendingLines) error {
	size := int64(len(p.body))
	fits := func(limit int64) bool { return limit == 0 || size <= limit }
	whole := fits(d.client.bodyLimit.Load()) && fits(d.client.linkLimit.Load())
	if whole || p.count() == 1 {
		to := d.client.routers.pick(&d.tried)
		err := d.client.post(ctx, to, p.body, d.precision, d.start)
		if whole && !fits(d.client.linkLimit.Load()) && (d.tooSlow == 0 || size < d.tooSlow) && d.progress != nil {
			d.tooSlow = size
			d.progress()
		}
		if answer, ok := errors.AsType[*Error](err); !ok || answer.Status != http.StatusRequestEntityTooLarge {
			if err = d.settle(p, err); err != nil && !d.staysAfter(err) {
				d.tried.add(to)
			}
			return err
		}
	}
	first, second, ok := p.halves()
	if !ok {
		if line := p.original(1); isPoint(p.body) {
			d.result.Refused = append(d.result.Refused, Refusal{
				Reason: Invalid, Lines: []int{line}, Detail: fmt.Sprintf("line %d: its %d bytes are more than the router or a proxy takes", line, size),
			})
		}
		return nil
	}
	if whole {
		d.client.bodyLimit.Store(max(size/2, 1))
	}
	err := d.send(ctx, first)
	if err != nil && !d.partial {
		// Sending the rest would be in vain, or out of order.
		d.refuseAll(second, Refusal{Reason: Unavailable, Retryable: true, Detail: err.Error()})
		return err
	}
	return cmp.Or(d.send(ctx, second), err)
}

// staysAfter reports whether a failure leaves the next attempt with the routers that have not failed it.
//
// A router whose own links are slow also finds the groups full, so the write tries another. But each router that it tries costs both
// sides a connection, and an overload would soon have every sender connected to all of them. So it stays ever longer with each.
func (d *delivery) staysAfter(err error) bool {
	const firstMove, growth = 3, 4
	if answer, ok := errors.AsType[*Error](err); !ok || !answer.groupsFull {
		return lacksSockets(err)
	}
	if d.foundFull++; d.foundFull < max(firstMove, growth*d.movedAt) {
		return true
	}
	d.movedAt = d.foundFull
	return false
}

// settle records what a request decided. It returns the request's error if that left lines pending.
func (d *delivery) settle(p pendingLines, err error) error {
	if err == nil {
		d.accept(countPoints(p.body))
		return nil
	}
	refused, before := []Refusal{{Reason: Unavailable, Retryable: true, Detail: err.Error()}}, len(d.retry)
	if answer, ok := errors.AsType[*Error](err); ok && p.explainedBy(answer) {
		refused = answer.refused
		d.accept(answer.accepted)
	}
	for _, refusal := range refused {
		if len(refusal.Lines) == 0 {
			d.partial = false
			d.refuseAll(p, refusal)
		} else {
			d.partial = d.partial && refusal.Reason != Overloaded
			d.refuse(p, refusal)
		}
	}
	if len(d.retry) == before {
		return nil
	}
	return err
}

func (d *delivery) accept(points int) {
	d.result.Accepted += points
	if points > 0 && d.progress != nil {
		d.progress()
	}
}

func (d *delivery) refuseAll(p pendingLines, refusal Refusal) {
	refusal.Lines = pointLines(p.body)
	if len(refusal.Lines) > 0 {
		d.refuse(p, refusal)
	}
}

func (d *delivery) refuse(p pendingLines, refusal Refusal) {
	refusal.renumber(p.original)
	if refusal.Retryable {
		d.retry = append(d.retry, refusal)
	} else {
		d.result.Refused = append(d.result.Refused, refusal)
	}
}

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

// keep drops all lines but the refused ones, and preserves their order.
func (p *pendingLines) keep(retry []Refusal) {
	var wanted []int
	for _, refusal := range retry {
		wanted = append(wanted, refusal.Lines...)
	}
	slices.Sort(wanted)
	wanted = slices.Compact(wanted)
	kept := pendingLines{numbers: wanted}
	number := 0
	for line := range bytes.Lines(p.body) {
		number++
		if len(wanted) > 0 && p.original(number) == wanted[0] {
			kept.body, wanted = append(kept.body, line...), wanted[1:]
		}
	}
	*p = kept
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
