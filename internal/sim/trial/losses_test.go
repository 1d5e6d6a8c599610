package trial

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// lastingFaults make a node forget or leave. No design survives them on a majority at once, so they come one
// at a time, each after the cluster has become whole again. Passing faults overlap them freely.
var lastingFaults = []fault{
	{"wiped disk", (*trial).wipe},
	{"old copy of a disk", (*trial).rollBack},
	{"old copy, with witnesses late", (*trial).rollBackUnseen},
	{"damaged log", (*trial).damageLog},
	{"log damaged in use", (*trial).damageLiveLog},
	{"lost majority", (*trial).loseMajority},
	{"damaged file", (*trial).damageFile},
	{"lost store", (*trial).loseStore},
	{"replaced node", (*trial).replace},
}

const (
	// witnessTime is long enough for a node's mark to reach a witness's disk, or to be asked for at a start.
	witnessTime = 5 * time.Second
	// lastBatchBytes is more than the last two batches of a log take in these runs.
	lastBatchBytes = 16 * disk.BlockBytes
)

func (t *trial) keepLosing() {
	defer func() { t.losing = false }()
	kinds := lastingFaults
	if !t.restful {
		kinds = slices.Concat(kinds, bucketFaults)
	}
	kinds = aimed(kinds, fault.String)
	for t.Sleep(t.Between(0, 10*time.Second)); !t.calm; t.Sleep(t.Between(0, time.Second)) {
		if t.whole() != nil || t.calm {
			continue
		}
		f, h := pick(t.World, kinds...), pick(t.World, t.where(hasReplicas)...)
		t.counts["fault: "+f.name]++
		t.countAtRest(f.name, h)
		t.log.Warn("FAULT", "kind", f.name, "host", h.Name)
		f.strike(t, h)
		t.sheltered = nil
		// Control's picture of the node must be newer than the fault before it can say that all is whole.
		t.Sleep(witnessTime)
	}
}

// alter changes the disk of a host while it is off.
func (t *trial) alter(h *host, change func(*sim.Disk)) {
	t.takeDown(h, true)
	change(h.machine.Disk)
	t.log.Warn("FAULT altered the disk", "host", h.Name)
	t.Sleep(t.Between(0, 2*time.Second))
	h.keptDown--
}

// ambush alters a disk at the worst moment. A lagging peer has missed the latest writes, and is the only one
// that the node can reach when it returns. If the two made a majority, they would erase those writes.
func (t *trial) ambush(h *host, lead time.Duration, change func(*sim.Disk)) {
	peers := slices.DeleteFunc(t.some(pick(t.World, 0.0, 1, 1)), func(peer *host) bool { return peer == h || !hasReplicas(peer) })
	t.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	lagging := min(len(peers), 1+t.Random.IntN(2))
	mend := t.isolate(peers[:lagging])
	t.Sleep(lead)
	mend()
	defer t.isolate(peers[lagging:])()
	t.alter(h, change)
	t.Sleep(witnessTime + t.Between(0, witnessTime))
}

// isolate cuts each of the hosts off from all others.
func (t *trial) isolate(hosts []*host) (mend func()) {
	return t.cutWhere(func(from, to *host) bool { return slices.Contains(hosts, from) || slices.Contains(hosts, to) })
}

func (t *trial) wipe(h *host) { t.ambush(h, t.Between(0, time.Second), (*sim.Disk).Wipe) }

// rollBack restores an old copy. It can be told from the real disk only by a witness that saw the disk get
// further, so the node and the control members are sheltered from before the swap until after the restart. Its
// other peers are not.
func (t *trial) rollBack(h *host) {
	image := h.machine.Disk.Copy()
	t.last()
	t.shelter(append(t.with(cluster.Control), h))
	t.ambush(h, witnessTime+maxLag, func(d *sim.Disk) { d.Restore(image) })
}

// shelter keeps faults from the hosts until the lasting fault is over, and waits out those under way.
func (t *trial) shelter(hosts []*host) {
	t.sheltered = hosts
	for earlier := slices.Clone(t.striking); len(earlier) > 0; t.Sleep(restartPause) {
		earlier = slices.DeleteFunc(earlier, func(id *int) bool { return !slices.Contains(t.striking, id) })
	}
}

// shelterAll ends all other faults, and waits until every replica has caught up.
func (t *trial) shelterAll() {
	t.shelter(t.hosts)
	t.Sleep(witnessTime + maxLag)
	t.await("becoming whole", recoveryLimit, t.whole)
}

// rollBackUnseen starts a node on an old copy while it can reach no one. It runs, and must notice later. That
// is safe only while its peers are all well.
func (t *trial) rollBackUnseen(h *host) {
	image := h.machine.Disk.Copy()
	t.shelterAll()
	var mends []func()
	for _, peer := range t.hosts {
		mends = append(mends, t.Cut(h.Addr, peer.Addr), t.Cut(peer.Addr, h.Addr))
	}
	t.alter(h, func(d *sim.Disk) { d.Restore(image) })
	t.Sleep(witnessTime)
	for _, mend := range mends {
		mend()
	}
	t.Sleep(witnessTime)
}

// loseMajority wipes two disks at once, and has an operator recover the groups that they shared. Clients rest
// beforehand, so that the survivors hold everything and every promise must still hold.
func (t *trial) loseMajority(h *host) {
	t.shelterAll()
	t.resting = true
	t.Sleep(witnessTime)
	other := pick(t.World, t.where(func(peer *host) bool { return peer != h && peer.Has(h.Roles[0]) })...)
	if sleepers := t.sleepers(); t.restful && len(sleepers) > 0 {
		s := pick(t.World, sleepers...)
		h, other = s.leader, s.standbys[0]
	}
	for _, s := range t.sleepers() {
		if (s.leader == h || s.leader == other) && (s.standbys[0] == h || s.standbys[0] == other) {
			t.counts["groups recovered from a resting survivor"]++
		}
	}
	t.Go(func() { t.alter(other, (*sim.Disk).Wipe) })
	t.alter(h, (*sim.Disk).Wipe)
	t.resting = false
	clear(t.elected) // A rebuilt control group counts its terms anew.
	t.Sleep(witnessTime)
	t.await("recovering", recoveryLimit, func() error {
		via := pick(t.World, t.with(cluster.Router)...)
		err := t.askRollCall(via, func() error {
			request := cluster.RecoverRequest{Stopped: true}
			plan, err := via.node.Agent.Recover(request)
			for _, loss := range plan.Losses {
				request.Groups = append(request.Groups, loss.Group)
			}
			if len(plan.Losses) > 0 {
				t.log.Warn("FAULT recovering", "groups", request.Groups)
				_, err = via.node.Agent.Recover(request)
				t.Sleep(witnessTime)
			}
			return err
		})
		return cmp.Or(err, t.whole())
	})
}

// flip damages one of the files under a folder, at an offset that place picks, unless that is negative.
func (t *trial) flip(h *host, dir string, place func(size int) int) {
	sizes := h.machine.Disk.Files()
	maps.DeleteFunc(sizes, func(name string, size int) bool { return !strings.HasPrefix(name, dir) || size == 0 })
	if len(sizes) == 0 {
		return
	}
	name := pick(t.World, slices.Sorted(maps.Keys(sizes))...)
	if offset := place(sizes[name]); offset >= 0 {
		t.log.Warn("FAULT flipped a bit", "file", name, "offset", offset)
		h.machine.Disk.FlipBit(name, offset)
	}
}

// damageLog spares the last batch before a power cut, where damage cannot be told from a torn write.
func (t *trial) damageLog(h *host) { t.alter(h, func(*sim.Disk) { t.flipInLog(h) }) }

func (t *trial) flipInLog(h *host) {
	t.flip(h, "wal/", func(size int) int {
		return t.Random.IntN(size)&^(disk.BlockBytes-1) - lastBatchBytes + t.Random.IntN(100)
	})
}

// damageLiveLog strikes just after a restart, when a node reads entries back from its log. A second restart
// brings out any damage that it has not met, which would otherwise count together with the next lasting fault.
func (t *trial) damageLiveLog(h *host) {
	t.alter(h, func(*sim.Disk) {})
	for !h.up() {
		t.Sleep(time.Millisecond)
	}
	for range 100 {
		t.flipInLog(h)
	}
	t.Sleep(t.Between(0, 2*witnessTime))
	t.alter(h, func(*sim.Disk) {})
}

func (t *trial) damageFile(h *host) {
	for range pick(t.World, 1, 5, 100) {
		t.flip(h, pick(t.World, "groups/", "groups/", "groups/", "view"), t.Random.IntN)
	}
	t.Sleep(2 * witnessTime)
}

// loseStore ends a store for good, and adds a new one for its replicas to be rebuilt on.
func (t *trial) loseStore(h *host) {
	if len(h.Roles) == 1 && h.Has(cluster.Store) {
		t.takeDown(h, true)
		h.gone = true
		t.addHost(h.Zone, h.Roles...)
	}
}

// replace adds a node, retires an old one of the same roles, and switches that off once it is retired.
func (t *trial) replace(h *host) {
	// Nodes find the cluster by the control members that they were given, so one of those must stay.
	if h.Name == t.control[len(t.control)-1] {
		return
	}
	t.addHost(h.Zone, h.Roles...)
	t.Sleep(t.Between(0, witnessTime))
	t.await("retiring "+h.Name, stormLength+recoveryLimit, func() error { return t.askToRetire(h) })
	t.takeDown(h, true)
	h.gone = true
}

// askToRetire asks for a node's retirement, and returns nil once that is complete.
func (t *trial) askToRetire(h *host) error {
	via := pick(t.World, t.with(cluster.Router)...)
	return t.ask(via, func() error {
		if err := via.node.Agent.Retire(h.Name); err != nil {
			return err
		}
		status, err := via.node.Agent.Status()
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Name == h.Name && n.State == cluster.Retired }) {
			err = fmt.Errorf("%s still holds replicas", h.Name)
		}
		return err
	})
}
