package main

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/sim/plant"
)

func TestTheEditsOfTheFastRunStillApply(t *testing.T) {
	if _, err := plant.NewTree("../../internal", hoursAsMinutes); err != nil {
		t.Fatal(err)
	}
}
