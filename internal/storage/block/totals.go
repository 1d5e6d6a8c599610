package block

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// A file of points keeps the totals of each partition's cells of time, so that a sum over many meters need not read them.

// TotalsGrain is the span of time at whose multiples cells end. The first nanosecond of each is a cell by itself, so that
// windows which are open on the left fit too.
const TotalsGrain = int64(5 * time.Minute)

const (
	// A file keeps totals only if it has rowsPerCell for each cell, which holds their cost under 0.05 bytes a point.
	rowsPerCell = 1 << 12
	// These bound a Writer's memory. Once its cells times its fields pass maxOpenTotals, it keeps the other partitions' as pages, which
	// take a fifth as much. If those pass maxPagedBytes, or one partition alone has too many, the file keeps no totals.
	maxOpenTotals, maxPagedBytes = 1 << 18, 64 << 20
)

// IsCellEdge reports whether a cell begins at t.
func IsCellEdge(t int64) bool { return t-point.AlignDown(t, TotalsGrain) <= 1 }

func cellAt(t int64) (start, end int64) {
	start = min(t, point.AlignDown(t, TotalsGrain))
	if t == start {
		return t, t + 1
	}
	return start + 1, start + min(TotalsGrain, math.MaxInt64-max(0, start))
}

// partition is an entry of a file's list of totals.
type partition struct {
	id          uint32
	first, last string // among its meters in the file
	page        span   // of its cells
}

// totalsBuilder gathers the totals of a file that is being written.
type totalsBuilder struct {
	// A cell has room only for the fields that the file's points have. slots gives each of those its place in a cell.
	fields     point.FieldSet
	slots      [point.FieldSetSize]uint8
	partitions map[uint32]*partitionCells
	current    *partitionCells
	overlap    Overlap        // may be nil
	summed     point.FieldSet // beside an overlap, the columns that have totals
	settled    int            // the open cells of all but the current partition
	// The pages of the partitions that are not open have so many cells and bytes.
	paged, pagedBytes int
}

type partitionCells struct {
	id          uint32
	first, last []byte
	cells       *Sums // nil while they are in page
	page        []byte
}

func newTotalsBuilder() *totalsBuilder {
	return &totalsBuilder{partitions: map[uint32]*partitionCells{}}
}

// of returns the cells of a partition, and notes that it has meters from first to last.
func (b *totalsBuilder) of(id uint32, first, last []byte) *Sums {
	if b.current == nil || b.current.id != id {
		b.settled = b.openCells()
		if b.partitions[id] == nil {
			b.partitions[id] = &partitionCells{id: id, first: slices.Clone(first)}
		}
		if b.crowded() {
			b.pageAllBut(nil)
		}
		if b.current = b.partitions[id]; b.current.cells == nil {
			b.open(b.current)
		} else {
			b.settled -= b.current.cells.Len()
		}
	}
	p := b.current
	if string(first) < string(p.first) {
		p.first = append(p.first[:0], first...)
	}
	if string(last) > string(p.last) {
		p.last = append(p.last[:0], last...)
	}
	return p.cells
}

// slot returns the place of a field in every cell, and makes room for it if it is new.
func (b *totalsBuilder) slot(field int) int {
	if !b.fields.Has(field) {
		b.addSlot(field)
	}
	return int(b.slots[field])
}

func (b *totalsBuilder) addSlot(field int) {
	if b.crowded() {
		b.pageAllBut(b.current)
	}
	b.slots[field], b.fields = uint8(b.fields.Len()), b.fields.With(field)
	for _, id := range slices.Sorted(maps.Keys(b.partitions)) {
		cells := b.partitions[id].cells
		if cells == nil {
			continue
		}
		cells.fields++
		for _, cell := range cells.steps {
			cell.Fields = append(cell.Fields, Total{})
		}
	}
}

// addPoints adds some of a meter's points. The sums are those of their columns, or nil.
func (b *totalsBuilder) addPoints(partition uint32, meter []byte, points *column.Points, sums []bulk.Sum) {
	cells, i := b.of(partition, meter, meter), 0
	if b.overlap != nil {
		cells.addOwn(points, b.overlap, b.summed, b.slot)
		return
	}
	cells.count(points.Times, 0, len(points.Times))
	for field := range points.Fields.All() {
		if slot, own := b.slot(field), &points.Columns[i]; len(cells.runs) == 1 && sums != nil {
			cells.runs[0].step.Fields[slot].addSummed(own.Integers, own.Scale, sums[i])
		} else {
			cells.addScaled(slot, *own)
		}
		i++
	}
}

func (b *totalsBuilder) cells() int { return b.paged + b.openCells() }

func (b *totalsBuilder) openCells() int {
	if b.current == nil {
		return 0
	}
	return b.settled + b.current.cells.Len()
}

// crowded reports whether the partitions that are not current have too many open cells.
func (b *totalsBuilder) crowded() bool { return b.settled*max(1, b.fields.Len()) > maxOpenTotals }

func (b *totalsBuilder) tooLarge() bool {
	return b.pagedBytes > maxPagedBytes || (b.openCells()-b.settled)*max(1, b.fields.Len()) > maxOpenTotals
}

// pageAllBut turns the cells of every open partition into its page, but for the current one if that is given.
func (b *totalsBuilder) pageAllBut(current *partitionCells) {
	var page []byte
	for _, id := range slices.Sorted(maps.Keys(b.partitions)) {
		if p := b.partitions[id]; p.cells != nil && p != current {
			page = page[:0]
			for _, cell := range inOrder(p.cells.steps) {
				page = b.appendFields(binary.AppendVarint(binary.AppendVarint(page, cell.Start), cell.Count), cell)
			}
			b.paged, b.pagedBytes = b.paged+p.cells.Len(), b.pagedBytes+len(page)
			p.cells, p.page = nil, slices.Clone(page)
		}
	}
	b.current, b.settled = current, 0
}

// open gives a partition the cells of its page, which is empty if it is new.
func (b *totalsBuilder) open(p *partitionCells) {
	p.cells = NewSums(b.fields.Len(), 0, cellAt, nil)
	readCells(p.page, bits.Len64(uint64(b.fields)), true, func(cell *Step, fields point.FieldSet) { b.join(p.cells, cell, fields) })
	b.paged, b.pagedBytes, p.page = b.paged-p.cells.Len(), b.pagedBytes-len(p.page), nil
}

// join adds some fields of a stored cell.
func (b *totalsBuilder) join(cells *Sums, cell *Step, fields point.FieldSet) {
	into := cells.At(cell.Start)
	into.Count += cell.Count
	for field := range fields.All() {
		slot := b.slot(field)
		into.Fields[slot].Join(&cell.Fields[field])
	}
}

// addFile adds the totals that a file keeps.
func (b *totalsBuilder) addFile(f *file) error {
	partitions, err := f.partitions()
	for i := 0; i < len(partitions) && err == nil && !b.tooLarge(); i++ {
		p := &partitions[i]
		cells := b.of(p.id, []byte(p.first), []byte(p.last))
		err = f.eachCell(p, func(cell *Step, fields point.FieldSet) { b.join(cells, cell, fields) })
	}
	return err
}

// write passes a page for each partition to writePage, and then their list, whose place it returns.
func (b *totalsBuilder) write(linked bool, writePage func(payload []byte) span) span {
	var list []byte
	b.pageAllBut(nil)
	for _, id := range slices.Sorted(maps.Keys(b.partitions)) {
		p := b.partitions[id]
		list = binary.AppendUvarint(list, uint64(id))
		for _, meter := range [][]byte{p.first, p.last} {
			list = append(binary.AppendUvarint(list, uint64(len(meter))), meter...)
		}
		list = appendSpan(list, writePage(p.page), linked)
	}
	return writePage(list)
}

// appendFields appends the set of the fields that the cell's points have, and their totals.
func (b *totalsBuilder) appendFields(page []byte, cell *Step) []byte {
	var own point.FieldSet
	for field := range b.fields.All() {
		if cell.Fields[b.slots[field]].count > 0 {
			own = own.With(field)
		}
	}
	page = binary.AppendUvarint(page, uint64(own))
	for field := range own.All() {
		page = cell.Fields[b.slots[field]].AppendExact(page)
	}
	return page
}

// AppendExact appends the Total with nothing rounded.
func (t *Total) AppendExact(dst []byte) []byte {
	count, least, greatest, _ := t.Result()
	dst = binary.AppendVarint(dst, count)
	for _, word := range [...]uint64{
		uint64(least), uint64(greatest), varint.Zigzag(t.high), t.low,
		math.Float64bits(t.small.sum), math.Float64bits(t.small.lost), math.Float64bits(t.huge.sum), math.Float64bits(t.huge.lost),
	} {
		dst = binary.AppendUvarint(dst, word)
	}
	return dst
}

// ReadExact reads what AppendExact wrote.
func ReadExact(r *varint.Reader) Total {
	t := Total{count: r.Int(), scale: point.MaxScale}
	least, greatest := point.Value(r.Uint()), point.Value(r.Uint())
	t.high, t.low = r.Int(), r.Uint()
	for _, f := range [...]*float64{&t.small.sum, &t.small.lost, &t.huge.sum, &t.huge.lost} {
		*f = math.Float64frombits(r.Uint())
	}
	if t.count > 0 {
		t.widen(least, rank(least), greatest, rank(greatest))
	}
	return t
}

// payload reads and checks a page that is no part of the index.
func (f *file) payload(at span) ([]byte, error) {
	if at.offset < 0 || at.size < 0 || at.size > f.info.Size-at.offset {
		return nil, f.damaged(at.offset, errMalformed)
	}
	page := make([]byte, at.size)
	if err := f.read(page, at.offset); err != nil {
		return nil, err
	}
	payload, err := f.checked(page, at, 0)
	if err != nil {
		return nil, f.damaged(at.offset, err)
	}
	return payload, nil
}

func (f *file) hasTotals() bool { return f.totals.size > 0 }

// CheckTotals reads the pages that no scan does.
func (f *file) CheckTotals() error {
	if err := f.checkGuides(); err != nil || !f.hasTotals() {
		return err
	}
	partitions, err := f.partitions()
	for i := 0; i < len(partitions) && err == nil; i++ {
		err = f.eachCell(&partitions[i], func(*Step, point.FieldSet) {})
	}
	return err
}

// partitions lists the file's totals in order of id.
func (f *file) partitions() (list []partition, _ error) {
	payload, err := f.payload(f.totals)
	r := varint.Reader{Rest: payload}
	for len(r.Rest) > 0 {
		p := partition{uint32(r.Uint()), string(r.Bytes()), string(r.Bytes()), span{offset: int64(r.Uint()), size: int64(r.Uint())}}
		if f.linked {
			p.page.sum = sumIn(r.Take(checksumBytes))
		}
		list = append(list, p)
	}
	if r.Bad {
		return nil, f.damaged(f.totals.offset, errMalformed)
	}
	return list, err
}

// addCells adds the partition's cells between from and to. Neither these nor a step may cut the file's part of a cell.
func (f *file) addCells(p *partition, from, to int64, into *Sums) error {
	return f.eachCell(p, func(cell *Step, fields point.FieldSet) {
		if from <= cell.Start && cell.Start < to {
			step := into.At(cell.Start)
			step.Count += cell.Count
			for field := range (fields & into.wanted()).All() {
				step.Fields[field].Join(&cell.Fields[field])
			}
		}
	})
}

// eachCell visits the partition's cells. Only the given fields of a cell are set.
func (f *file) eachCell(p *partition, visit func(cell *Step, fields point.FieldSet)) error {
	payload, err := f.payload(p.page)
	if !readCells(payload, f.columns, f.version >= wideVersion, func(cell *Step, fields point.FieldSet) {
		cell.Start = max(cell.Start, f.info.From)
		visit(cell, fields&point.FirstFields(f.info.Fields))
	}) {
		return f.damaged(p.page.offset, errMalformed)
	}
	return err
}

// readCells visits the cells of a page, and reports whether that made sense. Unless each names its fields, it has all the columns.
func readCells(page []byte, columns int, named bool, visit func(cell *Step, fields point.FieldSet)) bool {
	r, cell := varint.Reader{Rest: page}, Step{Fields: make([]Total, columns)}
	for len(r.Rest) > 0 {
		cell.Start, cell.Count = r.Int(), r.Int()
		fields := point.FirstFields(columns)
		if named {
			fields &= point.FieldSet(r.Uint())
		}
		for field := range fields.All() {
			cell.Fields[field] = ReadExact(&r)
		}
		if !r.Bad {
			visit(&cell, fields)
		}
	}
	return !r.Bad
}
