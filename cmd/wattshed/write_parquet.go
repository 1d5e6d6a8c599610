package main

import (
	"context"
	"io"
	"os"

	"github.com/veltra-grid/wattshed/internal/command/bulkimport"
	"github.com/veltra-grid/wattshed/internal/command/csvimport"
	"github.com/veltra-grid/wattshed/internal/command/parquettable"
)

// readParquet is the reader of an input that is Parquet, given its unpacked bytes. That is read from its end, so unless the bytes are in a
// file they are put in a temporary one.
func (u *upload) readParquet(ctx context.Context, name string, unpacked io.Reader, file *os.File, out sink) (_ int, err error) {
	if file == nil {
		if file, err = bulkimport.NewTemp(); err != nil {
			return 0, err
		}
		defer file.Close()
		if _, err := io.Copy(file, unpacked); err != nil {
			return 0, err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	table, err := parquettable.Open(ctx, file, info.Size())
	if err != nil {
		return 0, err
	}
	rows, err := csvimport.NewTableReader(table, u.csv.options)
	if err != nil {
		return 0, err
	}
	return u.readRows(ctx, name, rows, out)
}
