package consume

import (
	"bytes"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
)

// batchBytes is about the size of a request. Routers give way to others with those of over 2 MiB.
const batchBytes = 1 << 20

// batchHead is a comment, which keeps a first record that looks compressed from getting the whole request refused.
const batchHead = "#\n"

// A batch is whole records, as the lines of one request.
type batch struct {
	// json is nil if records hold line protocol.
	json      *jsonreading.Converter
	precision client.Precision
	records   []*kgo.Record
	// body has so many lines, and ends has the number of each record's last.
	body  []byte
	lines int
	ends  []int
	// refused are the lines that are refused for good so far.
	refused []refusal
}

type refusal struct {
	line   int
	reason client.Reason
	detail string
	// whole is set if the line stands for a record that could not be read.
	whole bool
	// vague is set if the line is invalid, and the detail does not say where.
	vague bool
}

func (b *batch) fill(records []*kgo.Record) {
	b.body, b.lines = append(b.body[:0], batchHead...), 1
	b.ends, b.refused = b.ends[:0], b.refused[:0]
	for _, r := range records {
		start := len(b.body)
		switch {
		case r.Attrs.IsControl():
		case b.json != nil:
			b.addJSON(r.Value)
		default:
			b.body = append(b.body, withoutMark(r.Value)...)
			if b.body[len(b.body)-1] != '\n' {
				b.body = append(b.body, '\n')
			}
		}
		b.lines += bytes.Count(b.body[start:], []byte{'\n'})
		b.ends = append(b.ends, b.lines)
	}
	b.records = records
}

// partitionsOf returns those from which some lines came.
func (b *batch) partitionsOf(lines []int) map[int32]bool {
	partitions := map[int32]bool{}
	for _, line := range lines {
		i, _ := slices.BinarySearch(b.ends, line)
		partitions[b.records[i].Partition] = true
	}
	return partitions
}

func withoutMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

func (b *batch) addJSON(text []byte) {
	start, refused := len(b.body), len(b.refused)
	var err error
	b.body, err = b.json.Append(b.body, text, func(reading int, cause error) {
		b.refused = append(b.refused, refusal{line: b.lines + reading, reason: client.Invalid, detail: cause.Error()})
	})
	if err != nil {
		b.body = append(b.body[:start], '\n')
		b.refused = append(b.refused[:refused], refusal{line: b.lines + 1, reason: client.Invalid, detail: "the record is not JSON: " + err.Error(), whole: true})
	}
}

// keepOnly blanks all lines but some, whose numbers thus stay the same. An abandoned request may still be reading the old body.
func (b *batch) keepOnly(lines []int) {
	slices.Sort(lines)
	var kept []byte
	number := 0
	for line := range bytes.Lines(b.body) {
		number++
		if _, wanted := slices.BinarySearch(lines, number); !wanted {
			line = []byte{'\n'}
		}
		kept = append(kept, line...)
	}
	b.body = kept
}

// A letter is a refusal with what was refused: a line or a reading, and its number within its record.
type letter struct {
	refusal
	record *kgo.Record
	number int
	text   []byte
}

// letters returns the refusals in order.
func (b *batch) letters() (letters []letter) {
	slices.SortFunc(b.refused, func(x, y refusal) int { return x.line - y.line })
	var parts [][]byte
	split := -1
	for _, r := range b.refused {
		i, _ := slices.BinarySearch(b.ends, r.line)
		l := letter{refusal: r, record: b.records[i], number: r.line - 1, text: b.records[i].Value}
		if i > 0 {
			l.number = r.line - b.ends[i-1]
		}
		if !r.whole {
			if i != split {
				parts, split = b.split(l.text), i
			}
			l.text = parts[l.number-1]
		}
		letters = append(letters, l)
	}
	return letters
}

func (b *batch) split(text []byte) [][]byte {
	if b.json != nil {
		return b.json.Split(text)
	}
	return bytes.Split(withoutMark(text), []byte{'\n'})
}
