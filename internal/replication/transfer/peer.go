package transfer

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const (
	// ChunkBytes is how much of a file one call brings.
	ChunkBytes = 1 << 20
	// Timeout is how long a peer may take over one call.
	Timeout = 5 * time.Second
	// An answer is its chunk, and then holdBytes that say for how many milliseconds the sender held it back.
	holdBytes = 2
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
	Urgent bool `json:",omitempty"`
	Check  bool `json:",omitempty"` // the caller has had a damaged copy of the file, and wants no chunk
}

// Peer is another member of a replica's group, as a Source.
type Peer struct {
	Endpoint *rpc.Endpoint
	Caller   Caller
	Addr     string
	Priority Priority
}

// Read implements Source, for a size of ChunkBytes.
func (p Peer) Read(name string, offset int64, _ int) (chunk []byte, idle time.Duration, err error) {
	request, err := json.Marshal(chunkRequest{Caller: p.Caller, Name: name, Offset: offset, Urgent: p.Priority == Urgent})
	if err != nil {
		return nil, 0, err
	}
	reply, err := p.Endpoint.Call(p.Addr, rpc.KindFile, Timeout, request)
	end := len(reply) - holdBytes
	if err != nil || end < 0 || end > ChunkBytes {
		return nil, 0, cmp.Or(err, rpc.Errorf(rpc.Failed, "%s sent a chunk of %d bytes", p.Addr, end))
	}
	return reply[:end], time.Duration(binary.LittleEndian.Uint16(reply[end:])) * time.Millisecond, nil
}

// Reject implements Source. It has the peer check its file, since it would otherwise go on offering a damaged one.
func (p Peer) Reject(name string) error {
	request := chunkRequest{Caller: p.Caller, Name: name, Check: true}
	_, _ = rpc.CallJSON[struct{}](p.Endpoint, p.Addr, rpc.KindFile, Timeout, request) // the next bad copy is reported too
	return fmt.Errorf("the copy of %s at %s is damaged", name, p.Addr)
}
