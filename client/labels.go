package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"
)

// LabelOptions may be left zero.
type LabelOptions struct {
	// Replace drops all the labels, or all the exchanges, so that only the table's remain.
	Replace bool
	// Gzipped says that the table is compressed.
	Gzipped bool
}

// LabelVersion describes an import of labels.
type LabelVersion struct {
	Version uint64 `json:"version"`
	// Meters is how many the table had.
	Meters int64 `json:"meters"`
}

// ImportLabels sends a table of so many bytes, in CSV with a header such as meter,from,feeder. Either all its rows take effect or
// none does, and a repeat is harmless. It needs an admin's token.
func (c *Client) ImportLabels(ctx context.Context, table io.ReaderAt, size int64, options LabelOptions) (version LabelVersion, _ error) {
	err := c.importTable(ctx, "/v1/labels", io.NewSectionReader(table, 0, size), options, &version)
	return version, err
}

func (c *Client) importTable(ctx context.Context, path string, table *io.SectionReader, options LabelOptions, version any) error {
	r := request{method: http.MethodPost, path: path + "?replace=" + strconv.FormatBool(options.Replace), contentType: "text/csv", file: table}
	if options.Gzipped {
		r.encoding = gzipEncoding
	}
	return c.exchange(ctx, r, version)
}

// LabelRow is a meter's labels from a time on, until its next row. From is zero if they have always held.
type LabelRow struct {
	Meter  string            `json:"meter"`
	From   time.Time         `json:"from,omitzero"`
	Labels map[string]string `json:"labels"`
}

// LabelPage is the rows of some meters.
type LabelPage struct {
	Rows []LabelRow `json:"rows"`
	// Names are those of all the labels, and then those of any facts.
	Names   []string `json:"names"`
	Version uint64   `json:"version"`
}

// Labels yields the rows of the query's Meters or Prefix, in one page or more. The query's Labels leave out the meters that never have
// them. It fails if an import comes between two pages.
func (c *Client) Labels(ctx context.Context, q Query) iter.Seq2[LabelPage, error] {
	return func(yield func(LabelPage, error) bool) {
		for page, err := range tablePages[LabelRow](ctx, c, "labels", q) {
			if !yield(LabelPage{page.Rows, page.Names, page.Version}, err) {
				return
			}
		}
	}
}

// tablePage is a page of the labels or of the exchanges.
type tablePage[Row any] struct {
	Rows    []Row    `json:"rows"`
	Names   []string `json:"names"`
	Version uint64   `json:"version"`
	Next    string   `json:"next"`
}

func tablePages[Row any](ctx context.Context, c *Client, table string, q Query) iter.Seq2[tablePage[Row], error] {
	return func(yield func(tablePage[Row], error) bool) {
		var version uint64
		for values := (Query{Meters: q.Meters, Prefix: q.Prefix, Start: q.Start, End: q.End, Labels: q.Labels}).Values(); ; {
			var page tablePage[Row]
			err := c.Call(ctx, http.MethodGet, "/v1/"+table+"?"+values.Encode(), nil, &page)
			if err == nil && values.Has("after") && page.Version != version {
				err = fmt.Errorf("%w: the %s changed while they were being read", ErrIncomplete, table)
			}
			if !yield(page, err) || err != nil || page.Next == "" {
				return
			}
			version = page.Version
			values.Set("after", page.Next)
		}
	}
}
