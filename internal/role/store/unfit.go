package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// An entry that makes no sense would fail again after every reopening, on every replica. So each refuses it, and it changes nothing.

// unfitResult is the whole result of such an entry. No point has it as its outcome, and it begins no answer to an edit.
const unfitResult = "\xff"

// formatTimeout is how long a replica waits for control before it opens again, and so comes back to the entry.
const formatTimeout = 2 * time.Second

var errUnfit = rpc.Errorf(rpc.Failed, "the replicas could not make sense of the entry, and stored none of it")

// refuse sets the result of an entry that makes no sense to this program. A later one may have written it, and would then
// apply it. But that takes a higher format of the cluster, which ends this node once it has a fresh view.
func (a *applier) refuse(cause error) error {
	m := a.m
	if _, err := m.store.agent.Fresh(formatTimeout); err != nil {
		return fmt.Errorf("%w, and the cluster's format is not known: %w", cause, err)
	}
	m.store.log.Error("refused an entry of the log; please report this", "group", m.replica.Group, "error", cause)
	a.result = []byte(unfitResult)
	return nil
}

// failingUnfit makes a proposer's callback see the refusal of an entry as an error.
func failingUnfit(done func([]byte, error)) func([]byte, error) {
	return func(result []byte, err error) {
		if string(result) == unfitResult {
			result, err = nil, errUnfit
		}
		done(result, err)
	}
}

// bears reports whether the replica may go on after an error of the engine's Apply. One with no peers has nobody to mend a
// damaged run from, and nobody to differ from. A read error is not borne: it may pass, and a replay would then differ.
// Nor is damage in a replay, whose lines may have been acknowledged.
func (m *machine) bears(err error) bool {
	return errors.Is(err, hot.ErrUnread) && !disk.Unreadable(err) && m.replica.Alone() && m.replica.Files.Damage(err) && m.replica.Deviate()
}
