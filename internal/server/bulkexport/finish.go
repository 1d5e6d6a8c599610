package bulkexport

import (
	"context"
	"errors"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

const afresh = "empty the URL or give another, and export again"

var errEmptied = rpc.Errorf(rpc.Conflict, "the URL was emptied while an export to it was still running; %s", afresh)

// finish marks the export as whole, if the folder holds just its files. The folder may be emptied at any moment, so
// it looks both before and after.
func (f folder) finish(ctx context.Context, end *success, delayed func(error)) error {
	if err := f.holdsJust(end.Files); err != nil {
		return err
	}
	err := f.owns(planName, end.identity)
	if errors.Is(err, errEmptied) {
		err = f.owns(successName, end.identity) // Another store may have finished it.
	}
	if err == nil {
		err = f.putWhile(ctx, successName, encode(end), delayed)
	}
	if err != nil && !errors.Is(err, bucket.ErrExists) {
		return err
	}
	if err := f.owns(successName, end.identity); err != nil {
		return err
	}
	// A key that may not delete leaves these. The plan does no harm, and the false end is refused whenever it is met.
	if err = f.holdsJust(end.Files); err == nil {
		_ = f.Delete(planName)
	} else if rpc.CodeOf(err) == rpc.Conflict {
		_ = f.Delete(successName)
	}
	return err
}

// owns fails unless the folder has the object, and it is that of this very export.
func (f folder) owns(name string, own identity) error {
	var stored identity
	found, err := f.read(name, own, &stored)
	if err == nil && (!found || stored.ID != own.ID) {
		return errEmptied
	}
	return err
}

// holdsJust fails unless the folder has each of the files at its size, and no others.
func (f folder) holdsJust(files []File) error {
	unseen := make(map[string]int64, len(files))
	for _, file := range files {
		unseen[file.Path] = file.Bytes
	}
	err := f.List("", func(name string, size int64) error {
		if want, listed := unseen[name]; name != "" && name != planName && name != successName && (!listed || size != want) {
			return rpc.Errorf(rpc.Conflict, "the URL holds %.200q, which this export did not write; %s", name, afresh)
		}
		delete(unseen, name)
		return nil
	})
	for _, file := range files {
		if _, gone := unseen[file.Path]; gone && err == nil {
			return rpc.Errorf(rpc.Conflict, "%d of the export's files have gone from the URL, such as %s; %s", len(unseen), file.Path, afresh)
		}
	}
	return err
}
