package labelling

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A reader that is limited by labels sees a meter's labels and exchanges only for the time in which the meter is its own.

// ErrNoLabel refuses a reader that is limited by a label which the cluster lacks.
func ErrNoLabel(name string) error {
	return rpc.Errorf(rpc.Denied, "the token is limited by the label %q, which no import of labels has added", name)
}

var errImported = rpc.Errorf(rpc.Unavailable, "labels or exchanges were imported during the listing; ask again")

// ListOwn is List for a reader with some Access, whose prefix the selector must be within. Where a meter's own time ends, it has a
// row with no values. It leaves out the meters that never have the chosen labels during their own time.
func ListOwn(caller Caller, access plan.Access, sel point.Selector, limit int, chosen ...plan.Test) (Listing, error) {
	listing, err := ask(caller, question{Keys: keysOf(sel), Limit: limit, Own: slices.Concat(access.Labels, chosen)}, listTimeout)
	if err != nil {
		return listing, err
	}
	for _, test := range chosen {
		if labels.Index(listing.Names, test.Label) < 0 {
			return Listing{}, rpc.Errorf(rpc.Invalid, "there is no label %.70q; the labels are %q", test.Label, listing.Names)
		}
	}
	if !access.ByLabels() {
		return listing, nil
	}
	for _, test := range access.Labels {
		if labels.Index(listing.Names, test.Label) < 0 {
			return Listing{}, ErrNoLabel(test.Label)
		}
	}
	all, owned := listing.Rows, "" // The last row was this meter's, and was own.
	listing.Rows = nil
	for _, row := range all {
		if access.Owns(listing.Names, row.Values) {
			listing.Rows, owned = append(listing.Rows, row), row.Meter
		} else if row.Meter == owned {
			listing.Rows, owned = append(listing.Rows, Row{row.Meter, row.From, make([]string, len(row.Values))}), ""
		}
	}
	return listing, nil
}

// matchOf returns what a file's meters must match at some time to be a reader's own, and false if none can.
func matchOf(own []plan.Test, names []string) (match labels.Match, possible bool) {
	for _, test := range own {
		place := labels.Index(names, test.Label)
		if place < 0 {
			return match, false
		}
		values := slices.Sorted(slices.Values(test.Texts))
		if earlier := match[place]; earlier != nil {
			if values = slices.DeleteFunc(values, func(v string) bool { return !slices.Contains(earlier, v) }); len(values) == 0 {
				return match, false
			}
		}
		match[place] = values
	}
	return match, true
}

// Times has the own time of some meters.
type Times map[string][]point.Span

// Has reports whether a meter is the reader's own at a time.
func (t Times) Has(meter string, at int64) bool {
	return slices.ContainsFunc(t[meter], func(s point.Span) bool { return s.Contains(at) })
}

// OwnTime returns that of some meters, which must be in order. It fails unless all is by one version of the labels, which is the given
// one unless that is 0.
func OwnTime(caller Caller, access plan.Access, meters []string, version uint64) (Times, error) {
	own := Times{}
	for len(meters) > 0 {
		listing, err := ListOwn(caller, access, point.Selector{Meters: meters}, len(meters))
		if err != nil {
			return nil, err
		} else if version = cmp.Or(version, listing.Number); listing.Number != version {
			return nil, errImported
		}
		for i, row := range listing.Rows {
			span := point.Span{From: row.From, To: math.MaxInt64}
			if i+1 < len(listing.Rows) && listing.Rows[i+1].Meter == row.Meter {
				span.To = listing.Rows[i+1].From
			}
			if access.Owns(listing.Names, row.Values) {
				own[row.Meter] = append(own[row.Meter], span)
			}
		}
		if !listing.More || len(listing.Rows) == 0 {
			break
		}
		next, _ := slices.BinarySearch(meters, listing.Rows[len(listing.Rows)-1].Meter+"\x00")
		meters = meters[next:]
	}
	return own, nil
}

// ListOwnExchanges is ListOwn for the exchanges. It goes on until it has a row or has seen them all, so that no other's id need say
// where the next page begins.
func ListOwnExchanges(caller Caller, access plan.Access, sel point.Selector, limit int) (Listing, error) {
	if !access.ByLabels() {
		return ListExchanges(caller, sel, limit)
	}
	for rest, version := (plan.Plan{Scan: sel}), uint64(0); ; {
		listing, err := ListExchanges(caller, rest.Scan, listedRows)
		if err != nil || len(listing.Rows) == 0 {
			return listing, err
		} else if version != 0 && listing.Current.Last != version {
			return Listing{}, errImported
		}
		meters := metersOf(listing.Rows)
		own, err := OwnTime(caller, access, meters, 0)
		if err != nil {
			return Listing{}, err
		}
		listing.Rows = slices.DeleteFunc(listing.Rows, func(row Row) bool { return !own.Has(row.Meter, row.From) })
		if shown := metersOf(listing.Rows); len(shown) > limit {
			listing.Rows = listing.Rows[:slices.IndexFunc(listing.Rows, func(row Row) bool { return row.Meter == shown[limit] })]
			listing.More = true
		}
		if len(listing.Rows) > 0 || !listing.More {
			return listing, nil
		}
		rest, version = rest.Within(point.KeyRange{Start: meters[len(meters)-1] + "\x00"}), listing.Current.Last
	}
}

func metersOf(rows []Row) (meters []string) {
	for _, row := range rows {
		meters = append(meters, row.Meter)
	}
	return slices.Compact(meters)
}
