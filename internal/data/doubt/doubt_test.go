package doubt

import (
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func disputeAt(time int64, values ...point.Value) Dispute {
	return Dispute{Meter: "a", Time: time, Other: values}
}

func TestADisputeIsKeptOnceWhateverFieldsAreAdded(t *testing.T) {
	one, two := point.FromFloat(1), point.FromFloat(2)
	first, widened, other := disputeAt(1, one), disputeAt(1, one, point.Missing), disputeAt(1, two)
	record, _ := new(Record).With(Change{Add: []Dispute{first, other, widened}})
	if len(record.Disputes) != 2 || !record.Has(widened) {
		t.Fatalf("it has %v", record.Disputes)
	}
	if settled, _ := record.With(Change{Settle: []string{widened.ID()}}); settled.Has(first) || !settled.Has(other) || !record.Has(first) {
		t.Errorf("settling one leaves %v of %v", settled.Disputes, record.Disputes)
	}
}

func TestAChangeThatDoesNotFitChangesNothing(t *testing.T) {
	var many Change
	for time := range int64(MaxDisputes) {
		many.Add = append(many.Add, disputeAt(time, point.Zero))
	}
	full, fits := new(Record).With(many)
	if next, more := full.With(Change{Add: []Dispute{disputeAt(-1, point.Zero)}}); !fits || more || next != full {
		t.Errorf("the limit fits: %v, and one more: %v", fits, more)
	}
}

func FuzzDecodeChange(f *testing.F) {
	f.Add(Change{Check: &Check{8, point.Span{From: 1, To: 2}, 3}, Add: []Dispute{disputeAt(1, point.Zero)}, Settle: []string{"a"}}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		change, err := DecodeChange(encoded)
		if err != nil {
			return
		}
		again, err := DecodeChange(change.Encode())
		want, _ := new(Record).With(change)
		if got, _ := new(Record).With(again); err != nil || got.Check != want.Check || !reflect.DeepEqual(got.Doubts(point.Selector{To: 9}), want.Doubts(point.Selector{To: 9})) {
			t.Errorf("%+v comes back as %+v: %v", change, again, err)
		}
	})
}
