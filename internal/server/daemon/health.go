package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/role/health"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// healthMetrics shows the cluster's problems on a control member, and only the node's own on any
// other, since a scrape of a thousand nodes must not ask control a thousand times. The worst value
// over all nodes is the health in the status.
func healthMetrics(m metrics, n *node.Node) {
	problems := n.Probe.Problems()
	if n.Agent.Identity.Has(cluster.Control) && n.Agent.View().Formed() {
		if status, err := n.Status(); err == nil {
			problems = status.Problems
			headroomMetrics(m, status.Headroom)
		}
	}
	m.gauge("health", "The worst problem that this node knows of: 0 for none, 1 for degraded, 2 for failing.", int64(cluster.HealthOf(problems)))
	for kind := range cluster.Kinds {
		var worst cluster.Health
		for _, p := range problems {
			if p.Kind == kind {
				worst = p.Health()
			}
		}
		m.add(prometheus.GaugeValue, "problem", "What the problems of a kind do to the cluster's health, on the same scale.", float64(worst), prometheus.Labels{"kind": kind})
	}
}

func headroomMetrics(m metrics, h *cluster.Headroom) {
	if h == nil {
		return
	}
	for event, outlook := range map[string]*cluster.Outlook{"now": &h.Now, "zone_lost": h.ZoneLost, "heatwave": &h.Heatwave} {
		if outlook != nil {
			m.add(prometheus.GaugeValue, "needed_cores_ratio", "The part of its cores that the busiest node would need.", outlook.Busy, prometheus.Labels{"case": event})
		}
	}
}

func writesOf(s router.Stats) health.Writes {
	writes := health.Writes{Accepted: s.Accepted, Deferred: s.ShedRequests}
	for reason, lines := range s.Refused {
		if point.Outcome(reason).Retryable() {
			writes.Deferred += lines
		}
	}
	return writes
}
