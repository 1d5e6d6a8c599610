package hot

import (
	"bytes"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// AddedBy returns the points that an edit of the catalog adds to sealed time if it takes effect. Only earlier releases made such edits.
func (e *Engine) AddedBy(edit []byte) (*batch.Points, error) {
	pts, values := &batch.Points{Fields: e.cfg.Fields}, make([]point.Value, e.cfg.Fields)
	named, bodies := catalog.Bodies(edit)
	for i, body := range bodies {
		reader, err := block.Open[point.Series](bytes.NewReader(body), int64(len(body)), named[i].Name, e.cfg.Shared.cache)
		if err != nil {
			return nil, err
		}
		err = block.Each(reader.Scan(point.Selector{To: math.MaxInt64}), func(series *point.Series) error {
			for row, time := range series.Times {
				for field := range values {
					values[field] = series.Values[field][row]
				}
				pts.Add(series.Partition, series.Meter, time, values)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return pts, nil
}
