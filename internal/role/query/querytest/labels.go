package querytest

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// LabelRow is a row of a table of labels.
type LabelRow struct {
	Meter  string
	From   int64
	Values []string
}

// ImportLabels makes the next version of the labels, in tiny blocks. The names may be those of facts. It must come after any change of Stores.
func (c *Cluster) ImportLabels(names []string, rows []LabelRow) {
	batch := labels.NewBatch(new(must(labels.ParseHeader(append([]string{"meter"}, names...)))))
	for _, row := range rows {
		batch.Add(append([]string{row.Meter}, row.Values...), row.From)
	}
	c.importTable(batch, false)
}

// ImportExchanges is ImportLabels for exchanges.
func (c *Cluster) ImportExchanges(exchanges ...labels.Exchange) {
	batch := labels.NewExchangeBatch()
	for _, e := range exchanges {
		batch.AddExchange(e)
	}
	c.importTable(batch, true)
}

func (c *Cluster) importTable(batch *labels.Batch, exchanges bool) {
	open := func(data []byte) *labels.File {
		return must(labels.Open(bytes.NewReader(data), int64(len(data)), "test"))
	}
	work := labels.Import{
		Exchanges: exchanges, Batches: []*labels.File{open(must(batch.Take()))}, Bucket: int64(c.Current.Settings.ColdBucket),
		Run: labels.InTurn, Pause: func() error { return nil }, BlockRows: 2,
	}
	if n := c.lastTable(exchanges).Number; n > 0 {
		work.Old = c.labelFiles[n-1]
	}
	var file bytes.Buffer
	must(work.Write(&file))
	c.labelFiles = append(c.labelFiles, open(file.Bytes()))
	c.Current.Record.Tables.Facts = c.lastTable(true).Number > 0 || len(c.lastTable(false).Facts) > 0
	c.Stores.OpenLabels = func(v labels.Version) (*labels.File, error) { return c.labelFiles[must(strconv.Atoi(v.Object))-1], nil }
}

// lastTable tells the files of exchanges by their columns.
func (c *Cluster) lastTable(exchanges bool) (last labels.Version) {
	for i, file := range c.labelFiles {
		if slices.Equal(file.Names, []string{"field", "final", "initial"}) == exchanges {
			last = labels.Version{Number: uint64(i + 1), Layout: file.Layout, Object: strconv.Itoa(i + 1), Exchanges: exchanges}
		}
	}
	return last
}

// listLabels lists one meter at a time, as a slow leader may.
func (c *Cluster) listLabels(question []byte) ([]byte, error) {
	listing := labelling.Listing{Version: c.lastTable(false)}
	listing.Current = labelling.Current{Last: uint64(len(c.labelFiles)), Exchanges: c.lastTable(true)}
	if len(listing.Facts) > 0 {
		for all := c.labelFiles[listing.Number-1].ScanAll(); all.Next(); {
			for _, row := range all.Rows {
				interval, _ := labels.ParseInterval(string(row.Values[labels.IntervalFact])) // An empty cell gives 0.
				listing.LongestInterval = max(listing.LongestInterval, interval)
			}
		}
		listing.Current.Facts = listing.Version
	}
	var asked struct{ Keys []struct{ Start []byte } }
	if err := json.Unmarshal(question, &asked); err != nil {
		return nil, err
	}
	if len(asked.Keys) == 0 {
		return json.Marshal(listing)
	}
	file := c.labelFiles[listing.Number-1]
	for all := file.ScanAll(); all.Next() && !listing.More; {
		if !slices.ContainsFunc(asked.Keys, func(k struct{ Start []byte }) bool { return bytes.Equal(k.Start, all.Meter) }) {
			continue
		}
		for _, row := range all.Rows {
			listed := labelling.Row{Meter: string(all.Meter), From: row.From}
			for _, place := range file.Places() {
				listed.Values = append(listed.Values, string(row.Values[place]))
			}
			listing.Rows, listing.More = append(listing.Rows, listed), true
		}
	}
	return json.Marshal(listing)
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
