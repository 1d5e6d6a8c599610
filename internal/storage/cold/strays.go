package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// evictor takes the rows of a catalog.Stray out of the segments, so that their owner can store them again. They may be the only copy,
// so it waits until an operator has given them up.
type evictor struct {
	keeper *Keeper
	// clean names the segments that have no row of stray.
	stray catalog.Stray
	clean []string
}

// evictSome deals with one segment, or ends a stray.
func (e *evictor) evictSome() (bool, error) {
	k := e.keeper
	c := k.catalog
	var sel point.Selector
	i := slices.IndexFunc(c.Strays, func(s catalog.Stray) (givenUp bool) {
		sel, givenUp = k.tier.GivenUp(s)
		return givenUp
	})
	if i < 0 {
		return false, nil
	}
	if c.Strays[i] != e.stray {
		e.stray, e.clean = c.Strays[i], nil
	}
	due := func(s segment) bool {
		return s.From < sel.To && sel.From < s.To && sel.Touches(s.Keys()) && !slices.Contains(e.clean, s.Name)
	}
	if i = slices.IndexFunc(c.Segments, due); i < 0 {
		return true, k.edit(catalog.Edit{Kind: catalog.Unstray, Strays: []catalog.Stray{e.stray}})
	}
	s := c.Segments[i]
	return k.withUploadTurn(func() (bool, error) {
		r := k.newRevision(s, new(Piece))
		r.evicted = sel
		found, err := r.compare(selectorOf(s))
		switch {
		case err != nil:
		case found.Changed:
			_, err = r.commit()
		default:
			e.clean = append(e.clean, s.Name)
		}
		return true, err
	})
}
