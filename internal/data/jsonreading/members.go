package jsonreading

import (
	"bytes"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// The decoder checks a whole object several times as fast as it hands out the tokens. So it gives each reading whole, and these
// functions take apart text that is known to be JSON.

// nextMember returns the quoted name and the value of the first member in the rest of an object, and what follows. At the object's
// end the name is nil.
func nextMember(rest []byte) (name, value jsontext.Value, after []byte) {
	at := 0
	for ; rest[at] != '"'; at++ {
		if rest[at] == '}' {
			return nil, nil, nil
		}
	}
	end := endOfString(rest, at)
	name = rest[at:end]
	for at = end; rest[at] <= ' ' || rest[at] == ':'; {
		at++
	}
	end = endOfValue(rest, at)
	return name, rest[at:end], rest[end:]
}

func endOfString(text []byte, at int) int {
	for at++; text[at] != '"'; at++ {
		if text[at] == '\\' {
			at++
		}
	}
	return at + 1
}

// endOfValue needs the value to be inside an object.
func endOfValue(text []byte, at int) int {
	for depth := 0; ; at++ {
		switch c := text[at]; {
		case c == '"':
			at = endOfString(text, at) - 1
		case c == '{', c == '[':
			depth++
		case depth == 0 && (c == ',' || c == '}' || c <= ' '):
			return at
		case c == '}', c == ']':
			depth--
		}
	}
}

// unquote returns the text of a string, which is valid until the next call, and whether that is UTF-8.
func (c *Converter) unquote(quoted jsontext.Value) (text []byte, ok bool) {
	if text = quoted[1 : len(quoted)-1]; bytes.IndexByte(text, '\\') < 0 {
		return text, utf8.Valid(text)
	}
	var err error
	c.text, err = jsontext.AppendUnquote(c.text[:0], quoted)
	return c.text, err == nil
}

// special marks the bytes that cannot stand in a line's name as they are.
var special = [256]bool{',': true, ' ': true, '=': true, '\\': true, '\n': true, '\r': true}

// isPlain reports whether a string's quoted text is ASCII that a line can have unchanged, as nearly all are.
func isPlain(text []byte) bool {
	for _, c := range text {
		if c >= utf8.RuneSelf || special[c] {
			return false
		}
	}
	return len(text) > 0
}
