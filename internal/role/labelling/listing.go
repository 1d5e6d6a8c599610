package labelling

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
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
	// Current describes both files, whichever is listed.
	Current Current `json:"current,omitzero"`
	Rows    []Row   `json:"rows,omitempty"`
	// More is set if meters may follow the last.
	More bool `json:"more,omitempty"`
}

// Current is what the group has at one moment.
type Current struct {
	// Last is the later version of the labels' and the exchanges'.
	Last uint64 `json:"last"`
	// Facts is the file of labels if that has any facts, and Exchanges the file of those. Neither has its Layout.
	Facts     labels.Version `json:"facts,omitzero"`
	Exchanges labels.Version `json:"exchanges,omitzero"`
}

// Row is a meter's labels from a time on, or one of its exchanges, in the order of the version's Columns.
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
	// Exchanges asks for those in the place of the labels.
	Exchanges bool `json:",omitempty"`
	// Own leaves out the meters that never pass all of these lists of values.
	Own []plan.Test `json:",omitempty"`
	// At, if set, asks for the labels as they were while that was the Last version. A leader that cannot tell gives the current ones.
	At uint64 `json:",omitempty"`
}

// NextVersion returns the number of the version that the next import will make.
func NextVersion(caller Caller) (uint64, error) {
	listing, err := ask(caller, question{NumberOnly: true}, listTimeout)
	return max(listing.Number, listing.Current.Last) + 1, err // A leader from before cluster format 5 gives only the first.
}

// Describe returns a Listing with no rows. The labels' file is opened only for their names, which it lacks otherwise. It is
// of the moment at which a version was the Last, if that is not 0 and the leader still has it.
func Describe(caller Caller, at uint64, names bool, timeout time.Duration) (Listing, error) {
	return ask(caller, question{NumberOnly: !names, At: at}, timeout)
}

// List returns the rows of the first of the selected meters, and of at most limit.
func List(caller Caller, sel point.Selector, limit int) (Listing, error) {
	return ListAt(caller, 0, sel, limit)
}

// ListAt is List for a version, as Describe takes it.
func ListAt(caller Caller, at uint64, sel point.Selector, limit int) (Listing, error) {
	return ask(caller, question{Keys: keysOf(sel), Limit: limit, At: at}, listTimeout)
}

// ListExchanges is List for the exchanges.
func ListExchanges(caller Caller, sel point.Selector, limit int) (Listing, error) {
	listing, err := ask(caller, question{Keys: keysOf(sel), Limit: limit, Exchanges: true}, listTimeout)
	if !listing.Exchanges { // There are none. A leader from before cluster format 5 lists the labels.
		return Listing{}, err
	}
	return listing, err
}

func keysOf(sel point.Selector) (keys []keyRange) {
	for _, meter := range sel.Meters {
		keys = append(keys, keyRange{[]byte(meter), []byte(meter + "\x00")})
	}
	if len(keys) == 0 {
		keys = []keyRange{{[]byte(sel.Keys.Start), []byte(sel.Keys.End)}}
	}
	return keys
}

func ask(caller Caller, asked question, timeout time.Duration) (listing Listing, _ error) {
	body, _ := json.Marshal(asked) // It cannot fail on bytes.
	reply, err := caller.CallGroup(labels.Group, rpc.KindLabels, timeout, body)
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
	c, err := leader.Catalog()
	if err != nil {
		return nil, err
	}
	listing := Listing{Version: versionOf(catalog.TableOf(c, asked.Exchanges))}
	listing.Current = Current{Last: catalog.LastLabelled(c).LabelVersion, Exchanges: versionOf(catalog.TableOf(c, true))}
	if file := catalog.LabelsOf(c); file.Facts {
		listing.Current.Facts = versionOf(file)
	}
	if !asked.Exchanges {
		listing = s.recent.choose(s.rt, listing, asked.At)
	}
	if listing.Number > 0 && !asked.NumberOnly {
		if err := s.fill(&listing, asked); err != nil {
			return nil, rpc.Errorf(rpc.Failed, "the %s cannot be read from the cold store: %.300v", tableName(asked.Exchanges), err)
		}
	}
	return json.Marshal(listing)
}

func versionOf(file catalog.Segment) labels.Version {
	return labels.Version{
		Number: file.LabelVersion, Object: file.Name, Bytes: file.SummaryBytes, Salt: file.Salt, Source: file.Source,
		Exchanges: file.Exchanges, LongestInterval: time.Duration(file.LongestInterval),
	}
}

func (s *Service) fill(listing *Listing, asked question) error {
	file, err := s.open(listing.Version)
	if err != nil {
		return err
	}
	own, possible := matchOf(asked.Own, file.Names)
	if listing.Layout = file.Layout; !possible {
		return nil
	}
	scan := labels.Scan{Labels: file.Places(), Hint: own}
	for _, k := range asked.Keys {
		scan.Keys = append(scan.Keys, point.KeyRange{Start: string(k.Start), End: string(k.End)})
	}
	// Scattered meters cost a read each.
	meters, due := file.Scan(scan), sched.After(s.rt, commitWait)
	for meters.Next() {
		if !slices.ContainsFunc(meters.Rows, func(row labels.Row) bool { return own.Has(&row) }) {
			continue
		}
		if listing.More = asked.Limit <= 0 || len(listing.Rows) >= listedRows || len(listing.Rows) > 0 && due.Left() <= 0; listing.More {
			break
		}
		asked.Limit--
		for _, row := range meters.Rows {
			values := make([]string, len(scan.Labels))
			for i, place := range scan.Labels {
				values[i] = string(row.Values[place])
			}
			listing.Rows = append(listing.Rows, Row{string(meters.Meter), row.From, values})
		}
	}
	return meters.Err
}
