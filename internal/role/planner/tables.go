package planner

import "github.com/veltra-grid/wattshed/internal/data/cluster"

// A replica keeps a table of its group's meters in memory, and cannot refuse one. So a store gets a group only if it has room for that.
// Two replicas are better than a third that dies of memory. Sizes here are in bytes of cluster.Usage.MeterMemory, and a table that has
// a store's limit to itself counts as all of those.

const (
	// A copy may take a store's tables up to tablesFit of their limit, at which new meters would be refused.
	tablesFit = 0.95
	// It may also make the store as full as one of the group's own, give or take tablesAlike, up to tablesMost. A store like the one that
	// it replaces then always fits.
	tablesAlike, tablesMost = 1.03, 1.14
	// A table under slightTable of a store's limit fits anywhere.
	slightTable = 0.01
	// Ranges that move may take a seventh beyond the limit. A store that has used half of that is given no more.
	tablesFull = 1.07
)

// weighTables deals what each store reports of its tables over its groups, by their numbers of meters.
func (r *roster) weighTables() {
	meters, onStore := make([]float64, len(r.teams)), map[string]float64{}
	for i, t := range r.teams {
		for _, m := range t.record.Members {
			meters[i] = max(meters[i], float64(r.planner.groups[t.record.ID].copies[m.Node].meters))
		}
		for _, m := range t.record.Members {
			onStore[m.Node] += meters[i]
		}
	}
	for i, t := range r.teams {
		for _, m := range t.record.Members {
			if h := r.hosts[m.Node]; meters[i] > 0 && alive(r.view, m) {
				t.table = max(t.table, h.reportedTables()*meters[i]/onStore[m.Node])
				t.fill = max(t.fill, h.state.usage.Meters)
			}
		}
	}
}

func (h *host) reportedTables() float64 {
	return h.state.usage.Meters * float64(h.state.usage.MeterMemory())
}

// hasMemoryFor reports whether h can hold a group's table. Its report lacks the copies that are on their way, and its groups lack those
// that are leaving.
func (h *host) hasMemoryFor(t *team) bool {
	limit, seated := float64(h.state.usage.MeterMemory()), 0.0
	for _, other := range h.teams {
		seated += other.table
	}
	allowed := max(tablesFit, min(tablesAlike*t.fill, tablesMost))
	return limit == 0 || t.table < slightTable*limit || max(seated, h.reportedTables())+t.table <= allowed*limit
}

func (p *Planner) fullOfMeters(node *cluster.Node) bool {
	return peek(p.nodes, node.Name).usage.Meters > tablesFull
}

// fullestTable returns how much of their limit the tables take, on the fullest of the stores that are up.
func (l *layout) fullestTable() (fill float64) {
	for _, store := range l.stores {
		if !l.view.Node(store.store).Down {
			fill = max(fill, peek(l.planner.nodes, store.store).usage.Meters)
		}
	}
	return fill
}
