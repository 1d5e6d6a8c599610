package hot

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const manifestVersion = 1

// manifest is a checkpoint's state.
type manifest struct {
	Version        int      `json:"version"`
	Floor          int64    `json:"floor"`
	Sealed         int64    `json:"sealed"`
	Dropped        int64    `json:"dropped"`
	UnsealedPoints int64    `json:"unsealed_points"`
	Flushes        uint64   `json:"flushes"`
	Blocks         []string `json:"blocks"`
	// Runs holds the name of each run, and that of its roster.
	Runs [][2]string `json:"runs"`
	// NewRuns is how many of those, at the end, hold the points since the checkpoint before.
	NewRuns int `json:"new_runs"`
}

// encode returns the state of a checkpoint that has these figures and the given contents.
func (m manifest) encode(c contents) ([]byte, error) {
	m.Version, m.Sealed, m.Dropped = manifestVersion, c.sealed, c.dropped
	for _, b := range c.blocks {
		m.Blocks = append(m.Blocks, b.name)
	}
	for _, r := range c.runs {
		m.Runs = append(m.Runs, [2]string{r.name, r.roster.name})
	}
	text, err := json.Marshal(m)
	return binary.LittleEndian.AppendUint32(text, crc32.ChecksumIEEE(text)), err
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

// open opens the files that m names.
func (m manifest) open(files *opener) (c contents, err error) {
	c.sealed, c.dropped = m.Sealed, m.Dropped
	for _, name := range m.Blocks {
		b, err := files.block(name)
		if err != nil {
			return c, err
		}
		c.blocks = append(c.blocks, b)
	}
	for _, names := range m.Runs {
		roster := c.roster(names[1])
		if roster == nil {
			if roster, err = files.roster(names[1]); err != nil {
				return c, err
			}
		}
		r, err := files.run(names[0], roster)
		if err != nil {
			return c, err
		}
		c.runs = append(c.runs, r)
	}
	return c, nil
}

// roster returns the roster of the given name if a run uses it, and otherwise nil.
func (c contents) roster(name string) *rosterFile {
	for _, r := range c.runs {
		if r.roster.name == name {
			return r.roster
		}
	}
	return nil
}
