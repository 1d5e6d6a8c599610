package daemon

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/role/store"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// metrics takes the samples of one scrape. The parts of a node keep plain counters, which are read
// only then, so they need no metrics library and run unchanged in the simulator.
type metrics chan<- prometheus.Metric

func (m metrics) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("wattshed_"+name, help, nil, labels), kind, value)
}

func (m metrics) gauge(name, help string, value int64) {
	m.add(prometheus.GaugeValue, name, help, float64(value), nil)
}

func (m metrics) seconds(name, help string, value time.Duration) {
	m.add(prometheus.GaugeValue, name+"_seconds", help, value.Seconds(), nil)
}

func (m metrics) counter(name, help string, value int64) {
	m.add(prometheus.CounterValue, name+"_total", help, float64(value), nil)
}

// A collector describes no metric ahead of time, since some exist only once the cluster is formed.
type collector func(metrics)

func (collector) Describe(chan<- *prometheus.Desc)     {}
func (c collector) Collect(m chan<- prometheus.Metric) { c(m) }

func (p *process) collect(c collector) { p.registry.MustRegister(c) }

func count(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}

func nodeMetrics(m metrics, n *node.Node) {
	m.gauge("ready", "1 if the node can do the job of each of its roles.", count(n.Ready() == nil))
	traffic := n.Agent.Endpoint.Stats()
	m.gauge("peer_connections", "Open connections to other nodes.", traffic.Connections)
	m.counter("peer_sent_messages", "Messages sent to other nodes.", traffic.MessagesSent)
	m.counter("peer_received_messages", "Messages received from other nodes.", traffic.MessagesReceived)
	m.counter("peer_sent_bytes", "Bytes sent to other nodes.", traffic.BytesSent)
	m.counter("peer_received_bytes", "Bytes received from other nodes.", traffic.BytesReceived)
	for purpose := range rpc.Purposes {
		labels := prometheus.Labels{"purpose": purpose.String()}
		m.add(prometheus.CounterValue, "purpose_sent_messages_total", "Messages sent to other nodes, by purpose.", float64(traffic.MessagesFor[purpose]), labels)
		m.add(prometheus.CounterValue, "purpose_sent_bytes_total", "Bytes sent to other nodes, by purpose.", float64(traffic.BytesFor[purpose]), labels)
	}
	m.counter("relayed_calls", "Writes that this node has passed on for other routers.", n.Agent.Relayed())
	timeMetrics(m, n.Agent.Endpoint)
	view, now := n.Agent.View(), n.Agent.Runtime.Now()
	if !view.Formed() {
		return
	}
	m.gauge("scheme_version", "The last scheme that this node knows.", int64(view.Timeline.Version()))
	front, joined := view.Front(), int64(0)
	for id := range front {
		joined += count(view.Groups[id].Has(n.Agent.Identity.Name))
	}
	m.gauge("front_groups", "Groups that take live points.", int64(len(front)))
	m.gauge("front_replicas", "How many of those groups this node is in.", joined)
	m.seconds("lead", "The cluster's lead setting.", view.Settings.Lead)
	m.seconds("cold_bucket", "The cluster's cold-bucket setting.", view.Settings.ColdBucket)
	m.seconds("hot_retention", "The cluster's hot-retention setting.", view.Settings.HotRetention)
	m.seconds("horizon_remaining", "How far this node's horizon lies ahead of its own clock.", time.Duration(view.Horizon()-now)+view.Withheld())
	m.seconds("clock_ahead", "How far this node's clock lies ahead of the last live time that it heard.", time.Duration(now-view.Clock.Now()))
	m.seconds("time_lag", "How far cluster time, by which data ages, lies behind the live time.", view.Clock.Followed)
}

func controlMetrics(m metrics, view *cluster.View) {
	var down, short, lost int64
	for _, n := range view.Nodes {
		down += count(n.Down && !n.Retiring)
	}
	for _, group := range view.Groups {
		var alive int64
		for _, replica := range group.Members {
			alive += count(view.Intact(replica) && !view.Node(replica.Node).Down)
		}
		short += count(alive < int64(len(group.Staying())))
		lost += count(2*alive <= int64(len(group.Members)))
	}
	m.gauge("nodes_down", "Nodes that control does not hear from, other than those told to retire.", down)
	m.gauge("groups", "Replica groups, the control group among them.", int64(len(view.Groups)))
	m.gauge("groups_missing_replicas", "Groups with a replica on a node that is down or has lost its disk.", short)
	m.gauge("groups_without_majority", "Groups with half or more of their replicas missing.", lost)
	m.gauge("open_partitions", "Partitions that no scheme has ended.", int64(len(view.Timeline.Current())))
}

func storeMetrics(m metrics, s store.Stats) {
	m.counter("points_applied", "Points that this node's replicas have stored.", s.PointsApplied)
	m.counter("hot_written_bytes", "Bytes written to the hot tier, rewrites included.", s.HotBytesWritten)
	m.gauge("hot_points", "Points in this node's hot tier.", s.HotPoints)
	m.gauge("hot_bytes", "Size of this node's hot tier on disk.", s.HotBytes)
	m.gauge("annexes", "Files of late points in this node's replicas.", s.Annexes)
	m.gauge("late_points", "Late points in the annexes of the groups that this node leads.", s.LatePoints)
	m.gauge("late_points_unmirrored", "Those of them whose annexes the cold store does not have yet.", s.UnmirroredLatePoints)
	m.gauge("hot_memory_bytes", "Memory that the hot tier holds.", s.MemoryBytes)
	m.gauge("meters", "Meters that this node's replicas keep state for.", s.Meters)
	m.gauge("meter_bytes", "Memory that this node takes for knowing those meters.", s.Budget.Bytes)
	m.gauge("meter_limit_bytes", "The figure at which this node refuses new meters.", s.Budget.Limit)
	m.counter("new_meter_points_refused", "Points that this node has refused because their meters were new.", s.Budget.Refused)
	m.gauge("backlog_entries", "Committed log entries that are not applied yet.", s.BacklogEntries)
	m.gauge("log_bytes", "Size of the write-ahead log.", s.LogBytes)
	m.gauge("replicas", "Replicas on this node.", s.Replicas)
	m.gauge("replicas_leading", "Replicas on this node that lead their group.", s.Leading)
	m.gauge("replicas_resting", "Replicas on this node that keep the log and copy checkpoints, and apply nothing.", s.Resting)
	m.gauge("replicas_mending", "Replicas on this node that are copying or repairing their data.", s.Mending)
	m.seconds("tiering_lag", "How far the oldest hot point has outlived the hot retention.", s.TieringLag)
	m.gauge("cold_bytes", "Size of the cold tier of the groups that this node leads.", s.ColdBytes)
	m.gauge("cold_untiled_bytes", "Of that, summaries of earlier releases that are yet to be rewritten with totals.", s.ColdUntiledBytes)
	m.gauge("cold_damaged_segments", "Cold segments of those groups that are missing or corrupt.", s.ColdDamaged)
	m.gauge("cold_rivalled_groups", "Those groups whose folder a copy of the cluster also writes to.", s.Cold.Rivalled)
	m.gauge("cold_wrong_bucket_groups", "Those groups that find another bucket at the cold URL.", s.Cold.WrongBucket)
	m.gauge("cold_versions_kept_groups", "Those groups whose expired data the bucket keeps versions of.", s.Cold.VersionsKept)
	m.counter("cold_written_bytes", "Bytes written to the cold tier, merges included.", s.ColdBytesWritten)
	m.counter("cold_reads", "Range reads of the cold tier, by queries, merges and the scrub.", s.ColdReads)
	for _, w := range s.PageWaits {
		m.add(prometheus.CounterValue, "page_wait_seconds_total", "Time that pages of queries have waited on this store, by their size and by what for.",
			w.Total.Seconds(), prometheus.Labels{"size": w.Size, "for": w.For})
	}
}

func admissionMetrics(m metrics, scheduler *admit.Scheduler, memory *admit.Memory) {
	live, _, _ := scheduler.Totals()
	m.add(prometheus.CounterValue, "live_seconds_total", "Processor time of writes, the log and the network, within the process.", live.Seconds(), nil)
	m.add(prometheus.GaugeValue, "spare_ratio", "The part of the cores that more live work could have had in the last second.", scheduler.Spare(), nil)
	for _, b := range memory.All.Stats() {
		labels := prometheus.Labels{"budget": b.Name}
		m.add(prometheus.GaugeValue, "budget_bytes", "Memory that a budget has granted.", float64(b.Used), labels)
		m.add(prometheus.GaugeValue, "budget_ceiling_bytes", "The most that a budget can grant.", float64(b.Ceiling), labels)
		m.add(prometheus.GaugeValue, "budget_waiting", "Requests that wait for a budget's memory.", float64(b.Waiting), labels)
	}
	for class, s := range scheduler.Stats() {
		labels := prometheus.Labels{"class": admit.Class(class).String()}
		m.add(prometheus.CounterValue, "work_seconds_total", "Processor time of work other than live writes, by class.", s.Used.Seconds(), labels)
		m.add(prometheus.GaugeValue, "work_arrears_seconds", "How far the latest job of a class is overdue.", s.Arrears.Seconds(), labels)
	}
}

func routerMetrics(m metrics, s router.Stats) {
	m.counter("points_accepted", "Points that this router acknowledged, repeats included.", s.Accepted)
	m.counter("requests_shed", "Writes that this router refused whole as overloaded.", s.ShedRequests)
	m.counter("group_calls", "Batches that this router sent to replica groups.", s.Calls)
	m.gauge("held_bytes", "Size of the points in this router that have no outcome yet.", s.HeldBytes)
	for fault := lineproto.Fault(1); fault < lineproto.Faults; fault++ {
		m.add(prometheus.CounterValue, "lines_invalid_total", "Lines that this router found invalid, by cause.",
			float64(s.Invalid[fault]), prometheus.Labels{"cause": fault.Name()})
	}
	for reason := range point.Outcome(point.Outcomes) {
		if !reason.Accepted() {
			m.add(prometheus.CounterValue, "points_refused_total", "Lines that this router refused, by reason.",
				float64(s.Refused[reason]), prometheus.Labels{"reason": reason.String()})
		}
	}
}
