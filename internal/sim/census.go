package sim

import (
	"maps"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// sharedPacket is how closely two frames on one connection must follow each other to travel in one packet.
const sharedPacket = 200 * time.Microsecond

// Tally is what a machine has done in some time. Traffic counts both ways.
type Tally struct {
	Frames, Packets, Bytes int
	// PacketsOf counts each packet under the kind of its first frame.
	PacketsOf map[rpc.Kind]int
	// Details counts them again under what the census's describe says of that frame, if anything.
	Details map[string]int
	// Peers has the addresses at the other ends.
	Peers map[string]bool
	// Busy is the time in which the machine's Core was not idle, and Own the part of that which its process had.
	Busy, Own time.Duration
}

// Add adds another Tally to t.
func (t *Tally) Add(other Tally) {
	t.makeMaps()
	t.Frames, t.Packets, t.Bytes = t.Frames+other.Frames, t.Packets+other.Packets, t.Bytes+other.Bytes
	t.Busy, t.Own = t.Busy+other.Busy, t.Own+other.Own
	for kind, packets := range other.PacketsOf {
		t.PacketsOf[kind] += packets
	}
	for detail, packets := range other.Details {
		t.Details[detail] += packets
	}
	maps.Copy(t.Peers, other.Peers)
}

func (t *Tally) makeMaps() {
	if t.Peers == nil {
		t.PacketsOf, t.Details, t.Peers = map[rpc.Kind]int{}, map[string]int{}, map[string]bool{}
	}
}

// census is a machine's Tally for each second.
type census struct {
	seconds  []Tally
	present  Tally
	describe func(kind rpc.Kind, body []byte) string
}

// StartCensus has the machine keep a Tally for each second from now on. describe may be nil.
func (m *Machine) StartCensus(describe func(kind rpc.Kind, body []byte) string) {
	c := &census{describe: describe}
	m.census = c
	var endSecond func()
	var idle, own time.Duration
	if m.Core != nil {
		idle, own = m.Core.Idle(), m.Core.Own()
	}
	endSecond = func() {
		if m.Core != nil {
			c.present.Busy, c.present.Own = time.Second-(m.Core.Idle()-idle), m.Core.Own()-own
			idle, own = m.Core.Idle(), m.Core.Own()
		}
		c.seconds, c.present = append(c.seconds, c.present), Tally{}
		m.world.after(time.Second, endSecond)
	}
	m.world.after(time.Second, endSecond)
}

// Census returns the Tally of each second that has ended since StartCensus.
func (m *Machine) Census() []Tally { return m.census.seconds }

// account counts a frame that the process sends or receives, and charges for it.
func (p *Process) account(peer string, kind rpc.Kind, body []byte, sending, inOwnPacket bool) {
	size := len(body)
	p.chargeFrame(kind, size, sending, inOwnPacket)
	if p.machine.census == nil {
		return
	}
	t := &p.machine.census.present
	t.makeMaps()
	t.Frames, t.Bytes, t.Peers[peer] = t.Frames+1, t.Bytes+frameBytes+size, true
	if inOwnPacket {
		t.Packets++
		t.PacketsOf[kind]++
	}
	if describe := p.machine.census.describe; inOwnPacket && describe != nil {
		t.Details[describe(kind, body)]++
	}
}
