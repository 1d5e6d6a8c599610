package acks

import (
	"errors"
	"fmt"
	"slices"
	"testing"
)

// recorder is a queue that lists what the callers of its proposals hear.
type recorder struct {
	Queue
	heard []string
}

func (r *recorder) propose(index uint64) {
	r.Add(Proposal{Index: index, Term: 1, Size: 1, Done: func(_ []byte, err error) {
		r.heard = append(r.heard, fmt.Sprint(index, map[bool]string{false: " stored", true: " uncertain"}[errors.Is(err, ErrUncertain)]))
	}})
}

func TestHowAProposalIsAnswered(t *testing.T) {
	for name, c := range map[string]struct {
		script func(*recorder)
		heard  []string
	}{
		"an earlier entry is applied": {func(r *recorder) { r.Answer(4, 1, nil) }, nil},
		"its entry is applied":        {func(r *recorder) { r.Answer(5, 1, nil) }, []string{"5 stored"}},
		"another entry replaced it":   {func(r *recorder) { r.Answer(5, 2, nil) }, []string{"5 uncertain"}},
		"a later entry is applied":    {func(r *recorder) { r.Answer(6, 1, nil) }, []string{"5 uncertain"}},
		"only later proposals fail":   {func(r *recorder) { r.propose(6); r.Fail(5) }, []string{"6 uncertain"}},
	} {
		var r recorder
		r.propose(5)
		if c.script(&r); !slices.Equal(r.heard, c.heard) {
			t.Errorf("%s: the callers heard %q, want %q", name, r.heard, c.heard)
		}
	}
}

func TestAQueueIsFullBySizeOrByWait(t *testing.T) {
	var r recorder
	if r.Full(2 * MaxPendingBytes) {
		t.Error("an empty queue refuses a large proposal")
	}
	r.propose(5)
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
