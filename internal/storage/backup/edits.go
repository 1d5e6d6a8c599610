package backup

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Each group's manifest is from a moment of its own, and a restore takes the newest record of edits. So an import or a replace that is
// done on that record may have reached some group after its manifest's moment. It is put back to running, and the restored cluster
// then fails it. Every group applies a delete from the record, so that is whole or not there.

// unfinish returns a record in which the imports and replaces that are not known to be whole are still running.
func unfinish(edits cluster.Edits, whole func(*cluster.Edit) bool) cluster.Edits {
	edits.Records = slices.Clone(edits.Records)
	for i := range edits.Records {
		if e := &edits.Records[i]; e.Kind != cluster.EditDelete && e.State == cluster.EditDone && !whole(e) {
			e.State = cluster.EditRunning
		}
	}
	return edits
}

// endedIn returns a test of whether an edit had ended by the time of a record. It keeps little of the record, which may be large.
func endedIn(edits *cluster.Edits) func(*cluster.Edit) bool {
	last := edits.Last
	var running []uint64
	for _, e := range edits.Records {
		if e.State == cluster.EditRunning {
			running = append(running, e.Number)
		}
	}
	return func(e *cluster.Edit) bool { return e.Number <= last && !slices.Contains(running, e.Number) }
}

// judgeEdits leaves only those imports and replaces done of which the plan has every point.
func (p *Plan) judgeEdits() error {
	line, err := p.Portrait.Timeline()
	if err != nil {
		return err
	}
	// A backup has all that its groups held at their snapshots, and nothing of a group that was added since it began.
	snapshots := p.FromBackup
	for _, partition := range line.Partitions() {
		snapshots = snapshots && p.Origins[partition.Group] != nil
	}
	until := min(p.Until, cmp.Or(p.LateUntil, p.Until))
	p.Portrait.Edits = unfinish(p.Portrait.Edits, func(e *cluster.Edit) bool {
		if slices.ContainsFunc(p.editEnded, func(ended func(*cluster.Edit) bool) bool { return !ended(e) }) {
			return false
		}
		return snapshots || cmp.Or(e.Ended, e.Time) <= until
	})
	return nil
}

// judgeDeletes is for backups from before cluster format 5, during which deletes could come. It leaves out the deletes that came after the snapshot of every group
// that they concern. Any other delete stands in all groups, since some of its points may be gone.
func (p *Plan) judgeDeletes() {
	edits := &p.Portrait.Edits
	edits.Records = slices.DeleteFunc(edits.Records, func(e cluster.Edit) bool {
		return e.Kind == cluster.EditDelete && e.Number > p.erasedByAll && !p.erasing[e.Number]
	})
	for e := range edits.Deletes(0) {
		if p.erasing[e.Number] && (e.Number > p.erasedByAll || e.Time > p.Until) {
			p.LaterDeletes = append(p.LaterDeletes, e.Number)
		}
	}
}
