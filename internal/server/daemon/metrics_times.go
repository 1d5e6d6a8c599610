package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/timing"
)

func (m metrics) durations(name, help string, h *timing.Histogram, labels prometheus.Labels) {
	count, total, within := h.Read()
	described := prometheus.NewDesc("wattshed_"+name+"_duration_seconds", help, nil, labels)
	m <- prometheus.MustNewConstHistogram(described, count, total.Seconds(), within)
}

// timeMetrics shows where a request waits: in a call, in the node that answers it, or for that node's disk.
func timeMetrics(m metrics, endpoint *rpc.Endpoint) {
	m.durations("sync", "Time that a sync of a file takes.", &disk.Syncs, nil)
	rival.Times.Range(func(name, h any) bool {
		m.durations("rival", "Time in a part of the way.", h.(*timing.Histogram), prometheus.Labels{"part": name.(string)})
		return true
	})
	for kind, name := range rpc.TimedKinds {
		times, labels := endpoint.Times(kind), prometheus.Labels{"call": name}
		m.durations("call", "Time from this node's call to another's answer.", &times.Asked, labels)
		m.durations("answer", "Time from another node's call to this one's answer.", &times.Answered, labels)
	}
}

// stageMetrics shows where a write waits in its router.
func stageMetrics(m metrics, s *router.Stages) {
	stages := map[string]*timing.Histogram{"upload": &s.Upload, "queue": &s.Queue, "parse": &s.Parse, "door": &s.Door, "step": &s.Step, "calls": &s.Calls}
	for name, h := range stages {
		m.durations("write_stage", "Time that a write spends in one part of its way through this router.", h, prometheus.Labels{"stage": name})
	}
}
