// Package jsonreading turns readings in JSON into line protocol, so that one parser judges both. A reading is an object such as
//
//	{"meter":"north/f12/m00345","time":1798761600000,"voltage":230.1,"load":1.25}
//
// and a text holds any number of readings and arrays of them. Numbers pass through as text, so no id or value is rounded on the way.
package jsonreading

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/veltra-grid/wattshed/internal/data/lineproto"
)

// The causes for which a reading is refused before it becomes a line.
var (
	errNoObject = errors.New("a reading must be an object")
	errMeter    = errors.New(`a reading needs one "meter", which is a string or a number`)
	errID       = errors.New("a meter id must be UTF-8 with no line break, and cannot end in a backslash")
	errNoTime   = errors.New(`a reading needs one "time"`)
	errTime     = errors.New(`"time" must be a number of whole nanoseconds after 1970, counted in the unit of precision, or an RFC 3339 string`)
	errName     = errors.New("a field's name must be UTF-8 with no line break, and cannot be empty or end in a backslash")
	errValue    = errors.New("a field's value must be a number, or null for none")
	errLong     = fmt.Errorf("the reading is longer than %d bytes", lineproto.MaxLineLen)
	errNoValue  = errors.New("the reading has no value")
)

// A flaw in one reading must not cost the others, so the decoder leaves these to the Converter and the line parser.
var lenient = []jsontext.Options{jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)}

// A Converter keeps its buffers from one text to the next.
type Converter struct {
	MeterTag string
	// Fields are the cluster's.
	Fields []string
	// Unit is that of a time which is a number. The lines are stamped in nanoseconds.
	Unit time.Duration

	source  bytes.Buffer
	decoder jsontext.Decoder
	// These are the parts of the present reading, as a line has them.
	meter, tags, stamp, fields []byte
	text                       []byte
	spelling
}

// Append appends one line for each reading of the text. One that cannot be a line gets an empty line, and is passed to refuse with its
// number from 1. If the text is not JSON, Append fails, and the caller drops what it has been told.
func (c *Converter) Append(dst, text []byte, refuse func(reading int, cause error)) ([]byte, error) {
	if lines, usual := c.appendUsual(dst, text); usual {
		return lines, nil
	}
	return c.appendAny(dst, text, refuse)
}

func (c *Converter) appendAny(dst, text []byte, refuse func(reading int, cause error)) ([]byte, error) {
	number := 0
	err := c.each(c.sourceOf(text), func() error {
		number++
		cause, err := c.read()
		if cause != nil {
			refuse(number, cause)
		} else {
			dst = c.appendLine(dst)
		}
		dst = append(dst, '\n')
		return err
	})
	c.decoder.Reset(c.sourceOf(nil)) // which lets go of the text
	return dst, err
}

// Split returns the text of each reading, up to any fault in the JSON.
func (c *Converter) Split(text []byte) (readings [][]byte) {
	_ = c.each(c.sourceOf(text), func() error {
		reading, err := c.decoder.ReadValue()
		if err == nil {
			readings = append(readings, bytes.Clone(reading))
		}
		return err
	})
	return readings
}

// sourceOf returns a reader that the decoder uses in place, with no copy.
func (c *Converter) sourceOf(text []byte) *bytes.Buffer {
	c.source = *bytes.NewBuffer(bytes.TrimPrefix(text, []byte("\ufeff")))
	return &c.source
}

// each calls consume whenever the decoder stands before a reading.
func (c *Converter) each(text io.Reader, consume func() error) (err error) {
	c.decoder.Reset(text, lenient...)
	for err == nil {
		switch kind := c.decoder.PeekKind(); {
		case kind == 0, kind == ']', kind == '[' && c.decoder.StackDepth() == 0:
			_, err = c.decoder.ReadToken()
		default:
			err = consume()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// read takes in one reading. It returns the first cause to refuse that, and any fault in the JSON itself.
func (c *Converter) read() (cause, err error) {
	reading, err := c.decoder.ReadValue()
	if err != nil || reading[0] != '{' {
		return errNoObject, err
	}
	c.meter, c.tags, c.stamp, c.fields = c.meter[:0], c.tags[:0], c.stamp[:0], c.fields[:0]
	for name, value, rest := nextMember(reading); name != nil; name, value, rest = nextMember(rest) {
		// No line could hold more, and the buffers stay small.
		if len(name)+len(c.tags)+len(c.fields) > lineproto.MaxLineLen || len(value) > lineproto.MaxLineLen {
			return errLong, nil
		}
		if cause = c.takeMember(name, value); cause != nil {
			return cause, nil
		}
	}
	return c.lack(), nil
}

func (c *Converter) lack() error {
	switch {
	case len(c.meter) == 0:
		return errMeter
	case len(c.stamp) == 0:
		return errNoTime
	case len(c.fields) == 0:
		return errNoValue
	}
	return nil
}

func (c *Converter) takeMember(quoted, value jsontext.Value) error {
	name, sound := []byte(quoted[1:len(quoted)-1]), true
	plain := isPlain(name)
	if !plain {
		name, sound = c.unquote(quoted)
	}
	switch kind := value.Kind(); {
	case !sound:
		return errName
	case string(name) == "meter":
		return c.setMeter(value)
	case string(name) == "time":
		return c.setTime(value)
	case kind == 'n':
		return nil
	case !plain && (len(name) == 0 || !fitsALine(name)):
		return errName
	case kind != '0':
		return c.takeTag(name, value)
	case plain:
		c.fields = append(append(c.fields, ','), name...)
	default:
		c.fields = appendEscaped(append(c.fields, ','), name)
	}
	c.fields = append(append(c.fields, '='), value...)
	return nil
}

// takeTag makes a tag of a member that is no number, so the cluster's rules for tags say what becomes of it. Since those may drop
// it, it refuses what could be a field's value in another form.
func (c *Converter) takeTag(name []byte, value jsontext.Value) error {
	isNamed := func(field string) bool { return field == string(name) || strings.HasPrefix(field, string(name)+"_") }
	if slices.ContainsFunc(c.Fields, isNamed) && !isWord(value) {
		return errValue
	}
	c.tags = append(appendEscaped(append(c.tags, ','), name), '=')
	text := []byte(value)
	if value.Kind() == '"' {
		text, _ = c.unquote(value)
	}
	if len(text) == 0 || !utf8.Valid(text) || !fitsALine(text) {
		text = []byte("?")
	}
	c.tags = appendEscaped(c.tags, text)
	return nil
}

// isWord reports whether a value is a string that spells no number, with or without a unit.
func isWord(value jsontext.Value) bool {
	if value.Kind() != '"' || bytes.ContainsAny(value, "0123456789") {
		return false
	}
	_, err := strconv.ParseFloat(string(value[1:len(value)-1]), 64) // NaN, or an infinity
	return err != nil
}

func (c *Converter) setMeter(value jsontext.Value) error {
	switch kind := value.Kind(); {
	case len(c.meter) > 0, kind != '"' && kind != '0':
		return errMeter
	case kind == '0':
		c.meter = append(c.meter, value...)
	case isPlain(value[1 : len(value)-1]):
		c.meter = append(c.meter, value[1:len(value)-1]...)
	default:
		id, sound := c.unquote(value)
		if !sound || !fitsALine(id) {
			return errID
		}
		c.meter = appendEscaped(c.meter, id)
	}
	return nil
}

// appendLine uses the measurement that every cluster takes.
func (c *Converter) appendLine(dst []byte) []byte {
	c.prepare()
	dst = append(append(append(dst, c.head...), c.meter...), c.tags...)
	dst = append(append(dst, ' '), c.fields[len(","):]...)
	return append(append(dst, ' '), c.stamp...)
}

// fitsALine reports whether a name can be escaped. A line break would end the line, and a last backslash would escape what follows.
func fitsALine(name []byte) bool {
	return bytes.IndexByte(name, '\n') < 0 && bytes.IndexByte(name, '\r') < 0 && !bytes.HasSuffix(name, []byte(`\`))
}

func appendEscaped[Text string | []byte](dst []byte, name Text) []byte {
	for i := range len(name) {
		if c := name[i]; c == ',' || c == ' ' || c == '=' {
			dst = append(dst, '\\')
		}
		dst = append(dst, name[i])
	}
	return dst
}
