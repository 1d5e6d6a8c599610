// Package shelf holds the meters of old deletes, which would otherwise fill the view that every node has. They lie in volumes.
// A volume never changes, and its name is the hash of what it says. So any copy will do, from whatever disk, bucket or history.
// docs/formats/edits.md has the layout.
package shelf

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	version = 1
	// maxBytes is above the content of any volume.
	maxBytes = 16 << 20
)

var errMalformed = errors.New("it does not match its name")

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBytes))
		return d
	})
)

// List is the meters of one delete, in order.
type List struct {
	Edit   uint64   `json:"edit"`
	Meters []string `json:"meters"`
}

// Volume is the lists of some deletes, in order of number.
type Volume []List

// Of returns the meters of a delete, or nil.
func (v Volume) Of(edit uint64) []string {
	if i, found := slices.BinarySearchFunc(v, edit, func(l List, edit uint64) int { return cmp.Compare(l.Edit, edit) }); found {
		return v[i].Meters
	}
	return nil
}

// Where returns the volume less the meters that fail a test.
func (v Volume) Where(keep func(meter string) bool) (kept Volume) {
	for _, list := range v {
		var meters []string
		for _, meter := range list.Meters {
			if keep(meter) {
				meters = append(meters, meter)
			}
		}
		if meters != nil {
			kept = append(kept, List{list.Edit, meters})
		}
	}
	return kept
}

func (v Volume) content() (content []byte) {
	for _, list := range v {
		content = binary.AppendUvarint(binary.AppendUvarint(content, list.Edit), uint64(len(list.Meters)))
		for _, meter := range list.Meters {
			content = append(binary.AppendUvarint(content, uint64(len(meter))), meter...)
		}
	}
	return content
}

// Name returns the name by which records refer to the volume.
func (v Volume) Name() cluster.VolumeName { return cluster.VolumeName(xxhash.Sum64(v.content())) }

func (v Volume) encode() []byte { return compressor().EncodeAll(v.content(), []byte{version}) }

// decode reads the bytes of a file or an object, and fails unless they are the volume of some name.
func decode(data []byte, name cluster.VolumeName) (v Volume, _ error) {
	if len(data) == 0 || data[0] != version {
		return nil, errMalformed
	}
	content, err := decompressor().DecodeAll(data[1:], nil)
	if err != nil || cluster.VolumeName(xxhash.Sum64(content)) != name {
		return nil, errMalformed
	}
	// The ids share one string, since a search of all volumes goes through millions.
	text, r := string(content), varint.Reader{Rest: content}
	for len(r.Rest) > 0 {
		list := List{Edit: r.Uint(), Meters: make([]string, r.Below(len(r.Rest)))}
		for i := range list.Meters {
			size := len(r.Bytes())
			end := len(text) - len(r.Rest)
			list.Meters[i] = text[end-size : end]
		}
		v = append(v, list)
	}
	if r.Bad {
		return nil, errMalformed
	}
	return v, nil
}
