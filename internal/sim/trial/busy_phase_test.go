package trial

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// phase is some whole seconds of a busySite's life.
type phase struct {
	site     *busySite
	name     string
	from, to int // in seconds of the census
	// elections counts the leads that were taken, and gaveWay those that a leader passed on for its own condition.
	elections, gaveWay int
	// front is how many groups took live points at its end.
	front int
}

// pass lets the rest of the present second go by and then some more, and returns them as a phase.
func (b *busySite) pass(name string, seconds int) phase {
	p := phase{site: b, name: name, from: b.second(), to: b.second() + seconds}
	b.Sleep(b.began + time.Duration(p.to)*time.Second + 1 - b.Elapsed())
	p.elections, p.gaveWay = bytes.Count(b.logged.Bytes(), []byte("msg=leading")), bytes.Count(b.logged.Bytes(), []byte("gives way"))
	b.logged.Reset()
	if h := b.routerHosts[0]; h.up() {
		p.front = len(h.node.Agent.View().Front())
	}
	return p
}

// requests returns those that fell due in the phase.
func (p phase) requests() []*sentRequest {
	return slices.DeleteFunc(slices.Clone(p.site.sent), func(r *sentRequest) bool { return !p.has(r.due) })
}

func (p phase) has(at time.Duration) bool {
	second := int((at - p.site.began) / time.Second)
	return p.from <= second && second < p.to
}

// wait returns a quantile of the waits of the phase's requests. One that is still open counts until now.
func (p phase) wait(quantile float64) time.Duration { return p.waitOf(p.site.sent, quantile) }

func (p phase) waitOf(requests []*sentRequest, quantile float64) time.Duration {
	var waits []time.Duration
	for _, r := range requests {
		if p.has(r.due) {
			waits = append(waits, cmp.Or(r.took, p.site.Elapsed()-r.due))
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(quantile*float64(len(waits)-1))].Round(time.Millisecond)
}

// refused counts the phase's requests that some router refused, wholly or in part.
func (p phase) refused() int {
	return len(slices.DeleteFunc(p.requests(), func(r *sentRequest) bool { return r.refused == 0 }))
}

// goodput returns the points of the requests that were stored during the phase, for each second.
func (p phase) goodput() float64 {
	points := 0
	for _, r := range p.site.sent {
		if r.took > 0 && p.has(r.due+r.took) {
			points += r.points
		}
	}
	return float64(points) / float64(p.to-p.from)
}

// accepted is goodput with the repeats, and the parts of refused requests.
func (p phase) accepted() float64 {
	points := 0
	for _, a := range p.site.answers {
		if p.has(a.due) {
			points += a.points
		}
	}
	return float64(points) / float64(p.to-p.from)
}

// tallies returns what a host did in each second of the phase.
func (p phase) tallies(h *host) []sim.Tally { return h.machine.Census()[p.from:p.to] }

// sum returns what some hosts did in the phase, in all.
func (p phase) sum(hosts ...*host) (sum sim.Tally) {
	for _, h := range hosts {
		for _, second := range p.tallies(h) {
			sum.Add(second)
		}
	}
	return sum
}

// busy returns the share of the phase in which some hosts' cores were not idle.
func (p phase) busy(hosts ...*host) float64 {
	return p.sum(hosts...).Busy.Seconds() / float64(len(hosts)*(p.to-p.from))
}

// mostPackets returns the second in which any of some hosts had most packets, and says which that was.
func (p phase) mostPackets(hosts ...*host) (most sim.Tally, where string) {
	for _, h := range hosts {
		for i, second := range p.tallies(h) {
			if second.Packets > most.Packets {
				most, where = second, fmt.Sprintf("%s in %s, second %d", h.Name, h.Zone, i)
			}
		}
	}
	return most, where
}

func (p phase) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s, seconds %d to %d: %d groups, %d elections, %d gave way; %.0f points/s of %.0f accepted; waits p50 %v p99 %v max %v; %d of %d refused\n",
		p.name, p.from, p.to, p.front, p.elections, p.gaveWay, p.goodput(), p.accepted(), p.wait(0.5), p.wait(0.99), p.wait(1), p.refused(), len(p.requests()))
	if reads := p.site.reads; len(reads) > 0 {
		fmt.Fprintf(&out, "  reads of one meter: p50 %v p99 %v\n", p.waitOf(reads, 0.5), p.waitOf(reads, 0.99))
	}
	for _, role := range []cluster.Role{cluster.Store, cluster.Router, cluster.Control} {
		hosts := p.site.with(role)
		sum, each, peers, busiest := p.sum(hosts...), len(hosts)*(p.to-p.from), 0, 0.0
		for _, h := range hosts {
			peers, busiest = max(peers, len(p.sum(h).Peers)), max(busiest, p.busy(h))
		}
		most, where := p.mostPackets(hosts...)
		fmt.Fprintf(&out, "  %-7s busy %3.0f%% (most %3.0f%%), peers <= %d, mean %s\n", role, 100*p.busy(hosts...), 100*busiest, peers, describeTraffic(sum, each))
		if sum.PacketsOf[rpc.KindRaft] > 0 {
			fmt.Fprintf(&out, "          of raft: %s\n", describeDetails(sum, each))
		}
		fmt.Fprintf(&out, "          worst %s (%s)\n", describeTraffic(most, 1), where)
	}
	return out.String()
}

var kindNames = map[rpc.Kind]string{
	rpc.KindRaft: "raft", rpc.KindMark: "mark", rpc.KindFile: "file", rpc.KindWrite: "write", rpc.KindQuery: "query", rpc.KindView: "view",
	rpc.KindFreshView: "fresh view", rpc.KindReport: "report", rpc.KindPledge: "pledge", rpc.KindPledges: "pledges", rpc.KindRelayed: "relay",
	rpc.KindPassReport: "pass report", rpc.KindReports: "reports", rpc.KindPassMark: "pass mark", rpc.KindMarks: "marks", rpc.KindProbe: "probe", rpc.KindDetour: "detour", rpc.KindWitness: "witness",
	rpc.KindPledgeDetour: "pledge detour", rpc.KindDeposit: "deposit", rpc.KindProof: "proof", rpc.KindLeader: "leader", rpc.KindConfirm: "confirm",
}

// describeFrame says what the first message of a frame of Raft's is for. docs/formats/consensus.md has the layout.
func describeFrame(kind rpc.Kind, body []byte) string {
	if kind != rpc.KindRaft {
		return ""
	}
	const typeAt, entriesAt = 6, 15
	var numbers [entriesAt + 2]uint64 // If there is no entry, the last is the size of the context.
	r := varint.Reader{Rest: body}
	for i := range numbers {
		numbers[i] = r.Uint()
	}
	switch message := pb.MessageType(numbers[typeAt]); {
	case message == pb.MsgApp && numbers[entriesAt] > 0:
		return "entries"
	case message == pb.MsgApp:
		return "empty appends"
	case message == pb.MsgAppResp:
		return "acknowledgments"
	case message != pb.MsgHeartbeat && message != pb.MsgHeartbeatResp:
		return "others"
	case numbers[entriesAt+1] > 0:
		return "confirmations of reads"
	}
	return "heartbeats"
}

func describeDetails(t sim.Tally, seconds int) string {
	var parts []string
	for _, detail := range slices.Sorted(maps.Keys(t.Details)) {
		if rate := t.Details[detail] / seconds; detail != "" && rate > 0 {
			parts = append(parts, fmt.Sprint(detail, " ", rate))
		}
	}
	return strings.Join(parts, ", ")
}

// describeTraffic shows a tally of some seconds as a rate, with the kinds that had most of its packets.
func describeTraffic(t sim.Tally, seconds int) string {
	const leastShare = 0.04
	var parts []string
	byPackets := func(a, b rpc.Kind) int { return cmp.Or(t.PacketsOf[b]-t.PacketsOf[a], int(a)-int(b)) }
	for _, kind := range slices.SortedFunc(maps.Keys(t.PacketsOf), byPackets) {
		if packets := t.PacketsOf[kind]; float64(packets) >= leastShare*float64(t.Packets) {
			parts = append(parts, fmt.Sprint(cmp.Or(kindNames[kind], fmt.Sprint("kind ", kind)), " ", packets/seconds))
		}
	}
	return fmt.Sprintf("%d kB and %d packets [%s]", t.Bytes/seconds/1000, t.Packets/seconds, strings.Join(parts, ", "))
}
