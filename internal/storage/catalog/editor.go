package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Log is one replica's end of its group's log. Anything that it returns may be stale.
type Log interface {
	// Leading turns false when the replica loses the lead or stops, and so ends long work early.
	Leading() bool
	// RebuiltAt is when an operator last had the group made again, from a survivor or from nothing, or 0.
	RebuiltAt() int64
	// Format is the cluster's.
	Format() cluster.Format
	// Catalog is the applied catalog.
	Catalog() *Catalog
	// Commit proposes an edit for Catalog.Apply, waits until this replica has applied it, and returns the answer.
	// After an error the edit may still be applied, any number of times.
	Commit(edit []byte) (answer []byte, err error)
}

// Editor proposes the edits of all the tasks of one replica. It is safe for concurrent use.
type Editor struct {
	Log
	// Writer signs its edits and objects.
	Writer  uint64
	refused refusals
}

// NewEditor returns the Editor of a log. It needs a random number that no other Editor of this cluster, or of a copy of it, may draw.
func NewEditor(log Log, random uint64) *Editor { return &Editor{Log: log, Writer: random | 1} }

// Propose returns the revision that an edit made. Its error is ErrOvertaken, or says what is wrong with the edit
// or the log.
func (ed *Editor) Propose(e Edit) (revision uint64, err error) {
	e.Writer, e.RebuiltAt, e.Format = ed.Writer, ed.RebuiltAt(), ed.Format()
	answer, err := ed.Commit(wrap(&e))
	var result outcome
	if err == nil {
		err = json.Unmarshal(answer, &result)
	}
	switch {
	case err != nil:
		return 0, err
	case result.Overtaken:
		return 0, ErrOvertaken
	case result.Refusal != "":
		err = fmt.Errorf("the catalog refused to %s: %s", e.Kind, result.Refusal)
	}
	ed.refused.note(&e, err, ed.Catalog())
	return result.Revision, err
}

// Tidy abandons the intent of a task that is not at work, so that the files which it left can be removed.
func (ed *Editor) Tidy(task Task) (err error) {
	if ed.Catalog().Intent(task) != nil {
		_, err = ed.Propose(Edit{Kind: Abandon, Task: task})
	}
	return err
}

// Pursues returns ErrOvertaken once a task's intent can no longer be fulfilled.
func (ed *Editor) Pursues(task Task, intent uint64) error {
	if !ed.Leading() || !ed.Catalog().Stands(task, intent) {
		return ErrOvertaken
	}
	return nil
}
