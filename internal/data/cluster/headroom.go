package cluster

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// Work says what a node's cores have done in about the last two minutes, in thousandths of them. The rest of the time was idle. It is
// indexed by admit.Class, and by the two kinds below.
type Work [WorkKinds]uint32

const (
	LiveWork    = int(admit.Classes) + iota // writes, the log and the network, within the process
	OutsideWork                             // the kernel, other programs and a hypervisor's other guests
	WorkKinds
)

// Shares returns the part of the cores that each kind took, by name, or nil if the node has not said.
func (w Work) Shares() map[string]float64 {
	if w == (Work{}) {
		return nil
	}
	shares := map[string]float64{"live": w.share(LiveWork), "outside": w.share(OutsideWork)}
	for class := range admit.Classes {
		shares[class.String()] = w.share(int(class))
	}
	return shares
}

// Chores returns the part of the cores that went to the background work which every point brings with it.
func (w Work) Chores() float64 { return w.share(int(admit.Flush)) + w.share(int(admit.Upkeep)) }

func (w Work) share(kind int) float64 { return float64(w[kind]) / 1000 }

// busyAt returns the part of the cores that the node would need for so many times its load. Scans and catching up are left out, since
// they make do with what is left.
func (w Work) busyAt(factor float64) float64 {
	// On small machines the kernel's sending takes up to kernelFactor times what live work does. Any more is not this node's doing.
	const kernelFactor = 2
	kernel := min(w.share(OutsideWork), kernelFactor*w.share(LiveWork))
	growing := w.share(LiveWork) + kernel
	for _, class := range []admit.Class{admit.Query, admit.LongQuery, admit.Flush, admit.Upkeep} {
		growing += w.share(int(class))
	}
	return factor*growing + w.share(OutsideWork) - kernel
}

const (
	// bearable is the most of its cores that a node can need, and still answer promptly.
	bearable = 0.9
	// heatwaveFactor is the rise in the load when a quarter of the fleet reports three times as often.
	heatwaveFactor = 1.5
)

// Headroom says how busy the busiest node is, and would be in the events that a cluster is sized for. See journal/headroom.md.
type Headroom struct {
	Now Outlook `json:"now"`
	// ZoneLost is for the loss of the worst zone, or of the worst node if there are no zones. It is nil if there is only one.
	ZoneLost *Outlook `json:"zone_lost,omitempty"`
	// Fragility says which zone's loss would take a majority, and so stop some points or control, if any would.
	Fragility string `json:"fragility,omitempty"`
	// Heatwave is for a quarter of the fleet reporting three times as often.
	Heatwave Outlook `json:"heatwave"`
}

// An Outlook is for the node that would be busiest.
type Outlook struct {
	Node  string  `json:"node"`
	Busy  float64 `json:"busy"` // the part of its cores that it would need, which may be over 1
	Borne bool    `json:"borne"`
}

func (o *Outlook) consider(node string, busy float64) {
	if busy = math.Round(100*busy) / 100; o.Node == "" || busy > o.Busy {
		*o = Outlook{node, busy, busy <= bearable}
	}
}

// HeadroomOf works out the Headroom from the reports of the nodes that serve. It returns nil unless all have reported their Work.
func HeadroomOf(reports []*Report) *Headroom {
	if len(reports) == 0 || slices.ContainsFunc(reports, func(r *Report) bool { return r.Usage.Work == Work{} }) {
		return nil
	}
	var h Headroom
	var lost Outlook
	stores, routers := zonesOf(reports, Store), zonesOf(reports, Router)
	for _, r := range reports {
		h.Now.consider(r.Name, r.Usage.Work.busyAt(1))
		h.Heatwave.consider(r.Name, r.Usage.Work.busyAt(heatwaveFactor))
		if factor := max(stores.factorFor(r), routers.factorFor(r)); factor > 1 {
			lost.consider(r.Name, r.Usage.Work.busyAt(factor))
		}
	}
	if lost.Node != "" {
		h.ZoneLost = &lost
	}
	return &h
}

// zones counts the nodes of one role in its two largest zones. If all are in one, each node counts as a zone.
type zones struct {
	role          Role
	all           int
	largest       string
	first, second int
}

func zonesOf(reports []*Report, role Role) zones {
	z, counts := zones{role: role}, map[string]int{}
	for _, r := range reports {
		if r.Has(role) {
			z.all++
			counts[r.Zone]++
		}
	}
	if len(counts) <= 1 {
		z.first, z.second = min(z.all, 1), min(max(z.all-1, 0), 1)
		return z
	}
	for zone, count := range counts {
		if count > z.first { // Of two equals either may be the largest, since the other is then the second.
			z.largest, z.first, z.second = zone, count, z.first
		} else {
			z.second = max(z.second, count)
		}
	}
	return z
}

// factorFor returns how many times its load a node would get, if the largest zone but its own were lost. The survivors share
// all the leading and the applying, since replicas that rested then wake.
func (z zones) factorFor(r *Report) float64 {
	if !r.Has(z.role) {
		return 1
	}
	lost := z.first
	if r.Zone == z.largest || z.all == 1 {
		lost = z.second
	}
	return float64(z.all) / float64(z.all-lost)
}
