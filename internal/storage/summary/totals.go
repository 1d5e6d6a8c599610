package summary

// A file's totals are a tree. A node of the lowest level is a band: it adds up a run of neighbouring meters, cell by cell. Each higher
// node adds up some neighbouring nodes. So any range of ids is a few nodes of each level, and part of a band at either end.

// A node keeps its totals only if they stand for worthwhileRows times as many rows. Only a file's last nodes can fall short.
const worthwhileRows = 4

// totalsWriter builds the tree from the bottom up, and holds one open node of each level.
type totalsWriter struct {
	file   *Writer
	levels []*openNode
	table  table
	page   chunkPage
	chunk  []byte
}

type openNode struct {
	grid
	first, last []byte
	rows        int64 // of its meters
	children    entryList
}

func (w *totalsWriter) level(level int) *openNode {
	if level == len(w.levels) {
		w.levels = append(w.levels, &openNode{grid: newGrid(&w.file.footer)})
	}
	return w.levels[level]
}

func (n *openNode) take(first, last []byte, rows int64) {
	if n.rows == 0 {
		n.first = append(n.first[:0], first...)
	}
	n.last, n.rows = append(n.last[:0], last...), n.rows+rows
}

func (w *totalsWriter) add(meter []byte, t *table) {
	band := w.level(0)
	band.take(meter, meter, int64(len(t.times)))
	band.add(t)
}

func (w *totalsWriter) endMeter() {
	if len(w.levels) > 0 && w.levels[0].rows >= max(1, int64(w.file.Sizes.BandRows*w.levels[0].used)) {
		w.cut(0)
	}
}

// cut writes the open node of a level, and adds it to its parent.
func (w *totalsWriter) cut(level int) {
	n, parent := w.levels[level], w.level(level+1)
	parent.take(n.first, n.last, n.rows)
	w.write(n, &parent.children, parent.add)
	if parent.children.count == w.file.Sizes.FanOut {
		w.cut(level + 1)
	}
}

// write empties a node into its pages, and enters it in a list. It shows each table of its totals to visit.
func (w *totalsWriter) write(n *openNode, list *entryList, visit func(*table)) {
	var p pages
	slab, keep := int64(0), n.rows >= worthwhileRows*int64(n.used)
	endPage := func() {
		if len(w.page.bytes) > 0 {
			p.slabs, w.page.bytes = append(p.slabs, slabPage{slab, w.file.writePage(w.page.bytes)}), w.page.bytes[:0]
		}
	}
	n.drain(&w.table, func(t *table) {
		if next := w.file.footer.slabOf(t.times[0]); next != slab {
			endPage()
			slab = next
		}
		if keep {
			w.chunk = w.file.codec.encode(w.chunk[:0], t)
			w.page.add(nil, w.chunk)
		}
		visit(t)
	})
	endPage()
	p.tail = w.file.writePage(n.children.bytes)
	list.add(n.first, n.last, &p)
	n.children.reset()
	n.rows = 0
}

// close writes the open nodes, and returns a list with the entry of the root, which is empty in a file without rows.
func (w *totalsWriter) close() []byte {
	var root entryList
	for level := 0; level < len(w.levels); level++ {
		switch n := w.levels[level]; {
		case n.rows == 0:
		case level < len(w.levels)-1:
			w.cut(level)
		case n.children.count == 1:
			return n.children.bytes
		default:
			w.write(n, &root, func(*table) {})
		}
	}
	return root.bytes
}
