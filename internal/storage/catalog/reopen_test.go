package catalog

import (
	"errors"
	"testing"
)

func TestAHandoverIsVoidIfItsTimeWasOpenMeanwhile(t *testing.T) {
	const floor = 100
	c := &Catalog{Sealed: floor, Shut: 50, Annexes: []Annex{{Block: Block{From: 10, To: 11, Points: 1}, PostedFrom: floor, PostedTo: floor + 1}}}
	for _, e := range []Edit{{Kind: Reopen}, {Kind: Shut, To: 50}} {
		var err error
		if c, err = c.after(&e, floor); err != nil || c.PostableFrom() != e.To {
			t.Fatalf("after %s the catalog is %+v: %v", e.Kind, c, err)
		}
	}
	handover := Edit{Kind: HandOver, To: 50, Shut: 50}
	if _, err := c.after(&handover, floor); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a handover from before gets %v", err)
	}
	handover.Reopened = c.Reopened
	if _, err := c.after(&handover, floor); err != nil {
		t.Errorf("a new handover gets %v", err)
	}
}
