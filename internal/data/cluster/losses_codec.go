package cluster

import "encoding/json"

// Views and manifests have always stored a KnownLoss that is Strayed as one whose Needed is storedStrayed.
const storedStrayed = -1

// storedLoss is a KnownLoss without its methods.
type storedLoss KnownLoss

// MarshalJSON implements json.Marshaler.
func (g KnownLoss) MarshalJSON() ([]byte, error) {
	if g.Strayed {
		g.Needed = storedStrayed
	}
	return json.Marshal(storedLoss(g))
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *KnownLoss) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*storedLoss)(g))
	if g.Needed == storedStrayed {
		g.Needed, g.Strayed = 0, true
	}
	return err
}

// The methods below lay out the parts of a report that concern known losses.

func (g *KnownLoss) code(c *coder) {
	numbers(c, &g.ID)
	if g.ID != 0 {
		numbers(c, &g.From, &g.Until, &g.Needed)
		numbers(c, &g.Shown.Leadership, &g.Shown.Index)
		list(c, &g.GivenUp, func(id *uint64) { numbers(c, id) })
		list(c, &g.Awaits, func(id *uint64) { numbers(c, id) })
		c.flags(&g.Strayed, &g.Proven, &g.MayHoldRefused)
		c.flag(&g.CutOff)
	}
}

// flags has a bit for each value, from the lowest on.
func (c *coder) flags(values ...*bool) {
	var bits uint64
	for i, value := range values {
		if *value {
			bits |= 1 << i
		}
	}
	numbers(c, &bits)
	for i, value := range values {
		*value = bits>>i&1 != 0
	}
}

func (s *Settlement) code(c *coder) { numbers(c, &s.Leadership, &s.Index, &s.After) }

func (r *ReplicaReport) codeLosses(c *coder) {
	r.Lacks.code(c)
	list(c, &r.Reclaimed, func(notice *Reclaimed) {
		numbers(c, &notice.Loss)
		numbers(c, &notice.Below)
	})
}
