// Package rpc carries calls and one-way messages between nodes, over a real or a simulated network.
package rpc

import "time"

// MaxBodyBytes bounds the body of a message or a reply.
const MaxBodyBytes = 128 << 20

// Role says what a frame is to its receiver.
type Role uint8

// The roles of a frame.
const (
	Message  Role = iota + 1 // wants no answer
	Question                 // wants an Answer with the same Call
	Answer
)

// Header is all of a frame but its body.
type Header struct {
	Kind Kind
	Role Role
	// Named marks a Question whose body begins with its Callee.
	Named bool
	// Code is set in the Answer to a call that failed, whose body is then the error's detail.
	Code Code
	Call uint64
	// Cluster identifies the sender's cluster, and is 0 if it has none yet.
	Cluster uint64
	// Beat is the time on the sender's Beat.
	Beat   time.Duration
	Strike Strike
	// Sender does not travel: the Network that receives the frame sets it.
	Sender *Sender
}

// Network moves frames one way between addresses. It may lose frames, and never alters one. Frames to one
// address on one connection (see Kind.Bulk) keep their order for as long as it lasts.
type Network interface {
	// Addr is the address at which other nodes reach this one.
	Addr() string
	// Attach starts delivery to the receiver. It is called once, before any Send.
	Attach(Receiver)
	// Send queues a frame and never blocks. An error means that the frame was dropped. It copies the body of a
	// Question. The parts of any other body must never change afterwards.
	Send(to string, header Header, body [][]byte) error
	// Transit returns how long frames from a peer have so far spent arriving on the bulk connection.
	Transit(from string) time.Duration
	// Congested returns the total time so far during which slow frames were
	// arriving from any peer.
	Congested() time.Duration
	Stats() Stats
}

// Receiver takes what a Network delivers. Its methods do not block.
type Receiver interface {
	// Receive takes a frame, and may keep body.
	Receive(from string, header Header, body []byte)
	// Broken reports that frames to or from peer on one connection may have been lost.
	Broken(peer string, bulk bool, cause error)
}

// Stats counts a node's traffic since it started. Bytes include framing.
type Stats struct {
	MessagesSent, MessagesReceived int64
	BytesSent, BytesReceived       int64
	// MessagesFor and BytesFor divide what was sent by its Purpose.
	MessagesFor, BytesFor [Purposes]int64
	// Connections is the number open now.
	Connections int64
}

// BodySize returns the length of a body given in parts.
func BodySize(body [][]byte) (n int) {
	for _, part := range body {
		n += len(part)
	}
	return n
}
