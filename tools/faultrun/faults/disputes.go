package faults

import (
	"context"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// disputeWait lets the readers meet a dispute before it is settled.
const disputeWait = 5 * time.Second

// keepSettlingDisputes is an operator who always keeps the stored value. A call that fails is made again in the next turn.
func (b *breaker) keepSettlingDisputes(ctx context.Context) {
	operator, err := client.New(b.cluster.ClientConfig())
	if b.must(err); err != nil {
		return
	}
	defer operator.Close()
	for load.Sleep(ctx, disputeWait) {
		disputes, _, err := operator.Disputes(ctx)
		if err != nil || len(disputes) == 0 {
			continue
		}
		var ids []string
		choice := record.Loss{Call: record.Call{Start: time.Now().UnixNano()}}
		for _, d := range disputes {
			at := d.Time.UnixNano()
			ids = append(ids, d.ID)
			choice.Spans = append(choice.Spans, record.Span{Start: d.Meter, End: d.Meter + "\x00", From: at, Until: at + 1})
		}
		_, _ = operator.Settle(ctx, client.KeepStored, ids...) // It may take effect even if it fails.
		choice.End = time.Now().UnixNano()
		b.clients.Note(func(r *record.Record) { r.Choices = append(r.Choices, choice) })
	}
}
