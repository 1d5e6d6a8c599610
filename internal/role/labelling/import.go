package labelling

import (
	"encoding/json"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	// batchBytes is how much of a table a router sorts at a time.
	batchBytes = 24 << 20
	// stepTimeout bounds one call, and leaves room for an election.
	stepTimeout = time.Minute
)

// Caller is what a router needs from its node's link to the cluster.
type Caller interface {
	CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error)
}

// Import is a router's side of importing one table. Nothing changes until Commit. It must be closed.
type Import struct {
	// BatchBytes may be lowered before the first row.
	BatchBytes int
	// Version, if set, is the only one that Commit may make. After ErrStale, Commit may be called again with a later one.
	Version uint64

	caller Caller
	token  string
	next   step
	batch  *labels.Batch
}

// NewImport returns an Import with a random id, on behalf of an admin's token.
func NewImport(caller Caller, id uint64, token string, header *labels.Header) *Import {
	return &Import{BatchBytes: batchBytes, caller: caller, token: token, next: step{Import: id}, batch: labels.NewBatch(header)}
}

// NewExchangeImport is NewImport for a table of exchanges.
func NewExchangeImport(caller Caller, id uint64, token string) *Import {
	return &Import{BatchBytes: batchBytes, caller: caller, token: token, next: step{Import: id, Exchanges: true}, batch: labels.NewExchangeBatch()}
}

// DeclaresFacts reports whether the table needs cluster.FormatFacts.
func (i *Import) DeclaresFacts() bool { return i.next.Exchanges || i.batch.HasFacts() }

// AddExchange takes a row of a table of exchanges.
func (i *Import) AddExchange(e labels.Exchange) error {
	err := i.makeRoom()
	i.batch.AddExchange(e)
	return err
}

// Add takes a row that has passed the header's Check, and holds from a time on.
func (i *Import) Add(cells []string, from int64) error {
	err := i.makeRoom()
	i.batch.Add(cells, from)
	return err
}

func (i *Import) makeRoom() error {
	if i.batch.Bytes() < i.BatchBytes {
		return nil
	}
	return i.sendBatch()
}

func (i *Import) sendBatch() error {
	batch, err := i.batch.Take()
	if err != nil {
		return i.next.refuse(err)
	}
	_, err = i.call(i.next, batch, stepTimeout)
	i.next.Batches++
	return err
}

func (i *Import) call(next step, batch []byte, timeout time.Duration) (result Result, _ error) {
	line, _ := json.Marshal(next) // It cannot fail on integers.
	reply, err := i.caller.CallGroup(labels.Group, rpc.KindRelabel, timeout, append(line, '\n'), batch, rpc.Signature(i.token))
	if err == nil {
		err = json.Unmarshal(reply, &result)
	}
	return result, err
}

// Commit makes the next version. With replace, that has nothing of the present one. After an error other than rpc.Invalid, the
// version may have been made or not.
func (i *Import) Commit(replace bool) (result Result, err error) {
	if !i.next.Commit {
		if i.batch.Bytes() == 0 {
			return result, rpc.Errorf(rpc.Invalid, "the table has no rows")
		}
		err = i.sendBatch()
	}
	for i.next.Commit, i.next.Replace, i.next.Version = true, replace, i.Version; err == nil && result.Version == 0; {
		result, err = i.call(i.next, nil, stepTimeout)
	}
	return result, err
}

// Close frees what the store holds for the import.
func (i *Import) Close() {
	if i.next.Batches > 0 {
		_, _ = i.call(step{Import: i.next.Import, Forget: true}, nil, commitWait) // A store that does not hear of it runs out of patience.
	}
}
