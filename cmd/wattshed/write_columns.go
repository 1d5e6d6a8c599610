package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// checkColumns reads ahead through the inputs that are files, since `write` cannot take back what it has sent when a late row or another
// file puts a column in doubt. Any other fault of an input is left for its turn.
func (u *upload) checkColumns(paths []string) error {
	spare := u.csv.options.Spare
	u.onlyColumns, spare.Deferred = true, true
	defer func() { u.onlyColumns, spare.Deferred = false, false }()
	for _, path := range slices.DeleteFunc(slices.Clone(paths), cannotReread) {
		err := u.send(path)
		switch verdict := spare.Err(); {
		case u.cmd.Context().Err() != nil:
			return errInterrupted
		case verdict != nil && errors.Is(err, verdict):
			return fmt.Errorf("%s: %w; nothing was sent", path, err)
		case errors.Is(err, errNoFields):
			return err
		}
	}
	if err := spare.Err(); err != nil {
		return fmt.Errorf("%w; nothing was sent", err)
	}
	return nil
}

// skimRows reads a table for as long as its rows may put a column in doubt.
func skimRows(rows *csvimport.Reader) error {
	for rows.Watches() {
		rows.ReadPlain(func([]byte, int64, point.FieldSet, []point.Value, int) {})
		if _, _, err := rows.Next(); err != nil && !errors.As(err, new(*csvimport.RowError)) {
			return err
		}
	}
	return nil
}
