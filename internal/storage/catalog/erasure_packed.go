package catalog

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Every checkpoint and manifest has all of a group's erasures, and one takes over 100 bytes as JSON. So many are packed into one string.

// ManyErasures is the number from which they are packed.
const ManyErasures = 1024

// mostUnshelved is the most erasures that a cluster can have had before cluster.FormatShelf. So a catalog with more comes from that
// format, though the first one of a restored group does not say so.
const mostUnshelved = 1 << 19

var errBadErasures = errors.New("its erasures are malformed")

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<17))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<32))
		return d
	})
)

// packedErasures returns the erasures as bytes, or nil if they are to be spelled as a list.
func (c *Catalog) packedErasures() []byte {
	t := &c.Erasures
	if t.Len() < ManyErasures || c.Format < cluster.FormatShelf && t.Len() <= mostUnshelved {
		return nil
	}
	packed := binary.AppendUvarint(make([]byte, 0, 8*t.Len()), uint64(len(t.terms)))
	for _, terms := range t.terms {
		packed = terms.appendTerms(packed)
	}
	packed = binary.AppendUvarint(packed, uint64(t.Len()))
	last := ""
	for i, row := range t.rows {
		meter, shared := t.meter(i), 0
		for shared < min(len(last), len(meter)) && last[shared] == meter[shared] {
			shared++
		}
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(shared)), uint64(len(meter)-shared))
		packed, last = binary.AppendUvarint(append(packed, meter[shared:]...), uint64(row.terms)), meter
	}
	return compressor().EncodeAll(packed, nil)
}

func (e Erasure) appendTerms(dst []byte) []byte {
	for _, n := range [...]int64{int64(e.Edit), e.From, e.To, e.Posted, e.Below} {
		dst = binary.AppendVarint(dst, n)
	}
	if e.Cut {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func (t *ErasureTable) unpack(frame []byte) error {
	packed, err := decompressor().DecodeAll(frame, nil)
	if err != nil {
		return errBadErasures
	}
	r := varint.Reader{Rest: packed}
	t.terms = make(Erasures, r.Below(len(r.Rest)))
	for i := range t.terms {
		t.terms[i] = Erasure{Edit: uint64(r.Int()), From: r.Int(), To: r.Int(), Posted: r.Int(), Below: r.Int(), Cut: r.Below(2) == 1}
	}
	t.rows = make([]erasureRow, r.Below(len(r.Rest)))
	var ids, meter []byte
	for i := range t.rows {
		meter = append(meter[:r.Below(len(meter)+1)], r.Bytes()...)
		if i == 0 {
			ids = make([]byte, 0, len(meter)*len(t.rows)) // Ids mostly have one length.
		}
		ids = append(ids, meter...)
		t.rows[i] = erasureRow{uint32(len(ids)), uint32(r.Below(len(t.terms)))}
	}
	if t.ids = string(ids); r.Bad || len(r.Rest) > 0 {
		return errBadErasures
	}
	return nil
}

// IsZero lets JSON leave out an empty table.
func (t ErasureTable) IsZero() bool { return t.Len() == 0 }

// MarshalJSON spells a list.
func (t ErasureTable) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Collect(t.All())) }

// UnmarshalJSON reads a list, or a string of packed erasures.
func (t *ErasureTable) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte(`"`)) {
		var list Erasures
		err := json.Unmarshal(text, &list)
		*t = list.Table()
		return err
	}
	frame, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(text, `"`))
	if err != nil {
		return err
	}
	return t.unpack(frame)
}
