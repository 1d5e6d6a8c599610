package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// ReportVersion is the version of a Report's JSON.
const ReportVersion = 2

// The gates that a run must pass to count.
const (
	maxP99Milliseconds = 250
	// maxQueryMilliseconds only shows that queries keep up with their rate.
	maxQueryMilliseconds = 5000
	maxBytesPerCore      = 4 << 30
	// maxBacklogPerProcess allows for the entries that are in flight at any moment.
	maxBacklogPerProcess = 500
	maxArrearsSeconds    = 30
)

// Report is the result of a run, or of all the shards of one.
type Report struct {
	Version int `json:"version"`
	// Broken lists the promises that the cluster broke, or that could not be checked.
	// Missed lists the other gates that the run did not pass. It counts if both are empty.
	Broken []string `json:"broken"`
	Missed []string `json:"missed"`

	// Rate is distinct acknowledged points a second: in the heatwave if there
	// was one, else over the whole run. Number is Rate for each provisioned
	// core, and zero unless the run counts and was open loop at the usual interval.
	Rate               float64 `json:"rate"`
	Number             float64 `json:"number"`
	WorstWindowP99     float64 `json:"worst_window_p99_ms"`
	WorstCutoverP99    float64 `json:"worst_cutover_p99_ms"`
	PointsPerCPUSecond float64 `json:"points_per_cpu_second"`
	HotBytesPerPoint   float64 `json:"hot_bytes_per_point"`

	Config     Config       `json:"config"`
	Writes     Writes       `json:"writes"`
	Cutovers   []Cutover    `json:"cutovers"`
	Reshapes   Reshapes     `json:"reshapes"`
	Queries    Queries      `json:"queries"`
	Servers    Servers      `json:"servers"`
	Audit      audit.Report `json:"audit"`
	AuditError string       `json:"audit_error,omitempty"`
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

// judge works out the headline figures and applies the gates.
func (r *Report) judge() {
	r.Version, r.Broken, r.Missed, r.Number = ReportVersion, []string{}, []string{}, 0
	r.Rate = cmp.Or(r.Writes.HeatRate, ratio(float64(r.Writes.Points), r.Writes.Seconds))
	r.HotBytesPerPoint = ratio(r.Servers.HotBytes, r.Servers.HotPoints)
	r.WorstWindowP99, r.WorstCutoverP99 = 0, 0
	for _, window := range r.Writes.Windows {
		r.WorstWindowP99 = max(r.WorstWindowP99, window.P99)
	}
	for _, cutover := range r.Cutovers {
		r.WorstCutoverP99 = max(r.WorstCutoverP99, cutover.Waits.P99)
	}
	r.judgePromises()
	r.judgeGates()
	// One shard's points say nothing about the whole cluster's cost.
	if r.Config.Shard.Count == 1 {
		r.dropSamples()
		r.PointsPerCPUSecond = ratio(float64(r.Writes.Points), r.Servers.CPUSeconds)
		if r.Err() == nil && !r.Config.Saturate && r.Config.Fleet.Interval == fleet.Defaults().Interval {
			r.Number = ratio(r.Rate, r.Config.Cores)
		}
	}
}

func (r *Report) dropSamples() {
	r.Writes.Waits.dropSamples()
	r.Writes.BacklogWaits.dropSamples()
	r.Writes.Backlog.LiveWaits.dropSamples()
	r.Writes.Resent.LiveWaits.dropSamples()
	for i := range r.Writes.Windows {
		r.Writes.Windows[i].dropSamples()
	}
	for i := range r.Cutovers {
		r.Cutovers[i].Waits.dropSamples()
	}
	for name, waits := range r.Queries.Waits {
		waits.dropSamples()
		r.Queries.Waits[name] = waits
	}
}

// Err says why the run does not count, or is nil if it does.
func (r *Report) Err() error {
	switch {
	case len(r.Broken) > 0:
		return errors.New("the audit failed")
	case len(r.Missed) > 0:
		return errors.New("the audit is clean, but the run missed a gate")
	}
	return nil
}

// Findings gathers what all the checks showed, during the run and after it.
func (r *Report) Findings() (all audit.Findings) {
	all.Add(r.Audit.Queries)
	all.Add(r.Audit.Replicas)
	all.Add(r.Queries.Findings)
	return all
}

func (r *Report) judgePromises() {
	faults := r.Findings().Faults
	for _, fault := range slices.Sorted(maps.Keys(faults)) {
		r.Broken = append(r.Broken, fmt.Sprintf("%s: %d", fault, faults[fault]))
	}
	if r.AuditError != "" {
		r.Broken = append(r.Broken, "the audit did not finish: "+r.AuditError)
	}
}

func (r *Report) judgeGates() {
	miss := func(missed bool, format string, args ...any) {
		if missed {
			r.Missed = append(r.Missed, fmt.Sprintf(format, args...))
		}
	}
	w, s := &r.Writes, &r.Servers
	miss(len(w.Refused) > 0, "points were never acknowledged: %v, first %s", w.Refused, w.FirstRefusal)
	miss(w.UnsentBatches > 0, "the load fell %s behind, and %d batches were not sent", giveUpAfter, w.UnsentBatches)
	miss(r.Queries.Failed > 0, "%d queries failed, first %s", r.Queries.Failed, r.Queries.FirstFailure)
	miss(r.Reshapes.Failed > 0, "%d changes failed, first: %s", r.Reshapes.Failed, r.Reshapes.FirstFailure)
	miss(len(s.Unreported) > 0, "no server reported the metrics %s", s.Unreported)
	if r.Config.Saturate {
		return
	}
	miss(r.Config.QueryRate == 0, "no queries ran beside the writes")
	miss(r.WorstWindowP99 >= maxP99Milliseconds, "a window's p99 wait was %.0f ms, not under %d", r.WorstWindowP99, maxP99Milliseconds)
	miss(r.WorstCutoverP99 >= maxP99Milliseconds, "a cutover's p99 wait was %.0f ms, not under %d", r.WorstCutoverP99, maxP99Milliseconds)
	for _, k := range kinds {
		p99 := r.Queries.Waits[k.name].P99
		miss(p99 >= maxQueryMilliseconds, "queries of %s fell behind, to a p99 wait of %.0f ms", k.name, p99)
	}
	miss(s.Backlog > maxBacklogPerProcess*float64(s.Processes), "%.0f log entries were waiting to be applied at the end", s.Backlog)
	miss(s.PeakArrears > maxArrearsSeconds, "a store's background work was %.0f s overdue", s.PeakArrears)
	miss(r.Config.Cores > 0 && s.PeakResident > maxBytesPerCore*r.Config.Cores, "the servers held %s, over 4 GiB a core", size(s.PeakResident))
}

// Merge joins the reports of all the shards of one run.
func Merge(shards []*Report) (*Report, error) {
	slices.SortFunc(shards, func(a, b *Report) int { return a.Config.Shard.Index - b.Config.Shard.Index })
	whole := shards[0]
	for i, shard := range shards {
		theirs := shard.Config.Fleet
		theirs.Start = whole.Config.Fleet.Start
		switch {
		case shard.Version != ReportVersion:
			return nil, fmt.Errorf("a report has version %d, and this program reads version %d", shard.Version, ReportVersion)
		case shard.Config.Shard.Index != i || shard.Config.Shard.Count != len(shards):
			return nil, fmt.Errorf("give one report for each of the %d shards", shard.Config.Shard.Count)
		case theirs != whole.Config.Fleet || !shard.Config.Fleet.Start.Equal(theirs.Start) || len(shard.Writes.Windows) != len(whole.Writes.Windows):
			return nil, errors.New("the reports are of different runs")
		case i > 0:
			whole.add(shard)
		}
	}
	whole.Config.Shard.Count = 1
	whole.judge()
	return whole, nil
}

func (r *Report) add(shard *Report) {
	r.Writes.add(&shard.Writes)
	for _, theirs := range shard.Cutovers {
		if i := slices.IndexFunc(r.Cutovers, func(c Cutover) bool { return c.Version == theirs.Version }); i >= 0 {
			r.Cutovers[i].Waits = r.Cutovers[i].Waits.join(theirs.Waits)
		}
	}
	for name, waits := range shard.Queries.Waits {
		r.Queries.Waits[name] = r.Queries.Waits[name].join(waits)
	}
	r.Queries.Failed += shard.Queries.Failed
	r.Queries.FirstFailure = cmp.Or(r.Queries.FirstFailure, shard.Queries.FirstFailure)
	r.Queries.Findings.Add(shard.Queries.Findings)
	r.Audit.Meters += shard.Audit.Meters
	r.Audit.Queries.Add(shard.Audit.Queries)
	r.Audit.Replicas.Add(shard.Audit.Replicas)
	r.Audit.ReplicasRead += shard.Audit.ReplicasRead
	r.Audit.ReplicasDown += shard.Audit.ReplicasDown
	r.AuditError = cmp.Or(r.AuditError, shard.AuditError)
}

func (w *Writes) add(shard *Writes) {
	w.Seconds = max(w.Seconds, shard.Seconds)
	w.Points += shard.Points
	w.Replayed += shard.Replayed
	w.Bytes += shard.Bytes
	w.HeatRate += shard.HeatRate
	w.UnsentBatches += shard.UnsentBatches
	w.GeneratorCores += shard.GeneratorCores
	w.FirstRefusal = cmp.Or(w.FirstRefusal, shard.FirstRefusal)
	for reason, n := range shard.Retried {
		w.Retried[reason] += n
	}
	for reason, n := range shard.Refused {
		w.Refused[reason] += n
	}
	w.Waits = w.Waits.join(shard.Waits)
	w.BacklogWaits = w.BacklogWaits.join(shard.BacklogWaits)
	w.Backlog.add(shard.Backlog)
	w.Resent.add(shard.Resent)
	for i, window := range shard.Windows {
		w.Windows[i] = w.Windows[i].join(window)
	}
}
