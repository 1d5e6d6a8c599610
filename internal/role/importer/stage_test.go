package importer

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

func TestNoCallEndsWithinAMetersBucket(t *testing.T) {
	const bucket, points = int64(5 * time.Minute), 5 * callHotPoints
	rows := &block.Columns{Meter: []byte("a"), Points: column.Points{Fields: 1, Columns: []column.Scaled{{Integers: make([]int64, points)}}}}
	for i := range int64(points) {
		rows.Times = append(rows.Times, i*int64(time.Second))
	}
	d := &dealer{
		view: new(cluster.View), futureFrom: math.MaxInt64, bucket: bucket, open: map[timeline.GroupID]*call{},
		layout: &layout{all: []timeline.Span{{Group: 1, Until: points * int64(time.Second)}}},
	}
	if err := strip.Each(new(strip.Codec).Append(nil, rows, 0, points), d.deal); err != nil {
		t.Fatal(err)
	}
	dealt := 0
	for _, c := range d.calls {
		var first strip.Strip
		if _, err := first.Cut(c.strips); err != nil || first.First%bucket != 0 {
			t.Errorf("a call begins at %v: %v", time.Duration(first.First), err)
		}
		dealt += c.points
	}
	if dealt != points || len(d.calls) != 5 {
		t.Errorf("%d calls have %d points", len(d.calls), dealt)
	}
}

func TestAReplaceNeedsConsentOnlyIfItDidWhenItBegan(t *testing.T) {
	for _, guarded := range []bool{false, true} {
		view := cluster.EmptyView()
		view.Clock.Horizon = 9
		for _, req := range []cluster.EditRequest{
			{RequestID: "a", Kind: cluster.EditDelete, Meters: []string{"m"}, To: 9}, {RequestID: "b", Kind: cluster.EditReplace},
		} {
			_, changes, err := editlog.Begin(view, req, 0)
			if view.Edits = view.Edits.With(changes); err != nil {
				t.Fatal(err)
			}
		}
		view.Edits.Find(2).Guarded = guarded // One from before cluster format 4 is not.
		d := &dealer{view: view, edit: view.Edits.Find(2), sel: point.Selector{Keys: point.MeterRange("m")}}
		if err := d.findErased(nil, nil); err != nil || (len(d.erased) > 0) != guarded {
			t.Errorf("one that is guarded (%v) is refused in %v", guarded, d.erased)
		}
	}
}

func TestAcceptedRowsAreCountedInTheOrderOfTheRequest(t *testing.T) {
	rows := &block.Columns{Meter: []byte("a"), Points: column.Points{Fields: 1, Columns: []column.Scaled{{Integers: make([]int64, 3000)}}}}
	for i := range int64(3000) {
		rows.Times = append(rows.Times, i+1) // which is also its row
	}
	d := &dealer{
		view: new(cluster.View), futureFrom: math.MaxInt64, bucket: 100, open: map[timeline.GroupID]*call{},
		layout: &layout{all: []timeline.Span{{Group: 1, From: 10, Until: 500}, {Group: 2, From: 500, Until: 1500}, {Group: 1, From: 1500, Until: 4000}}},
	}
	if err := strip.Each(new(strip.Codec).Append(nil, rows, 0, 3000), d.deal); err != nil {
		t.Fatal(err)
	}
	outcomes := slices.Repeat([]byte{byte(point.Stored)}, 1000)
	outcomes[700] = byte(point.Conflict)
	d.calls[0].answer, d.calls[1].answer = StageAnswer{ColdBelow: 300, Staged: 290}, StageAnswer{ColdBelow: 600, Staged: 100, Outcomes: outcomes}
	runs, err := d.acceptedRuns()
	var got []Rows
	for _, run := range runs {
		got = appendRows(got, run.rows)
	}
	if err != nil || !slices.Equal(got, []Rows{{300, 499}, {600, 1199}, {1201, 3000}}) {
		t.Errorf("they are %v: %v", got, err)
	}
}
