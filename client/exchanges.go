package client

import (
	"context"
	"io"
	"iter"
	"time"
)

// ExchangeVersion describes an import of exchanges. Labels and exchanges share one series of versions.
type ExchangeVersion struct {
	LabelVersion
	// Declared counts the exchanges that the table gave, and Withdrawn those that it removed. Unmatched counts its rows with neither
	// number that found none to remove.
	Declared  int64 `json:"declared"`
	Withdrawn int64 `json:"withdrawn"`
	Unmatched int64 `json:"unmatched"`
}

// ImportExchanges is ImportLabels for a table with the header meter,field,at,final,initial. A row with neither number withdraws the
// exchange of its meter, field and time.
func (c *Client) ImportExchanges(ctx context.Context, table io.ReaderAt, size int64, options LabelOptions) (version ExchangeVersion, _ error) {
	err := c.importTable(ctx, "/v1/exchanges", io.NewSectionReader(table, 0, size), options, &version)
	return version, err
}

// An Exchange says that a field's total ended at Final, and went on from Initial.
type Exchange struct {
	Meter   string    `json:"meter"`
	Field   string    `json:"field"`
	At      time.Time `json:"at"`
	Final   float64   `json:"final"`
	Initial float64   `json:"initial"`
}

// Exchanges yields those of the query's Meters or Prefix at any time, by meter and then by time. It fails if an import comes between two pages.
func (c *Client) Exchanges(ctx context.Context, q Query) iter.Seq2[Exchange, error] {
	return func(yield func(Exchange, error) bool) {
		for page, err := range tablePages[Exchange](ctx, c, "exchanges", q) {
			if err != nil {
				yield(Exchange{}, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// A Break is a step between two readings of a total that its kind does not allow, and that nothing has settled.
type Break struct {
	Meter string
	// The total was Before at Time, and After at End.
	Time, End     time.Time
	Before, After float64
}

// Breaks lists the breaks of the query's one field whose steps overlap its range, by meter and then by time.
func (c *Client) Breaks(ctx context.Context, q Query) (Report[Break], error) {
	rows, err := c.Ask(ctx, "breaks", q.Values())
	return Report[Break]{rows, func(r *Rows) Break {
		return Break{r.row.Meter, r.row.Time, r.row.End, r.figure("before"), r.figure("after")}
	}}, err
}
