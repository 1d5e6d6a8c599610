package reader

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// A message is its kind and its size in 4 bytes each, and then its content. Numbers are in the machine's own order.
const (
	// Rows are their count, the count of their words, the words row by row, and the texts. A text ends with a zero, and its word is its
	// offset. Any other word is a float64, an integer, or Unix microseconds.
	kindRows    = 'R'
	kindWarning = 'W'
	kindFailure = 'F'
	kindEnd     = 'E'
)

// null is the word for NULL. It is no number as a float, and no time or count is negative.
const null = math.MaxUint64

const (
	// headWords come before the rows: the kind and size, and the two counts.
	headWords = 3
	// batchBytes lets a few batches wait in a socket's buffer, so that both sides work at once.
	batchBytes = 48 << 10
)

// wire sends an answer.
type wire struct {
	socket io.Writer
	*batch
	rows int
	// sentAny is set once the answer has a row, so that it can no longer be begun another way.
	sentAny bool
	// holds is set if rows wait for as long as the caller likes.
	holds bool
}

type batch struct {
	words []uint64
	texts []byte
}

var batches = sync.Pool{New: func() any { return &batch{words: make([]uint64, headWords, 2*batchBytes/8)} }}

func newWire(socket io.Writer) *wire { return &wire{socket: socket, batch: batches.Get().(*batch)} }

// holding returns a wire for the same answer that sends only warnings.
func (w *wire) holding() *wire {
	return &wire{socket: w.socket, batch: &batch{words: make([]uint64, headWords)}, holds: true}
}

// addRows returns the room for the words of some more rows.
func (w *wire) addRows(rows, width int) []uint64 {
	start := len(w.words)
	w.words = slices.Grow(w.words, rows*width)[:start+rows*width]
	w.rows, w.sentAny = w.rows+rows, true
	return w.words[start:]
}

// text returns the word for a text. An empty one is NULL.
func (w *wire) text(text string) uint64 {
	if text == "" {
		return null
	}
	offset := len(w.texts)
	w.texts = append(append(w.texts, text...), 0)
	return uint64(offset)
}

// textAt returns the text of a word among the rows that wait.
func (w *wire) textAt(word uint64) string {
	if word == null {
		return ""
	}
	text, _, _ := bytes.Cut(w.texts[word:], []byte{0})
	return string(text)
}

func (w *wire) flushIfFull() error {
	if w.holds || 8*max(len(w.words), w.rows)+len(w.texts) < batchBytes {
		return nil
	}
	return w.flush()
}

func (w *wire) flush() error {
	if w.rows == 0 {
		return nil
	}
	w.words[1], w.words[2] = uint64(w.rows), uint64(len(w.words)-headWords)
	message := unsafe.Slice((*byte)(unsafe.Pointer(&w.words[0])), 8*cap(w.words))[:8*len(w.words)]
	message = append(message, w.texts...)
	w.words, w.texts, w.rows = w.words[:headWords], w.texts[:0], 0
	return w.write(kindRows, message)
}

// write sends a message that begins with the room for its head.
func (w *wire) write(kind uint32, message []byte) error {
	binary.NativeEndian.PutUint32(message, kind)
	binary.NativeEndian.PutUint32(message[4:], uint32(len(message)-8))
	_, err := w.socket.Write(message)
	return err
}

func (w *wire) writeTexts(kind uint32, texts ...string) error {
	message := make([]byte, 8)
	for _, text := range texts {
		text = strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", `\x00`), "\uFFFD")
		message = append(append(message, text...), 0)
	}
	return w.write(kind, message)
}

// warn sends a warning, which the extension raises once. It goes ahead of any rows that wait, since the query may stop at one of them.
func (w *wire) warn(warning string) {
	_ = w.writeTexts(kindWarning, warning) // The next rows fail too.
}

// end sends the last rows, and how the answer has ended. If that fails, the backend has left.
func (w *wire) end(err error) {
	_ = w.flush()
	if err == nil {
		_ = w.writeTexts(kindEnd)
	} else {
		f := failureOf(err)
		_ = w.writeTexts(kindFailure, f.state, f.message, f.hint)
	}
	batches.Put(w.batch)
}
