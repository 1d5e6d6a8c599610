package sealed

import (
	"fmt"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// planReclaim returns the edit that takes back some blocks of a lost history, or nil. It draws them at random, so that
// one which cannot be had holds up no other.
func (s *Shelf) planReclaim(v *Version) *build {
	stacks := v.Catalog.Reclaimable()
	if len(stacks) == 0 {
		return nil
	}
	stack := stacks[s.cfg.Runtime.Rand()%uint64(len(stacks))]
	var bytes int64
	for _, b := range stack {
		bytes += b.Bytes
	}
	if !s.fits(bytes) {
		return nil
	}
	return &build{edit: catalog.Edit{Kind: catalog.Reclaim, Blocks: stack}}
}

// fetchAll gives the leader the blocks of an intent that it has not made itself.
func (l *lane) fetchAll(blocks []catalog.Block) error {
	for _, b := range blocks {
		if l.has(b.Name) {
			continue
		}
		fetched, err := l.fetch(b.Name)
		if err != nil {
			return err
		}
		if !fetched {
			return fmt.Errorf("the bucket does not give %s back", b.Name)
		}
	}
	return nil
}
