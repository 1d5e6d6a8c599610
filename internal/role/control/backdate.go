package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// backdate commits the backdated scheme, unless there is one. It ends no partition, so it needs no fence.
func backdate(l *leader, req cluster.BackdateRequest) (none, error) {
	return none{}, l.amend(func(d *draft) error {
		line, groups := d.view.Timeline, req.Groups
		unknown := func(id timeline.GroupID) bool { return id == cluster.ControlGroup || int(id) >= len(d.view.Groups) }
		switch {
		case !d.view.Formed():
			return errNotFormed
		case len(groups) == 0 || slices.ContainsFunc(groups, unknown) || req.Until < 0 || req.Width <= 0 || !slices.IsSorted(req.Sample):
			return rpc.Errorf(rpc.Invalid, "the request to backdate a scheme is malformed")
		case line.Backdating().Version != 0:
			return nil
		}
		scheme := timeline.Scheme{Effective: earliestThreshold(d.view), Reason: "dealt the time before the oldest point over the groups, for an import"}
		// The first scheme keeps some time of its own.
		firstEnds, bucket := scheme.Effective, int64(d.view.Settings.ColdBucket)
		if founding := line.Founding(); len(founding) > 1 {
			firstEnds = founding[1].Effective
		}
		from, until := d.view.RetainedFrom(), point.AlignDown(min(req.Until, firstEnds-1), bucket)
		scheme.Backdated = line.Deal(req.Expired, from, until, req.Width, cutsFor(line, req.Sample, len(groups)), groups)
		l.log.Info("backdating a scheme", "version", line.Version()+1, "partitions", len(scheme.Backdated))
		return d.addScheme(scheme)
	})
}

// cutsFor returns the ids that cut a sample into a range for each group. If the sample has too few meters for that, it takes
// them from the present layout.
func cutsFor(line *timeline.Timeline, sample []string, groups int) (cuts []string) {
	if len(slices.Compact(slices.Clone(sample))) < groups {
		sample = nil
		for _, p := range line.Current() {
			sample = append(sample, p.Keys.Start)
		}
	}
	for i := 1; i < groups; i++ {
		if cut := sample[i*len(sample)/groups]; cut != sample[0] {
			cuts = append(cuts, cut)
		}
	}
	return slices.Compact(cuts)
}
