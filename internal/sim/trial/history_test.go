package trial

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// history is the one timeline that all nodes must agree on, put together from whatever any of them has held.
type history struct {
	schemes []timeline.Scheme
	// partitions are worked out from the schemes alone. Partition n is at index n-1.
	partitions []timeline.Partition
	// horizons has the highest horizon that a holder of exactly n schemes was given, at index n-1.
	horizons []int64
}

func owns(p timeline.Partition, e *entry) bool {
	return within(p.Keys, e.meter) && e.time >= p.From && e.time < p.Until
}

func sameScheme(a, b timeline.Scheme) bool {
	samePartition := func(a, b timeline.Partition) bool { return a.ID == b.ID && a.Keys == b.Keys && a.Group == b.Group }
	return a.Effective == b.Effective && slices.Equal(a.Ends, b.Ends) && slices.EqualFunc(a.Begins, b.Begins, samePartition) &&
		slices.Equal(a.Backdated, b.Backdated)
}

func (h *history) observe(view *cluster.View) error {
	schemes := view.Timeline.Schemes()
	for i, scheme := range schemes {
		if i == len(h.schemes) {
			h.add(scheme)
		}
		if !sameScheme(scheme, h.schemes[i]) {
			return fmt.Errorf("diverged: two nodes have held different schemes as version %d", i+1)
		}
	}
	if n := len(schemes); n > 0 {
		h.horizons[n-1] = max(h.horizons[n-1], view.Horizon())
	}
	for i, sure := 1, int64(0); i < len(h.schemes); i++ {
		// A backdated scheme changes nothing at its threshold.
		if sure = max(sure, h.horizons[i-1]); h.schemes[i].Effective < sure && len(h.schemes[i].Ends)+len(h.schemes[i].Begins) > 0 {
			return fmt.Errorf("diverged: scheme %d takes effect at %s, and a node without it was sure up to %s",
				i+1, clock(h.schemes[i].Effective), clock(sure))
		}
	}
	return nil
}

func (h *history) add(scheme timeline.Scheme) {
	h.schemes, h.horizons = append(h.schemes, scheme), append(h.horizons, 0)
	for _, id := range scheme.Ends {
		h.partitions[id-1].Until = scheme.Effective
	}
	for _, p := range scheme.Begins {
		h.partitions = append(h.partitions, timeline.Partition{ID: p.ID, Keys: p.Keys, Group: p.Group, From: scheme.Effective, Until: timeline.Open})
	}
	// Backdated partitions take the oldest time from those of the first scheme.
	for _, p := range scheme.Backdated {
		h.partitions = append(h.partitions, timeline.Partition{ID: p.ID, Keys: p.Keys, Group: p.Group, From: p.From, Until: p.Until})
		for i := range h.schemes[0].Begins {
			h.partitions[i].From = max(h.partitions[i].From, p.Until)
		}
	}
}

func (t *trial) observeViews() {
	for _, h := range t.hosts {
		if h.up() {
			t.check(h.Name, t.history.observe(h.node.Agent.View()))
		}
	}
}

// checkPlacement holds the place of every point that a replica was seen to hold against the timeline so far.
func (t *trial) checkPlacement() {
	t.observeViews()
	for _, e := range t.ledger.all {
		if e.partition == 0 {
			continue
		}
		p := t.history.partitions[e.partition-1]
		if int(p.ID) <= len(t.history.schemes[0].Begins) && e.time < t.ago(t.settings.ColdRetention) {
			p.From = 0 // A backdated scheme may take the time of points that have expired.
		}
		if !owns(p, e) {
			t.check("the audit", fmt.Errorf("misplaced: %v is stored under partition %d, which does not own it", e.identity, e.partition))
		}
	}
}

// keepChanging splits, merges and moves partitions, and now and then repeats an earlier request.
func (t *trial) keepChanging() {
	var requests []cluster.ChangeRequest
	for ; !t.quiet; t.Sleep(t.Between(0, 2*t.changeEvery)) {
		if t.resting {
			continue
		}
		if t.Chance(0.1) {
			t.reconfigure()
		}
		request := t.nextChange()
		requests = append(requests, request)
		if t.Chance(0.2) {
			request = pick(t.World, requests...)
		}
		h := pick(t.World, t.with(cluster.Router)...)
		h.spawn(func() { _ = t.change(h, request) })
	}
}

// reconfigure changes the retentions, though never to less than those that the checks go by.
func (t *trial) reconfigure() {
	settings, h := t.settings, pick(t.World, t.with(cluster.Router)...)
	settings.HotRetention *= pick[time.Duration](t.World, 1, 1, 2)
	settings.ColdRetention *= pick[time.Duration](t.World, 1, 2, 100)
	settings.ColdRetention = max(settings.ColdRetention, settings.HotRetention)
	settings = t.longer(settings)
	t.lengthened = t.lengthened || settings.ColdRetention > t.settings.ColdRetention
	h.spawn(func() {
		t.reconfiguringUntil = t.Elapsed() + requestLimit
		_ = h.node.Agent.Configure(h.node.Agent.View().Settings, settings)
	})
}

// longer gives a merging trial a hot retention under which 3 to 9 blocks merge. A replica takes its spans from the
// retention when it opens, so blocks of many spans meet.
func (t *trial) longer(s cluster.Settings) cluster.Settings {
	if t.merging {
		s.HotRetention = s.LateWindow * pick[time.Duration](t.World, 21, 27, 34, 61)
		s.ColdRetention = max(s.ColdRetention, s.HotRetention)
	}
	return s
}

func (t *trial) nextChange() cluster.ChangeRequest {
	open := slices.DeleteFunc(slices.Clone(t.history.partitions), func(p timeline.Partition) bool { return p.Until != timeline.Open })
	p := pick(t.World, open...)
	next := slices.IndexFunc(open, func(q timeline.Partition) bool { return q.Keys.Start == p.Keys.End && q.Keys.Start != "" })
	inside := slices.DeleteFunc(slices.Clone(t.meters), func(meter string) bool { return !within(p.Keys, meter) || meter == p.Keys.Start })
	change := cluster.Change{Move: p.ID}
	switch draw := t.Random.IntN(10); {
	case draw < 4 && len(inside) > 0:
		change = cluster.Change{Split: p.ID, At: []string{pick(t.World, inside...)}}
	case draw < 7 && next >= 0:
		change = cluster.Change{Merge: []timeline.PartitionID{p.ID, open[next].ID}}
	case draw < 9:
		change.To = pick(t.World, t.with(cluster.Store)...).Name
	}
	request := cluster.ChangeRequest{RequestID: fmt.Sprint(t.Rand()), Changes: []cluster.Change{change}}
	if t.fronted { // A held range keeps its group in the front.
		request.Hold = new(t.Between(0, 10*time.Second))
	}
	return request
}

// change makes a request, and notes its answer for checkChanges.
func (t *trial) change(h *host, request cluster.ChangeRequest) error {
	result, err := h.node.Agent.Change(request)
	if err == nil {
		t.changes = append(t.changes, answeredChange{request.RequestID, result})
	}
	return err
}

type answeredChange struct {
	id string
	cluster.ChangeResult
}

// checkChanges requires each answered request to have made the scheme that its answer named, and no other.
func (t *trial) checkChanges() {
	for _, c := range t.changes {
		made := slices.DeleteFunc(slices.Clone(t.history.schemes), func(s timeline.Scheme) bool { return s.RequestID != c.id })
		if len(made) != 1 || made[0].Version != c.Version || made[0].Effective != c.Effective {
			t.check("the audit", fmt.Errorf("diverged: request %s was answered with version %d, and made %d schemes", c.id, c.Version, len(made)))
		}
	}
	for _, scheme := range t.history.schemes[1:] {
		if scheme.RequestID == "" {
			t.counts["schemes by the autopilot"]++
			t.countFrontMove(scheme.Reason)
		} else {
			t.counts["schemes on request"]++
		}
	}
}

// keepObserving samples the nodes' views, and looks out for a flood of messages. It watches nodes that are still
// starting too, and lets one that wakes from a pause answer what waited for it.
func (t *trial) keepObserving() {
	const pause, maxMessages = 100 * time.Millisecond, 5000
	for sent, looked := map[*sim.Process]int64{}, false; ; looked = true {
		t.observeViews()
		t.observeLags()
		t.auditCatalogs()
		t.check("every node", t.noLossDeclared())
		for _, h := range t.where(func(h *host) bool { return h.process != nil }) {
			total := h.process.Network().Stats().MessagesSent
			// A node that has run since before the first look may have taken any time to send its total.
			if burst := total - sent[h.process]; looked && burst > maxMessages+int64(h.wokeTo) {
				t.check(h.Name, fmt.Errorf("progress: a node sent %d messages in %v, with %d to answer", burst, pause, h.wokeTo))
			}
			sent[h.process], h.wokeTo = total, 0
		}
		t.Sleep(pause)
	}
}
