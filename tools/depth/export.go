package main

import (
	"context"
	"crypto/rand"
	"errors"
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
	for err == nil {
		var n int
		n, err = reader.ReadRows(rows)
		for _, values := range rows[:n] {
			r := &client.Row{Meter: values[meterColumn].String(), Time: time.Unix(0, values[timeColumn].Int64())}
			setFigures(r, false, func(column int) float64 {
				if values[column].Kind() == parquet.Int64 {
					return float64(values[column].Int64())
				}
				return values[column].Double()
			})
			if err := a.take(r); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
