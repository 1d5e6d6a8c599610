package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

// throughExport has the stores write the answer to a new bucket of the cluster's cold store, and reads that from the disk.
func throughExport(ctx context.Context, a asking) (func() error, error) {
	objects, name := a.cluster.Process(local.ColdStore), "lake-"+strings.ToLower(rand.Text())
	q := client.Query{From: time.Unix(0, a.from), To: time.Unix(0, a.to), Step: time.Duration(a.step)}
	_, err := a.api.ExportTo(ctx, objects.URL()+"/"+name, q, client.ExportOptions{})
	return func() error {
		dir := filepath.Join(objects.Dir(), name)
		defer os.RemoveAll(dir)
		files, err := filepath.Glob(filepath.Join(dir, "*", "*.parquet"))
		for _, file := range files {
			err = errors.Join(err, a.parseParquet(file))
		}
		return err
	}, err
}

func (a asking) parseParquet(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, rows := parquet.NewReader(file), make([]parquet.Row, 256)
	var header []string
	for _, column := range reader.Schema().Fields() {
		header = append(header, column.Name())
	}
	for err == nil {
		var n int
		n, err = reader.ReadRows(rows)
		for _, values := range rows[:n] {
			if err := a.take(rowOfCSV(header, cellsOf(header, values))); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// cellsOf spells a row of summaries as a table in CSV would.
func cellsOf(header []string, values parquet.Row) []string {
	cells := make([]string, len(values))
	for i, value := range values {
		switch {
		case header[i] == "time":
			cells[i] = rfc3339(value.Int64())
		case value.Kind() == parquet.Double:
			cells[i] = fmt.Sprint(value.Double())
		default:
			cells[i] = value.String()
		}
	}
	return cells
}
