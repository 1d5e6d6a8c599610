// Package lines unpacks an input and reads its text line by line. It goes on past a line that is too long.
package lines

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// MaxBytes is the longest line that is read.
const MaxBytes = 1 << 20

// ErrTooLong stands for a line that has been skipped. Those after it can still be read.
var ErrTooLong = errors.New("the line is longer than 1 MiB")

// Reader numbers the lines of a text from 1.
type Reader struct {
	text *bufio.Reader
	// Number is that of the last line, whether it was returned or skipped.
	Number int
	// Unended is set once a line has been returned that the text ends within.
	Unended bool
	err     error
}

// NewReader returns a Reader at the first line.
func NewReader(text io.Reader) *Reader {
	return &Reader{text: bufio.NewReaderSize(&lineFeeds{text: text}, MaxBytes)}
}

// lineFeeds turns each CRLF and each bare CR into an LF. It does not wait for the byte after a CR.
type lineFeeds struct {
	text    io.Reader
	afterCR bool
	// err is kept, since a look ahead may meet it before the reading does.
	err error
}

func (f *lineFeeds) Read(p []byte) (int, error) {
	if f.err != nil {
		return 0, f.err
	}
	n, err := f.text.Read(p)
	f.err = err
	out := p[:0]
	for rest := p[:n]; len(rest) > 0; {
		if f.afterCR && rest[0] == '\n' {
			rest = rest[1:]
		}
		var part []byte
		part, rest, f.afterCR = bytes.Cut(rest, []byte{'\r'})
		if out = append(out, part...); f.afterCR {
			out = append(out, '\n')
		}
	}
	return len(out), err
}

// Next returns a line without its LF, CRLF or CR, valid until the next call. A line that an error cuts short is never
// returned, since what is left of it may read as something else. Any error but ErrTooLong is final.
func (r *Reader) Next() ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	line, err := r.text.ReadSlice('\n')
	tooLong := false
	for errors.Is(err, bufio.ErrBufferFull) {
		tooLong = true
		_, err = r.text.ReadSlice('\n')
	}
	r.err = err
	if err != nil && (len(line) == 0 || !errors.Is(err, io.EOF)) {
		return nil, err
	}
	r.Number++
	r.Unended = err != nil
	if tooLong {
		return nil, ErrTooLong
	}
	return bytes.TrimSuffix(line, []byte{'\n'}), nil
}

// Ready reports whether Next has a line that it need not wait for.
func (r *Reader) Ready() bool {
	held, _ := r.text.Peek(r.text.Buffered())
	return bytes.IndexByte(held, '\n') >= 0
}

// Ahead returns the whole lines among the next bytes of the text, up to MaxBytes, without passing them. Each ends in an LF. They are valid
// until another method is called.
func (r *Reader) Ahead(size int) []byte {
	held, _ := r.text.Peek(size) // Next returns the error in its turn.
	return held[:bytes.LastIndexByte(held, '\n')+1]
}

// Skip passes some lines that Ahead has returned, which have a size.
func (r *Reader) Skip(lines, size int) {
	_, _ = r.text.Discard(size) // They are held already.
	r.Number += lines
}
