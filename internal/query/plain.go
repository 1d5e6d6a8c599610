package query

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/column"
)

// A short run travels as plain 8-byte words, column after column, because compressing it takes longer than
// sending it.

func appendWords[W ~int64 | ~uint64](dst []byte, words []W) []byte {
	for _, w := range words {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(w))
	}
	return dst
}

// takeWords fills words with n from the front of the chunk, which must hold them.
func takeWords[W ~int64 | ~uint64](words *[]W, chunk []byte, n int) []byte {
	*words = resized(*words, n)
	for i := range *words {
		(*words)[i] = W(binary.LittleEndian.Uint64(chunk[8*i:]))
	}
	return chunk[8*n:]
}

func appendPlain(dst []byte, r *Rows) []byte {
	dst = appendWords(dst, r.Times)
	if r.Raw() {
		for _, values := range r.Values {
			dst = appendWords(dst, values)
		}
		return dst
	}
	dst = appendWords(dst, r.Counts)
	for i := range r.Fields {
		f := &r.Fields[i]
		dst = appendWords(appendWords(appendWords(appendWords(dst, f.Counts), f.Min), f.Max), f.Sum)
	}
	return dst
}

// decodePlain fills the columns of r, which says by its shape whether they are points or summaries.
func decodePlain(r *Rows, chunk []byte) error {
	rowBytes := 8 * (2 + 4*len(r.Fields))
	if r.Raw() {
		rowBytes = 8 * (1 + len(r.Values))
	}
	n := len(chunk) / rowBytes
	if n == 0 || n > column.MaxRows || len(chunk)%rowBytes != 0 {
		return errMalformed
	}
	if chunk = takeWords(&r.Times, chunk, n); r.Raw() {
		for f := range r.Values {
			chunk = takeWords(&r.Values[f], chunk, n)
		}
		return nil
	}
	chunk = takeWords(&r.Counts, chunk, n)
	for i := range r.Fields {
		f := &r.Fields[i]
		chunk = takeWords(&f.Sum, takeWords(&f.Max, takeWords(&f.Min, takeWords(&f.Counts, chunk, n), n), n), n)
	}
	return nil
}
