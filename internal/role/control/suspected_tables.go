package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// hearOfTables records new versions of the labels or the exchanges. Those that only a manifest shows become an order that control lacks,
// so an operator says whether they are the cluster's own or a drill's.
func (l *leader) hearOfTables(news cluster.TablesNews) (none, error) {
	if news.Manifest == nil {
		return l.recordTables(news.Tables)
	}
	return none{}, l.amend(func(d *draft) error {
		record, later := &d.view.Record, cluster.Tables{}
		if news.Labels > record.Tables.Labels {
			later.Labels = news.Labels
		}
		if news.Exchanges > record.Tables.Exchanges {
			later.Exchanges = news.Exchanges
		}
		if later != (cluster.Tables{}) && !record.Unsettled() && !record.RulesOut(news.Manifest, max(news.Labels, news.Exchanges)) {
			d.revise()
			d.Record.Missed, d.Record.Foreign = slices.Concat(record.Missed, named([]cluster.Order{{Tables: later}})), true
		}
		return nil
	})
}
