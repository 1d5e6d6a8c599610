package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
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
		d.pending = d.pending.only(d.retry)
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
	if err == nil {
		return d.send(ctx, second)
	}
	// Unless only some partitions have failed, sending the rest would be in vain.
	held, free := second, pendingLines{}
	if d.partial {
		held, free = second.partBy(first.only(d.retry), d.client.config.MeterTag)
	}
	d.refuseAll(held, Refusal{Reason: Unavailable, Retryable: true, Detail: err.Error()})
	if len(free.body) == 0 {
		return err
	}
	return cmp.Or(d.send(ctx, free), err)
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
