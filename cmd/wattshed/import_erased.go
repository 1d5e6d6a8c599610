package main

import (
	"context"
	"fmt"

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

	// So many rows lie in that time. They are of the meters, of which first came first.
	rows   int
	meters map[string]bool
	first  string
}

func (r *restoration) lookUp(ctx context.Context, api *client.Client) error {
	edits, err := api.Edits(ctx)
	if r.erased, r.meters = bulkimport.ErasedBy(edits), map[string]bool{}; len(edits) > 0 {
		r.seen = edits[len(edits)-1].Number
	}
	return err
}

// counting returns a Row that counts the erased ones, and passes all on.
func (r *restoration) counting(take importer.Row) importer.Row {
	return func(meter []byte, time int64, fields point.FieldSet, values []point.Value, tag int) {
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
