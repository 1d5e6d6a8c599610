package transfer

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// ChunkBytes is how much of a file one call brings.
	ChunkBytes = 1 << 20
	// Timeout is how long a peer may take over one call.
	Timeout = 5 * time.Second
	// For catchUpTime a copy uses only the time that live writes leave. After that it does so only
	// while it keeps up leastRate bytes a second.
	catchUpTime = 30 * time.Second
	leastRate   = 16 << 20
)

// Caller names a group and the member that asks, which keeps the groups of two clusters apart.
type Caller struct {
	Group timeline.GroupID
	From  uint64
}

type chunkRequest struct {
	Caller
	Name   string
	Offset int64
	Check  bool `json:",omitempty"` // the caller has had a damaged copy of the file, and wants no chunk
}

// Peer is another member of a replica's group, as a Source.
type Peer struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	// Scheduler grants the time for writing. It is nil if the caller's own job covers the work.
	Scheduler *sched.Scheduler
	Caller    Caller
	Addr      string
}

// Send implements Source.
func (p Peer) Send(w io.Writer, name string, proceed func(bytes int) error) error {
	due := sched.After(p.Runtime, catchUpTime)
	for offset := int64(0); ; offset += ChunkBytes {
		started := p.Runtime.Elapsed()
		chunk, err := p.chunk(name, offset)
		if err == nil {
			err = proceed(len(chunk))
		}
		if err != nil {
			return err
		}
		took := p.Runtime.Elapsed() - started
		var job *sched.Job
		if len(chunk) == ChunkBytes { // a checkpoint's many small files cost less than waiting for each would
			job = p.Scheduler.Begin(sched.CatchUp, due.Left()+time.Duration(offset/leastRate)*time.Second)
		}
		started = p.Runtime.Elapsed()
		_, err = w.Write(chunk)
		job.End()
		if err != nil || len(chunk) < ChunkBytes {
			return err
		}
		// Resting as long as the chunk took leaves live writes at least half of a busy disk and link, which the
		// scheduler does not see.
		sched.Sleep(p.Runtime, took+p.Runtime.Elapsed()-started)
	}
}

func (p Peer) chunk(name string, offset int64) ([]byte, error) {
	request, err := json.Marshal(chunkRequest{Caller: p.Caller, Name: name, Offset: offset})
	if err != nil {
		return nil, err
	}
	return p.Endpoint.Call(p.Addr, rpc.KindFile, Timeout, request)
}

// Reject implements Source. It has the peer check its file, since it would otherwise go on offering a damaged one.
func (p Peer) Reject(name string) error {
	request := chunkRequest{Caller: p.Caller, Name: name, Check: true}
	_, _ = rpc.CallJSON[struct{}](p.Endpoint, p.Addr, rpc.KindFile, Timeout, request) // the next bad copy is reported too
	return fmt.Errorf("the copy of %s at %s is damaged", name, p.Addr)
}
