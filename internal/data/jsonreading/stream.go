package jsonreading

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// Stream passes each reading's line, or the cause to refuse it, to take as soon as that reading is whole. It ends with take's error.
// Text that is not JSON counts as one reading, up to the next line that begins another.
func (c *Converter) Stream(text io.Reader, take func(line []byte, cause error) error) error {
	var line []byte
	for in := (&rereader{rest: bufio.NewReader(text)}); ; {
		err := c.each(in, func() error {
			cause, err := c.read()
			if err != nil {
				return err
			}
			if line = line[:0]; cause == nil {
				line = c.appendLine(line)
			}
			return take(line, cause)
		})
		fault, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
		if !isSyntax {
			return err
		}
		in.unread(c.decoder.UnreadBuffer())
		lines, err := in.passFault(c.decoder.StackDepth() > 0)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		cause := fmt.Errorf("it is not JSON (%w), so it is passed over with the rest of its line", fault.Err)
		if lines > 1 {
			cause = fmt.Errorf("it is not JSON (%w), so it is passed over with the next %d lines", fault.Err, lines-1)
		}
		if err := take(nil, cause); err != nil {
			return err
		}
	}
}

// A rereader gives back what a decoder had read ahead of a fault.
type rereader struct {
	again []byte
	rest  *bufio.Reader
}

func (r *rereader) unread(text []byte) { r.again = append(bytes.Clone(text), r.again...) }

func (r *rereader) Read(to []byte) (int, error) {
	if len(r.again) == 0 {
		return r.rest.Read(to)
	}
	n := copy(to, r.again)
	r.again = r.again[n:]
	return n, nil
}

// passAll passes bytes while they are of some kind, and returns the next one, which stays unread.
func (r *rereader) passAll(isPassed func(byte) bool) (next byte, err error) {
	for ; len(r.again) > 0; r.again = r.again[1:] {
		if !isPassed(r.again[0]) {
			return r.again[0], nil
		}
	}
	for next, err = r.rest.ReadByte(); err == nil; next, err = r.rest.ReadByte() {
		if !isPassed(next) {
			return next, r.rest.UnreadByte()
		}
	}
	return 0, err
}

// passSpace returns the first byte after any white space and commas, with its column if that has begun a line, or else -1.
func (r *rereader) passSpace() (next byte, indent int, err error) {
	indent = -1
	next, err = r.passAll(func(c byte) bool {
		isSpace := c <= ' ' || c == ','
		if c == '\n' {
			indent = 0
		} else if isSpace && indent >= 0 {
			indent++
		}
		return isSpace
	})
	return next, indent, err
}

// passFault passes the faulty text that comes next, and returns how many lines that has. It ends before a line that opens a value, and
// is indented no further, so no part of a reading passes for one. An array that goes on there is opened again.
func (r *rereader) passFault(inArray bool) (lines int, err error) {
	_, own, err := r.passSpace()
	for err == nil {
		lines++
		var last, next byte
		if _, err = r.passAll(func(c byte) bool {
			if c > ' ' {
				last = c
			}
			return c != '\n'
		}); err != nil {
			break
		}
		var indent int
		next, indent, err = r.passSpace()
		outer := indent <= max(own, 0)
		if inArray && (own >= 0 && outer && (next == '{' || next == ']') || lines == 1 && last == ',' && next == '{') {
			r.unread([]byte("["))
			break
		}
		if outer && (next == '{' || next == '[') {
			break
		}
	}
	return lines, err
}
