package front

import "bytes"

// The loop takes a chunked body only in its plainest spelling, and only if it is short. It keeps the bytes as they came
// until the body is whole, so that net/http can still be given anything else.

const (
	maxChunks = 64
	// maxSizeDigits is enough for a body that the loop takes.
	maxSizeDigits = 4
)

// framing is what the bytes of a chunked body come to so far.
type framing uint8

const (
	partial framing = iota
	whole
	unusual
)

var lineEnd = []byte("\r\n")

// scanChunks calls each for the data of every whole chunk. Bytes after the body's end are unusual.
func scanChunks(raw []byte, each func(data []byte)) framing {
	for range maxChunks {
		size, digits := 0, 0
		for ; digits < min(len(raw), maxSizeDigits); digits++ {
			digit := bytes.IndexByte([]byte("0123456789abcdefABCDEF"), raw[digits])
			if digit < 0 {
				break
			}
			size = 16*size + digit - 6*(digit/16)
		}
		end := digits + len(lineEnd) + size
		switch {
		case len(raw) > 0 && digits == 0, !mayEndLine(raw, digits), !mayEndLine(raw, end):
			return unusual
		case len(raw) < end+len(lineEnd):
			return partial
		case size == 0 && len(raw) > end+len(lineEnd):
			return unusual
		case size == 0:
			return whole
		}
		each(raw[end-size : end])
		raw = raw[end+len(lineEnd):]
	}
	return unusual
}

// mayEndLine reports whether raw has a line's end at the offset, or as much of one as has arrived.
func mayEndLine(raw []byte, at int) bool {
	return bytes.HasPrefix(lineEnd, raw[min(at, len(raw)):min(at+len(lineEnd), len(raw))])
}

// joinChunks returns the data of a whole body, in the place of its raw bytes.
func joinChunks(raw []byte) []byte {
	joined := raw[:0]
	scanChunks(raw, func(data []byte) { joined = append(joined, data...) })
	return joined
}
