package block

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Remains passes on, in order, the chunks of every page that is sound and has a sound index above it, until visit fails.
func (r *Reader[T]) Remains(visit func(piece *T) error) error {
	var codec column.Codec
	var piece T
	shape, all := shapeOf[T](), &point.Selector{}
	return r.soundPages(r.root, r.levels, func(payload []byte) error {
		parser := &pageParser{rest: payload}
		for len(parser.rest) > 0 && parser.advance() {
			shape.reset(&piece, parser.key.meter, parser.partition, r.info.Fields)
			if shape.decode(&codec, &piece, parser.body, parser.key.time, all) != nil {
				continue
			}
			if err := visit(&piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// soundPages passes on the payloads of the data pages under an index page of some level.
func (f *file) soundPages(index *indexPage, level int, visit func(payload []byte) error) error {
	parser := &pageParser{rest: index.payload}
	for len(parser.rest) > 0 && parser.advance() {
		at := index.child(parser.body)
		page := make([]byte, at.size)
		err := f.read(page, at.offset)
		payload, unsound := checkedPayload(page, at.offset)
		switch {
		case err != nil || unsound != nil:
			err = disk.UnlessCorrupt(err)
		case level <= 1:
			err = visit(payload)
		default:
			if below, unsound := parseIndexPage(page, at.offset); unsound == nil {
				err = f.soundPages(below, level-1, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
