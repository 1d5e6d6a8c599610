package catalog

import (
	"slices"
	"sync"
)

// refusals records the merges and handovers that the catalog has refused. A leader plans the same edit again, so such work is stuck.
type refusals struct {
	mu  sync.Mutex
	all []refusal
}

type refusal struct {
	kind   Kind
	from   int64
	inputs []string
	err    error
	again  bool
}

// note takes the answer to an edit, which is nil if it took effect.
func (r *refusals) note(e *Edit, answer error, c *Catalog) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := refusal{kind: e.Kind, from: e.From, inputs: e.Inputs[:min(1, len(e.Inputs))], err: answer}
	r.all = slices.DeleteFunc(r.all, func(old refusal) bool {
		same := old.kind == next.kind && old.from == next.from && slices.Equal(old.inputs, next.inputs)
		next.again = next.again || same
		return same || !old.pending(c)
	})
	if answer != nil {
		r.all = append(r.all, next)
	}
}

// pending reports whether the work of the refused edit is still undone.
func (r refusal) pending(c *Catalog) bool {
	if r.kind == HandOver {
		return r.from == c.Below
	}
	return len(r.inputs) > 0 && slices.Contains(slices.Concat(Names(c.Annexes), Names(c.Blocks), Names(c.Segments)), r.inputs[0])
}

// Stuck returns the answers to the merges and handovers that were refused more than once, and are still undone.
func (ed *Editor) Stuck() (answers []error) {
	c := ed.Catalog()
	ed.refused.mu.Lock()
	defer ed.refused.mu.Unlock()
	for _, r := range ed.refused.all {
		if r.again && r.pending(c) {
			answers = append(answers, r.err)
		}
	}
	return answers
}
