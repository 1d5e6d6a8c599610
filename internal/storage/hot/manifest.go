package hot

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

const manifestVersion = 1

// manifest is a checkpoint's state.
type manifest struct {
	Version int `json:"version"`
	openState
	sealedState
	annexState
	Catalog json.RawMessage `json:"catalog"`
}

type (
	openState   = window.State
	sealedState = sealed.State
	annexState  = annex.State
)

func (m manifest) encode() ([]byte, error) {
	m.Version = manifestVersion
	text, err := json.Marshal(m)
	return binary.LittleEndian.AppendUint32(text, crc32.ChecksumIEEE(text)), err
}

// leaveOut removes a file from the state, with the runs that need it, and records them in out. It always removes the table of meters,
// which only saves look-ups.
func (m *manifest) leaveOut(name string, out *leftOut) {
	if slices.Contains(m.Blocks, name) {
		out.blocks = append(out.blocks, name)
	}
	if i := slices.Index(catalog.Names(m.Annexes), name); i >= 0 {
		out.annexes = append(out.annexes, m.Annexes[i])
		m.Annexes = slices.Delete(m.Annexes, i, i+1)
	}
	m.Blocks, m.Meters = slices.DeleteFunc(m.Blocks, func(block string) bool { return block == name }), window.Meters{}
	for i := len(m.Runs) - 1; i >= 0; i-- {
		if !slices.Contains(m.Runs[i][:], name) {
			continue
		}
		out.runs = append(out.runs, m.Runs[i])
		if m.Runs = slices.Delete(m.Runs, i, i+1); i < len(m.LateBelow) {
			m.LateBelow = slices.Delete(m.LateBelow, i, i+1)
		}
	}
}

func decodeManifest(state []byte, dir string) (m manifest, err error) {
	if len(state) == 0 {
		return m, nil
	}
	end := len(state) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(state[:end]) != binary.LittleEndian.Uint32(state[end:]) ||
		json.Unmarshal(state[:end], &m) != nil {
		return m, &disk.CorruptError{Path: dir, Reason: "the hot tier's state fails its checksum"}
	}
	if m.Version != manifestVersion {
		return m, fmt.Errorf("the hot tier in %s has format version %d, and this build reads only %d", dir, m.Version, manifestVersion)
	}
	return m, nil
}
