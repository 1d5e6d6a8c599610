package querytest

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// LabelRow is a row of a table of labels.
type LabelRow struct {
	Meter  string
	From   int64
	Values []string
}

// ImportLabels makes the next version of the labels, in tiny blocks. It must come after any change of Stores.
func (c *Cluster) ImportLabels(names []string, rows []LabelRow) {
	open := func(data []byte) *labels.File {
		return must(labels.Open(bytes.NewReader(data), int64(len(data)), "test"))
	}
	batch := labels.NewBatch(new(must(labels.ParseHeader(append([]string{"meter"}, names...)))))
	for _, row := range rows {
		batch.Add(append([]string{row.Meter}, row.Values...), row.From)
	}
	work := labels.Import{
		Batches: []*labels.File{open(must(batch.Take()))}, Bucket: int64(c.Current.Settings.ColdBucket),
		Run: labels.InTurn, Pause: func() error { return nil }, BlockRows: 2,
	}
	if n := len(c.labelFiles); n > 0 {
		work.Old = c.labelFiles[n-1]
	}
	var file bytes.Buffer
	must(work.Write(&file))
	c.labelFiles = append(c.labelFiles, open(file.Bytes()))
	c.Stores.OpenLabels = func(v labels.Version) (*labels.File, error) { return c.labelFiles[must(strconv.Atoi(v.Object))-1], nil }
}

func (c *Cluster) labelVersion() ([]byte, error) {
	var v labels.Version
	if n := len(c.labelFiles); n > 0 {
		v = labels.Version{Number: uint64(n), Names: c.labelFiles[n-1].Names, Object: strconv.Itoa(n)}
	}
	return json.Marshal(v)
}

// LabelsAt returns a meter's values at a time, by rows that are in order of time and begin at whole buckets. It is nil before the first.
func LabelsAt(rows []LabelRow, meter string, t int64) (values []string) {
	for _, row := range rows {
		if row.Meter == meter && row.From <= t {
			values = row.Values
		}
	}
	return values
}
