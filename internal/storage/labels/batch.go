package labels

import (
	"bytes"
	"slices"
)

// Batch sorts some rows of an import in memory.
type Batch struct {
	layout Layout
	// columns are where a row's cells have its values, and places where those go in a Row. meter is the column of its id.
	columns, places []int
	meter           int
	// texts has each row's meter and values, each after a byte with its length.
	texts []byte
	rows  []batchRow
}

type batchRow struct {
	offset int
	from   int64
}

// NewBatch returns an empty Batch for the rows of a table.
func NewBatch(header *Header) *Batch {
	layout := layoutOf(header.Names)
	return &Batch{layout: layout, columns: header.Columns, places: layout.placesOf(header.Names), meter: header.Meter}
}

// HasFacts reports whether the table has a column of facts.
func (b *Batch) HasFacts() bool { return len(b.layout.Facts) > 0 }

// Add takes a row that has passed the header's Check, and holds from a time on.
func (b *Batch) Add(cells []string, from int64) {
	b.begin(cells[b.meter], max(0, from))
	for _, column := range b.columns {
		b.put(Value(cells[column]))
	}
}

func (b *Batch) begin(meter string, from int64) {
	b.rows = append(b.rows, batchRow{len(b.texts), from})
	b.put(meter)
}

func (b *Batch) put(text string) { b.texts = append(append(b.texts, byte(len(text))), text...) }

// Bytes returns about how much memory the rows take.
func (b *Batch) Bytes() int { return len(b.texts) + 16*len(b.rows) }

func (b *Batch) textAt(offset int) []byte { return b.texts[offset+1:][:b.texts[offset]] }

// Take returns a file of the rows, and empties the Batch. Unlike that of a version, it may have several rows of one meter and time.
func (b *Batch) Take() ([]byte, error) {
	slices.SortFunc(b.rows, func(x, y batchRow) int { return bytes.Compare(b.textAt(x.offset), b.textAt(y.offset)) })
	var file bytes.Buffer
	var history []Row
	w := NewWriter(&file, b.layout)
	for i, r := range b.rows {
		meter, row := b.textAt(r.offset), Row{From: r.from}
		offset := r.offset + 1 + len(meter)
		for _, place := range b.places {
			row.Values[place] = b.textAt(offset)
			offset += 1 + len(row.Values[place])
		}
		history = append(history, row)
		if i+1 == len(b.rows) || len(history) > MaxRows || !bytes.Equal(b.textAt(b.rows[i+1].offset), meter) {
			if err := w.Add(meter, history); err != nil {
				return nil, err
			}
			history = history[:0]
		}
	}
	b.texts, b.rows = b.texts[:0], b.rows[:0]
	err := w.Close()
	return file.Bytes(), err
}
