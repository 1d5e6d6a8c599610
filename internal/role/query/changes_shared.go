package query

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A move divides a meter's bucket between two groups, which make their parts cold each in its own time. Once one has, a read gives the
// whole bucket as one summary, and a consumer that has read it afresh after an edit holds it so. The other group still takes late
// readings and corrections as rows, and knows nothing of that summary. Stored beside it, such a row would count twice.
// Only the router sees both groups, so it has the consumer read that bucket afresh.

// withSharedBuckets returns a cursor that adds a notice for each late row of such a bucket.
func (a *Answer) withSharedBuckets(source cursor) cursor {
	grain := coldGrain(opReadings, &a.began.Settings)
	if grain == 1 || a.began.Edits.Last == 0 {
		return source
	}
	var added []catalog.Notice
	reserved, most := 0, a.reader.mostRereads()
	return func() (*Rows, error) {
		rows, err := source()
		if rows == nil {
			a.rereads.ofRows = added
			return nil, err
		}
		for i, time := range rows.Times {
			start := roundDown(time, grain)
			if start >= a.coldBelow {
				break
			}
			bucket := point.Span{From: start, To: start + grain}
			if rows.Posted[i] == time || !a.isShared(rows.Meter, bucket) {
				continue
			}
			keys := point.MeterRange(string(rows.Meter))
			notice := catalog.Notice{Start: keys.Start, End: keys.End, From: bucket.From, To: bucket.To}
			if len(added) > 0 && added[len(added)-1] == notice {
				continue
			}
			if len(added) == most {
				added = catalog.JoinNotices(added, (most+1)/2)
			} else if len(added) == reserved {
				reserved++
				if err := a.Reserve(bytesOf(notice)); err != nil {
					return nil, err
				}
			}
			added = append(added, notice)
		}
		return rows, err
	}
}

// isShared reports whether more than one group may hold a meter's points of a bucket.
func (a *Answer) isShared(meter []byte, bucket point.Span) bool {
	last := a.line.Place(meter, bucket.To-1)
	p := last
	for p != nil && p.Group == last.Group && p.From > bucket.From {
		p = a.line.Place(meter, p.From-1)
	}
	return p == nil || p.Group != last.Group
}
