package audit

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

func TestTilingFindsGapsAndOverlaps(t *testing.T) {
	cut := time.Unix(100, 0)
	for name, c := range map[string]struct {
		upper  client.Partition
		faults int64
	}{
		"a split":        {client.Partition{Start: "m", From: cut}, 0},
		"a gap of ids":   {client.Partition{Start: "n", From: cut}, 1},
		"shared ids":     {client.Partition{Start: "l", From: cut}, 1},
		"no top":         {client.Partition{Start: "m", End: "z", From: cut}, 1},
		"a late start":   {client.Partition{Start: "m", From: cut.Add(1)}, 1},
		"an early start": {client.Partition{Start: "m", From: cut.Add(-1)}, 1},
	} {
		var findings Findings
		checkTiling([]client.Partition{c.upper, {Until: &cut}, {End: "m", From: cut}}, time.Unix(1, 0), &findings)
		if findings.Faults[Misplaced] != c.faults {
			t.Errorf("%s gave %+v", name, findings)
		}
	}
}
