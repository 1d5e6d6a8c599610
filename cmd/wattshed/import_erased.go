package main

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bulkimport"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

// restoration is the part of a replace that would undo deletes.
type restoration struct {
	declined bool
	// erased is the time of the deletes up to the edit seen. consent is that number once they may be undone, and until then 0.
	erased        bulkimport.Erased
	seen, consent uint64
	// Shelved deletes may have millions of meters, so unshelve adds those only for a row before shelvedUntil. failure is its error.
	shelvedUntil int64
	unshelve     func()
	failure      error

	// So many rows lie in that time. They are of the meters, of which first came first.
	rows   int
	meters map[string]bool
	first  string
}

func (r *restoration) lookUp(ctx context.Context, api *client.Client) error {
	edits, err := api.Edits(ctx)
	r.erased, r.meters = bulkimport.Erased{}, map[string]bool{}
	r.erased.Add(edits)
	for _, e := range edits {
		if r.seen = e.Number; e.Shelved {
			r.shelvedUntil = max(r.shelvedUntil, e.To.UnixNano())
		}
	}
	shelved := slices.DeleteFunc(edits, func(e client.Edit) bool { return !e.Shelved })
	r.unshelve = sync.OnceFunc(func() {
		r.failure = api.FillMeters(ctx, shelved)
		r.erased.Add(shelved)
	})
	return err
}

// counting returns a Row that counts the erased ones, and passes all on.
func (r *restoration) counting(take importer.Row) importer.Row {
	return func(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
		if r.shelvedUntil > 0 && time < r.shelvedUntil {
			r.unshelve()
		}
		if take(meter, time, fields, values, tag); !r.erased.Has(meter, time) {
			return
		}
		if r.rows++; r.rows == 1 {
			r.first = string(meter)
		}
		r.meters[string(meter)] = true
	}
}

func (r *restoration) ask(cmd *cobra.Command, yes bool) {
	if r.rows == 0 || r.declined {
		return
	}
	warning := fmt.Sprintf("This would also restore erased readings: %s of %s, such as %q. With --keep-erased they are left out.",
		english.Plural(r.rows, "row", ""), english.Plural(len(r.meters), "meter", ""), r.first)
	if confirm(cmd, warning, yes) == nil {
		r.consent = r.seen
	} else {
		cmd.PrintErrln("They stay erased.")
	}
}
