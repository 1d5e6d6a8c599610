package csvimport

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
)

// A spill keeps records that were read ahead in a temporary file, and then gives them back in order.
type spill struct {
	file    *os.File
	packed  *s2.Writer
	encoder *gob.Encoder
	decoder *gob.Decoder
	left    int
	// after has the record that ends the text, if that has been read too.
	after []record
	// errs has those of the records, by line.
	errs map[int]error
	err  error
}

type spilledRecord struct {
	Line                 int
	Cells                []string
	Garbled              []int
	OpensQuoted, Unended bool
}

func (s *spill) open() {
	if s.file, s.err = os.CreateTemp("", "wattshed-rows-"); s.err == nil {
		s.packed = s2.NewWriter(s.file, s2.WriterConcurrency(1))
		s.encoder, s.errs, s.err = gob.NewEncoder(s.packed), map[int]error{}, os.Remove(s.file.Name())
	}
}

func (s *spill) put(row *record) {
	if s.left++; s.left == 1 {
		s.open()
	}
	if s.err != nil {
		return
	}
	if row.err != nil {
		s.errs[row.line] = row.err
	}
	s.err = s.encoder.Encode(spilledRecord{row.line, row.cells, row.garbled, row.opensQuoted, row.unended})
}

// take returns the next record, or one with a final error. No put may follow it.
func (s *spill) take() record {
	if s.err == nil && s.decoder == nil {
		flushed := s.packed.Close()
		_, err := s.file.Seek(0, io.SeekStart)
		s.decoder, s.err = gob.NewDecoder(bufio.NewReader(s2.NewReader(s.file))), cmp.Or(flushed, err)
	}
	var row spilledRecord
	if s.err == nil {
		s.err = s.decoder.Decode(&row)
	}
	if s.left--; s.left == 0 || s.err != nil {
		_ = s.file.Close() // Nothing more is read from it.
	}
	if s.err != nil {
		return record{err: fmt.Errorf("the rows of the hour that repeats cannot be kept under TMPDIR: %w", s.err)}
	}
	return record{line: row.Line, cells: row.Cells, garbled: row.Garbled, opensQuoted: row.OpensQuoted, unended: row.Unended, err: s.errs[row.Line]}
}
