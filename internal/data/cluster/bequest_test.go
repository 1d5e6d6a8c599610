package cluster

import "testing"

func TestNoNumberOfALostEditIsGivenOutAgain(t *testing.T) {
	v := EmptyView()
	v.Edits.Last, v.Incarnation = 3, Incarnation(0).Next(0)
	if last := v.Portrait().Edits.Last; last != 1003 {
		t.Errorf("a cluster that is restored after a recovery goes on from edit %d", last)
	}
	lost := v.SpentEdits() + 1
	if v.Incarnation = v.Incarnation.Next(0); v.SpentEdits() < lost {
		t.Errorf("a second recovery gives out %d again", lost)
	}
}
