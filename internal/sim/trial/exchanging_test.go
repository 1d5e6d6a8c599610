package trial

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// exchanger imports exchanges beside the editors' labels. Each import gives the same exchange of every meter its own number.
type exchanger struct {
	*editedCluster
	meters []string
	// A listing may show the last number that was acknowledged, which is "" before the first, or any that had no answer.
	attempts     int
	acknowledged string
	unanswered   []string
}

// step makes one import, and then requires a listing to show one import whole.
func (e *exchanger) step() {
	h := e.via()
	if h.node == nil || h.node.Agent.View().Format < cluster.FormatFacts {
		return
	}
	e.attempts++
	number := e.attempts
	if err := e.ask(h, func() error { return e.send(h, number) }); err == nil {
		e.acknowledged = fmt.Sprint(number)
		e.counts["edits: imports of exchanges"]++
	} else {
		e.unanswered = append(e.unanswered, fmt.Sprint(number))
	}
	listing, err := through(e.editedCluster, func(h *host) (labelling.Listing, error) {
		return labelling.ListExchanges(h.node.Agent, point.Selector{}, len(e.meters))
	})
	if err != nil {
		return
	}
	shown := make([]string, len(e.meters))
	for i, row := range listing.Rows {
		_, shown[i], _ = labels.ExchangeCells(row.Values)
	}
	if listing.More { // A slow bucket ends a page early.
		shown = shown[:len(listing.Rows)]
	}
	if isWhole := len(slices.Compact(slices.Clone(shown))) == 1; !isWhole || shown[0] != e.acknowledged && !slices.Contains(e.unanswered, shown[0]) {
		e.Fail(fmt.Errorf("changed: the exchanges are %q, after %q was acknowledged and %q had no answer", shown, e.acknowledged, e.unanswered))
	}
}

func (e *exchanger) send(h *host, number int) error {
	job := labelling.NewExchangeImport(h.node.Agent, h.node.Agent.Runtime.Rand(), "")
	defer job.Close()
	job.BatchBytes = 100
	for _, meter := range e.meters {
		if err := job.AddExchange(labels.Exchange{Meter: meter, Field: "load", At: 1, Final: float64(number)}); err != nil {
			return err
		}
	}
	_, err := job.Commit(false)
	return err
}
