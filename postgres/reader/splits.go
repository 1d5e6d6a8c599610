package reader

import (
	"fmt"
	"strings"

	"github.com/veltra-grid/wattshed/client"
)

// A splitCheck finds a meter's step that comes in parts, for a label that the query may not mean to select. Rows come in order of meter.
type splitCheck struct {
	meter string
	steps map[selectedStep]bool
}

type selectedStep struct {
	labels string
	start  int64
}

func (c *copier) checkSplits(run *client.Run) error {
	s := c.splits
	if s == nil {
		return nil
	}
	if s.steps == nil || s.meter != run.Meter {
		s.meter, s.steps = strings.Clone(run.Meter), map[selectedStep]bool{}
	}
	var selected string
	for i, output := range c.Outputs {
		if output.Holds == holdsLabel && !output.MustNotSplit {
			selected += run.Labels[c.places[i]] + "\n"
		}
	}
	for _, start := range run.Times {
		if s.steps[selectedStep{selected, start}] {
			return &failure{
				badQuestion, fmt.Sprintf("a label of the meter %q changes within a step, and it is not clear whether that should split the step", run.Meter),
				"For whole steps, name the columns in place of * or a whole row, and test labels only with =, IS NULL or a list, in the WHERE that reads energy. For the parts, select the label by name.",
			}
		}
		s.steps[selectedStep{selected, start}] = true
	}
	return nil
}
