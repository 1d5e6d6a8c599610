package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// An entry that cannot be decoded would fail again after every reopening, on every replica. So each replica refuses it, and it changes
// nothing.

// unfitResult is the whole result of such an entry. No point has it as its outcome, and it begins no answer to an edit.
const unfitResult = "\xff"

// formatTimeout is how long a replica waits for control before it opens again, and so comes back to the entry.
const formatTimeout = 2 * time.Second

var errUnfit = rpc.Errorf(rpc.Failed, "the replicas could not make sense of the entry, and stored none of it")

// refuse sets the result of an entry that this program cannot decode. If a later release wrote the entry, that release would apply it,
// and the replicas would differ. But the cluster would then have a higher format, so refuse first gets a fresh view, which ends this node
// in that case.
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

// bears reports whether the replica may go on after an error of the engine's Apply. Only one with no peers may, since it can neither mend
// a damaged run nor come to differ from another. It may not after a failed read, which could succeed in a replay and give another result.
// Nor may it during a replay, whose lines may have been acknowledged.
func (m *machine) bears(err error) bool {
	return errors.Is(err, hot.ErrUnread) && !disk.Unreadable(err) && m.replica.Alone() && m.replica.Files.Damage(err) && m.replica.Deviate()
}
