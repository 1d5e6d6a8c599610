package main

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
)

// readJSON numbers the readings as if each were a line.
func (u *upload) readJSON(name string, text io.Reader, out sink) (taken int, _ error) {
	if u.onlyColumns {
		return 0, nil
	}
	converter := jsonreading.Converter{MeterTag: u.access.MeterTag, Fields: u.csv.options.Fields, Unit: time.Millisecond}
	if u.cmd.Flags().Changed("precision") {
		converter.Unit = u.batches.Precision.Unit()
	}
	err := converter.Stream(text, func(line []byte, cause error) error {
		if cause == nil && u.converts && bytes.Contains(line, []byte("\ufffd")) {
			cause = errNotInEncoding
		}
		if cause != nil {
			u.summary.add(name, invalidLine(taken+1, cause))
		} else if err := out.AddLine(line, taken+1); err != nil {
			return err
		}
		taken++
		return nil
	})
	return taken, err
}

var errNotInEncoding = errors.New("it has bytes that are no text in the input's encoding; check --encoding")
