package labelling

import (
	"encoding/json"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	// A Listing ends with the first meter that takes it to listedRows.
	listedRows  = 10_000
	listTimeout = 10 * time.Second
)

// Listing is the rows of some meters.
type Listing struct {
	labels.Version
	Rows []Row `json:"rows,omitempty"`
	// More is set if meters may follow the last.
	More bool `json:"more,omitempty"`
}

// Row is a meter's labels from a time on, in the order of the version's Names.
type Row struct {
	Meter  string   `json:"meter"`
	From   int64    `json:"from"`
	Values []string `json:"values"`
}

// keyRange is a point.KeyRange, whose bounds need not be UTF-8, as JSON can carry it.
type keyRange struct{ Start, End []byte }

// question is the body of a call of rpc.KindLabels.
type question struct {
	Keys  []keyRange
	Limit int
	// NumberOnly asks for the number of the version, which is known even if its file cannot be read.
	NumberOnly bool `json:",omitempty"`
}

// NextVersion returns the number of the version that the next import will make.
func NextVersion(caller Caller) (uint64, error) {
	listing, err := ask(caller, question{NumberOnly: true})
	return listing.Number + 1, err
}

// List returns the rows of the first of the selected meters, and of at most limit.
func List(caller Caller, sel point.Selector, limit int) (Listing, error) {
	var keys []keyRange
	for _, meter := range sel.Meters {
		keys = append(keys, keyRange{[]byte(meter), []byte(meter + "\x00")})
	}
	if len(keys) == 0 {
		keys = []keyRange{{[]byte(sel.Keys.Start), []byte(sel.Keys.End)}}
	}
	return ask(caller, question{Keys: keys, Limit: limit})
}

func ask(caller Caller, asked question) (listing Listing, _ error) {
	body, _ := json.Marshal(asked) // It cannot fail on bytes.
	reply, err := caller.CallGroup(labels.Group, rpc.KindLabels, listTimeout, body)
	if err == nil {
		err = json.Unmarshal(reply, &listing)
	}
	return listing, err
}

// List serves a call of rpc.KindLabels. One with no body asks only for the version.
func (s *Service) List(leader Leader, body []byte) ([]byte, error) {
	var asked question
	if err := json.Unmarshal(body, &asked); err != nil && len(body) > 0 {
		return nil, rpc.Errorf(rpc.Invalid, "the question is malformed: %v", err)
	}
	current, err := leader.Labels()
	if err != nil {
		return nil, err
	}
	listing := Listing{Version: labels.Version{Number: current.LabelVersion, Object: current.Name, Bytes: current.SummaryBytes, Salt: current.Salt, Source: current.Source}}
	if listing.Number > 0 && !asked.NumberOnly {
		if err := s.fill(&listing, asked); err != nil {
			return nil, rpc.Errorf(rpc.Failed, "the labels cannot be read from the cold store: %.300v", err)
		}
	}
	return json.Marshal(listing)
}

func (s *Service) fill(listing *Listing, asked question) error {
	file, err := s.open(listing.Version)
	if err != nil {
		return err
	}
	scan := labels.Scan{Labels: file.AllLabels()}
	for _, k := range asked.Keys {
		scan.Keys = append(scan.Keys, point.KeyRange{Start: string(k.Start), End: string(k.End)})
	}
	// Scattered meters cost a read each.
	meters, due := file.Scan(scan), sched.After(s.rt, commitWait)
	for listing.Names = file.Names; meters.Next(); asked.Limit-- {
		if listing.More = asked.Limit <= 0 || len(listing.Rows) >= listedRows || len(listing.Rows) > 0 && due.Left() <= 0; listing.More {
			break
		}
		for _, row := range meters.Rows {
			values := make([]string, len(file.Names))
			for i := range values {
				values[i] = string(row.Values[i])
			}
			listing.Rows = append(listing.Rows, Row{string(meters.Meter), row.From, values})
		}
	}
	return meters.Err
}
