package bench

import (
	"context"
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// AuditAgain finishes the audit of a run, or of one shard, that could not get all its answers. It keeps what the
// first attempt found. Every point of the run must have been acknowledged, since a report does not list them.
func AuditAgain(ctx context.Context, cluster client.Config, report *Report, progress io.Writer) error {
	if report.Version != ReportVersion || len(report.Writes.Refused) > 0 || report.Writes.UnsentBatches > 0 {
		return errors.New("only a report of this version, of a run whose points were all acknowledged, can be audited again")
	}
	if err := report.Config.Check(); err != nil {
		return err
	}
	r := &run{Config: report.Config}
	r.Client, r.Progress = cluster, progress
	err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer r.client.Close()
	if r.fleet, err = fleet.New(r.Fleet); err != nil {
		return err
	}
	r.fleet.StartAt(r.Fleet.Start)
	r.roster, r.ledger = r.fleet.Roster(r.Shard, r.AuditShare), audit.NewLedger(r.fleet)
	for _, batch := range r.fleet.Schedule(r.Shard) {
		if r.ledger.Sending(batch.ID); !batch.Replay {
			r.ledger.Acknowledged(batch.ID, r.Fleet.Start, nil)
		}
	}
	for _, requests := range r.fleet.Backlogs(r.Shard, false) {
		for request := range requests {
			for i := 0; request.Last && i < len(request.Batches); i++ {
				r.ledger.Acknowledged(request.Batches[i], r.Fleet.Start, nil)
			}
		}
	}
	first := report.Audit
	r.readBack(ctx, report, nil)
	report.Audit.Replicas.Add(first.Replicas)
	report.Audit.ReplicasRead += first.ReplicasRead
	report.Audit.Queries.Add(audit.Findings{Faults: first.Queries.Faults})
	report.judge()
	return nil
}
