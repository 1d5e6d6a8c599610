package block

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func remainsOf(t *testing.T, file []byte) (got []row) {
	t.Helper()
	err := Remains(bytes.NewReader(file), int64(len(file)), 2, func(s *point.Series) error {
		for i, at := range s.Times {
			got = append(got, row{string(s.Meter), at, s.Partition, [2]point.Value{s.Values[0][i], s.Values[1][i]}})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return got
}

func TestTheRemainsOfAFileAreItsSoundPages(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	rows := randomRows(rng, 60_000, 8)
	file := encodeRows(t, rows, rng)
	r, _ := mustOpen(t, file)
	if r.levels < 2 {
		t.Fatal("the index has one level")
	}
	root, lowerIndex := int(r.root.offset), int(r.root.marks[0].child.offset)
	for name, c := range map[string]struct{ from, to, mostLost int }{
		"nothing": {0, 0, 0}, "the first page": {0, 1, 500}, "a page": {len(file) / 2, len(file)/2 + 1, 500},
		"a lower index page": {lowerIndex + 9, lowerIndex + 10, 0}, "the root": {root + 9, root + 10, 0},
		"the root and all after it": {root, len(file), 0}, "many pages": {len(file) / 2, len(file)/2 + 50_000, 6000},
	} {
		spoilt := slices.Clone(file)
		for i := c.from; i < c.to; i++ {
			spoilt[i] ^= byte(1 + rng.IntN(255))
		}
		got := remainsOf(t, spoilt)
		before, lost := 0, len(rows)-len(got)
		for before < min(len(got), len(rows)) && got[before] == rows[before] {
			before++
		}
		if lost < min(1, c.mostLost) || lost > c.mostLost || !slices.Equal(got[before:], rows[before+lost:]) {
			t.Errorf("with damage to %s, %d of %d rows remain", name, len(got), len(rows))
		}
	}
}

func TestAChecksumThatMatchesByChanceCutsNoPageShort(t *testing.T) {
	// The second record of a page begins with its flags, two bytes of its id and its length. One offset in 512 makes those the
	// checksum of the first record.
	for offset := range int64(1 << 20) {
		var page, next pageBuilder
		page.add(&record{key: key{meter: []byte("m00")}, body: []byte{1}})
		short := len(page.bytes)
		sum := binary.LittleEndian.AppendUint32(nil, Checksum(page.bytes, offset))
		if sum[0] != 2 || sum[3] >= 0x80 {
			continue
		}
		data := slices.Concat(page.bytes, sum, make([]byte, sum[3]))
		data = binary.LittleEndian.AppendUint32(data, Checksum(data, offset))
		whole := len(data)
		next.add(&record{key: key{meter: []byte("n")}, body: []byte{1}})
		data = binary.LittleEndian.AppendUint32(append(data, next.bytes...), Checksum(next.bytes, offset+int64(whole)))
		if ends, got := pageEnds(data, offset), matchPage(data, offset); ends[0] != short+checksumBytes || got != whole {
			t.Errorf("of the ends %v, %d is taken, and the page has %d bytes", ends, got, whole)
		}
		return
	}
	t.Fatal("no offset gave such a checksum")
}
