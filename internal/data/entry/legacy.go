package entry

import (
	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

// decodeSegments reads an earlier release's entry of points, which holds segments. Each has the number of fields in its second byte.
func decodeSegments(body []byte) (Entry, error) {
	var points batch.Points
	if len(body) > 0 {
		if err := points.Decode(body, int(body[min(1, len(body)-1)])); err != nil {
			return nil, err
		}
	}
	sheets, err := sheet.AppendPoints(nil, &points)
	return Points{sheets}, err
}
