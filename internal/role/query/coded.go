package query

import (
	"bytes"
	"container/heap"
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// One task orders all of an answer's rows. But most meters of a long answer have a single run, from a single group, which needs no
// merging. So that task passes such runs on as they came, and whoever drains the Batch decodes them.

// TakeCoded moves the answer's next runs into the Batch without decoding them, while they need no merging and Cells is
// below cells. It may move none. Next continues after them, and reports any failure.
func (b *Batch) TakeCoded(a *Answer, cells int) {
	if a.plain == nil || len(a.plain.folded) > 0 {
		return
	}
	top, err := a.plain.least()
	if top != nil && (top.in.rows == nil || top.in.at == 0) {
		before := b.cells
		if size := b.countAlone(a, top.coded, a.plain.runnerUpMeter(), cells); size > 0 {
			b.answer, b.coded = a, append(b.coded, top.coded[:size]...)
			b.runs = append(b.runs, batchRun{coded: true, end: len(b.coded)})
			a.spend((b.cells - before) / runWork)
			err = a.plain.pass(size)
		}
	}
	if err != nil {
		a.fail(err)
	}
}

// countAlone adds the cells of the first runs of a page's body, up to a limit, and returns their bytes. Each is the only run of
// its meter, which lies below those of all other streams. The page's last meter may go on in the next.
func (b *Batch) countAlone(a *Answer, body, runnerUp []byte, cells int) (size int) {
	var this, following run
	rest, err := this.cut(body)
	for err == nil && b.cells < cells && (runnerUp == nil || bytes.Compare(this.meter, runnerUp) < 0) {
		end := len(body) - len(rest)
		if rest, err = following.cut(rest); err != nil || bytes.Equal(this.meter, following.meter) {
			break
		}
		b.cells += cellsOf(this.rows(), this.meter, a.columns(), this.raw())
		size, this = end, following
	}
	return size
}

// rows returns the number of rows in the run.
func (r *run) rows() int {
	if r.kind == onePoint || r.kind == oneSummary {
		return 1
	}
	_, fieldBytes := binary.Uvarint(r.chunk)
	return column.Rows(r.chunk[max(0, fieldBytes):])
}

// runnerUpMeter returns an id below which no stream but the first has a row left, or nil if there is no other stream.
func (m *merger) runnerUpMeter() (least []byte) {
	for _, s := range m.streams[1:min(3, len(m.streams))] {
		if least == nil || bytes.Compare(s.head.meter, least) < 0 {
			least = s.head.meter
		}
	}
	return least
}

// pass moves the first stream past size bytes of runs.
func (m *merger) pass(size int) error {
	top := m.streams[0]
	top.page.body = top.coded[size:]
	err := top.nextRun()
	heap.Fix(&m.streams, 0)
	return err
}
