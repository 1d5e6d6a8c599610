package wal

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func encoded(records ...record) []byte {
	b := &batch{segment: &segment{salt: 7}}
	for _, r := range records {
		b.add(r)
	}
	return new(writer).encode(b)[:batchHeader+b.size]
}

// replayBytes replays content as a whole segment.
func replayBytes(content []byte, replay func(Entry, Position)) error {
	r := recovery{Log: &Log{notes: map[string][]byte{}}, content: content, replay: replay}
	_, err := r.replaySegment(&segment{salt: 7})
	return err
}

func TestALaterFormatIsRefusedAndNotCalledDamage(t *testing.T) {
	b := encoded()
	b[4]++
	order.PutUint32(b[28:], salt(7).sum(b[:28]))
	err := replayBytes(b, nil)
	if _, damage := errors.AsType[*disk.CorruptError](err); err == nil || damage || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("got %v", err)
	}
}

// FuzzSegment mends the checksums of the header and of the first record, so that changes reach the parser.
func FuzzSegment(f *testing.F) {
	f.Add(encoded(record{kind: entryRecord, Entry: Entry{1, 2, 3, 4, []byte("data")}}))
	f.Add(encoded(noteAsRecord(Note{"key", []byte("value")}), noteAsRecord(Note{Key: "gone"})))
	f.Fuzz(func(t *testing.T, input []byte) {
		const s = salt(7)
		content := bytes.Clone(input)
		if len(content) >= batchHeader+recordHeader {
			first := content[batchHeader:]
			if size := int(order.Uint32(first[4:])); size >= 4 && size <= len(first) {
				order.PutUint32(first, s.sum(first[4:size]))
				copy(content[12:16], first)
			}
			order.PutUint32(content[28:], s.sum(content[:28]))
		}
		_ = replayBytes(content, func(e Entry, p Position) {
			again := make([]byte, entryHeader+len(e.Data))
			s.putRecord(again, &record{kind: entryRecord, Entry: e})
			if !bytes.HasPrefix(content[p.Offset:], again) {
				t.Errorf("%+v is not what lies at %+v", e, p)
			}
		})
	})
}
