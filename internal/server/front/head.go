package front

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// The loop has no parser of its own for a request's head. It has net/http read the head once, and then recognises those
// that are the same bytes but for the digits of Content-Length.

const (
	// maxHead bounds the heads that the loop takes, since each connection remembers one.
	maxHead = 4 << 10
	// maxLengthDigits is enough for intake.MaxBody.
	maxLengthDigits = 8
	// chunked stands for the length of a body that comes in chunks, as it does in net/http.
	chunked = -1

	lengthName = "content-length"
)

// A head is the start of a plain write, up to its body.
type head struct {
	// The text before and after the length's digits. If the body is chunked, all of it is before.
	before, after []byte
	plain         *Plain
}

// match reports whether text starts with the head, and if so returns the body's length and where it starts.
func (h *head) match(text []byte) (length, start int, ok bool) {
	if h.plain == nil || !bytes.HasPrefix(text, h.before) {
		return 0, 0, false
	}
	at := len(h.before)
	if len(h.after) == 0 {
		return chunked, at, true
	}
	for ; at < min(len(text), len(h.before)+maxLengthDigits) && text[at]-'0' <= 9; at++ {
		length = 10*length + int(text[at]-'0')
	}
	ok = at > len(h.before) && length <= intake.MaxBody && bytes.HasPrefix(text[at:], h.after)
	return length, at + len(h.after), ok
}

var headReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHead) }}

// learn returns the head that text starts with, or the zero head unless that is all there and is a plain write's.
func learn(text []byte, recognise func(*http.Request) *Plain) head {
	end := bytes.Index(text[:min(len(text), maxHead)], []byte("\r\n\r\n"))
	if end < 0 || !bytes.HasPrefix(text, []byte("POST /")) {
		return head{}
	}
	text = bytes.Clone(text[:end+4])
	reader := headReaders.Get().(*bufio.Reader)
	defer headReaders.Put(reader)
	reader.Reset(bytes.NewReader(text))
	r, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 || !ordinary(r) {
		return head{}
	}
	r.Body = http.NoBody
	h, lower := head{before: text}, lowerASCII(text)
	switch mentions := bytes.Count(lower, []byte(lengthName)); {
	case mentions == 0 && len(r.TransferEncoding) > 0:
	case mentions == 1 && len(r.TransferEncoding) == 0:
		_, rest, found := bytes.Cut(lower, []byte("\r\n"+lengthName+": "))
		if !found {
			return head{}
		}
		digits := len(text) - len(rest)
		h.before, h.after = text[:digits], bytes.TrimLeft(text[digits:], "0123456789")
	default:
		return head{}
	}
	h.plain = recognise(r)
	if length, start, ok := h.match(text); !ok || int64(length) != r.ContentLength || start != len(text) {
		return head{}
	}
	return h
}

// lowerASCII leaves every byte in its place, which Unicode's lower case does not.
func lowerASCII(text []byte) []byte {
	lower := bytes.Clone(text)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return lower
}

// ordinary reports whether net/http's server would hand the request to a handler with no step of its own, and keep the
// connection afterwards.
func ordinary(r *http.Request) bool {
	if r.Proto != "HTTP/1.1" || r.Close || r.Host == "" || !httpguts.ValidHostHeader(r.Host) || len(r.Trailer) > 0 {
		return false
	}
	for name, values := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) || name == "Expect" || !httpguts.ValidHeaderFieldValue(strings.Join(values, "")) {
			return false
		}
	}
	return true
}
