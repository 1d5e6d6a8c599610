package disk

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An Anchor is the state of a sealed file's hash at some offset: its four accumulators, and the bytes that those have yet to take.
// A file that holds one can prove its end against its name, without a read of the rest. If that end has the checksums of the pages, so can each page.
type Anchor [2 * anchorHalf]byte

const (
	anchorHalf = 32
	// The library's form of that state is this, the accumulators, the offset and the bytes.
	stateMagic = "xxh\x06"
)

// AnchorOf returns the Anchor at the end of what has been hashed.
func AnchorOf(hash *xxhash.Digest) Anchor {
	state, _ := hash.MarshalBinary() // It cannot fail.
	return Anchor(slices.Concat(state[len(stateMagic):][:anchorHalf], state[len(state)-anchorHalf:]))
}

// Prove returns a CorruptError unless the Anchor's file has the bytes of rest from that offset to its end. Only a source from OpenSealed
// has a name to prove them by, and any other passes.
func (a Anchor) Prove(source io.ReaderAt, offset int64, rest []byte) error {
	file, named := source.(sealedFile)
	if !named {
		return nil
	}
	var hash xxhash.Digest
	state := slices.Concat([]byte(stateMagic), a[:anchorHalf], binary.LittleEndian.AppendUint64(nil, uint64(offset)), a[anchorHalf:])
	if err := hash.UnmarshalBinary(state); err != nil {
		return err
	}
	if _, _ = hash.Write(rest); !Matches(file.name, &hash) {
		return mismatch(file.name)
	}
	return nil
}
