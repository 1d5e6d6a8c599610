package rpc

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// An address passes from one node to another, so it is no identity. A call whose answer proves something of one node names that
// node, and any other refuses it.

// Callee is the node for which a call is meant.
type Callee struct {
	Addr string
	// Name is empty only in a cluster whose format has no named calls.
	Name string
	// Disk is the identity that the node's disk must have, or 0 for any.
	Disk uint64
}

// calleeBytes is the length of what comes before the body of a named question: a hash of the name, and the disk.
const calleeBytes = 16

// OnAnyDisk returns the callee for a question that the node can answer whatever has become of its disk.
func (c Callee) OnAnyDisk() Callee {
	c.Disk = 0
	return c
}

func (c Callee) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64String(c.Name)), c.Disk)
}

type identity struct {
	name string
	disk func() uint64
}

// Identify tells the endpoint which named calls are meant for it. Until then it refuses them all. disk must not block.
func (e *Endpoint) Identify(name string, disk func() uint64) { e.identity.Store(&identity{name, disk}) }

// checkCallee takes the callee off a named question, and returns an error unless that is this node.
func (e *Endpoint) checkCallee(r *Request) error {
	if !r.header.Named {
		return nil
	}
	own := e.identity.Load()
	if own == nil || len(r.Body) < calleeBytes {
		return Errorf(Unavailable, "%s is not ready for this request", e.Addr())
	}
	if binary.LittleEndian.Uint64(r.Body) != xxhash.Sum64String(own.name) {
		return Errorf(Unavailable, "%s is now the address of %s", e.Addr(), own.name)
	}
	if disk := binary.LittleEndian.Uint64(r.Body[8:]); disk != 0 && disk != own.disk() {
		return Errorf(Unavailable, "%s is not on the disk that was asked", own.name)
	}
	r.Body = r.Body[calleeBytes:]
	return nil
}
