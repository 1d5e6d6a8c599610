package acks

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

// recorder is a queue whose proposals hold their acknowledgments, and which lists what their callers hear.
type recorder struct {
	Queue
	heard []string
}

func (r *recorder) propose(index, commit uint64) {
	tell := func(err error) {
		r.heard = append(r.heard, fmt.Sprint(index, map[bool]string{false: " stored", true: " uncertain"}[errors.Is(err, ErrUncertain)]))
	}
	r.Noticed(index, commit)
	r.Add(Proposal{Index: index, Term: 1, Size: 1, Done: func(_ []byte, err error) {
		if err != nil {
			tell(err)
		} else {
			r.Hold(tell)
		}
	}})
}

func TestWhenAProposalIsAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		script  func(*recorder)
		leading bool
		heard   []string
	}{
		"a bare majority has it": {func(r *recorder) { r.Answer(5, 1, nil); r.Advance(5, 4) }, true, nil},
		"every voter has it":     {func(r *recorder) { r.Answer(5, 1, nil); r.Advance(5, 5) }, true, []string{"5 stored"}},
		"its notice is not committed": {
			func(r *recorder) { r.Answer(5, 1, nil); r.Noticed(6, 5); r.Advance(5, 4) }, true, nil,
		},
		"its notice is committed": {
			func(r *recorder) { r.Answer(5, 1, nil); r.Noticed(6, 5); r.Advance(6, 4) }, true, []string{"5 stored"},
		},
		"the notice is of an earlier leadership": {
			func(r *recorder) { r.Answer(5, 1, nil); r.Noticed(6, 5); r.BeginLeading(); r.Advance(6, 4) }, true, nil,
		},
		"the leadership ends first": {func(r *recorder) { r.Answer(5, 1, nil) }, false, []string{"5 uncertain"}},
		"another entry replaced it": {func(r *recorder) { r.Answer(5, 2, nil) }, true, []string{"5 uncertain"}},
		"only later proposals fail": {func(r *recorder) { r.propose(6, 4); r.Fail(5) }, true, []string{"6 uncertain"}},
		"it was slow to commit": {func(r *recorder) {
			for range belatedTicks + 1 {
				r.Tick(4)
			}
			r.Answer(5, 1, nil)
		}, true, []string{"5 stored"}},
	} {
		var r recorder
		r.propose(5, 4)
		c.script(&r)
		if r.Release(c.leading); !slices.Equal(r.heard, c.heard) {
			t.Errorf("%s: the callers heard %q, want %q", name, r.heard, c.heard)
		}
	}
}

func TestAQueueIsFullBySizeOrByWait(t *testing.T) {
	var r recorder
	if r.Full(2 * MaxPendingBytes) {
		t.Error("an empty queue refuses a large proposal")
	}
	r.propose(5, 4)
	if r.Full(MaxPendingBytes-1) || !r.Full(MaxPendingBytes) {
		t.Error("the bound in bytes is off")
	}
	for range BehindTicks {
		r.Tick(5)
	}
	if !r.Full(1) {
		t.Error("it takes proposals behind one that has waited too long")
	}
}
