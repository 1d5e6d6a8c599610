package cold

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// One read may be garbled, so a query that meets damage marks nothing. It leaves that to the Keeper, which reads the segment back.

// suspects are the segments in which reads have met damage, with how many have, until the Keeper has read them back.
type suspects struct {
	mu    sync.Mutex
	reads map[string]int
	// restUntil is when the Keeper may look again, after it has found one sound.
	restUntil time.Duration
}

// Suspect takes the outcome of a read. If that is damage, the Keeper checks the segments that it names. It checks a file of labels after
// any failure, since only the text of those comes through. It may be called from any task.
func (k *Keeper) Suspect(outcome error) {
	if outcome == nil {
		return
	}
	c := k.editor.Catalog()
	files, met := c.Labels, 0
	if errors.Is(outcome, objstore.ErrDamaged) {
		files, met = catalog.FilesOf(c), 1
	}
	text := outcome.Error()
	k.suspects.mu.Lock()
	defer k.suspects.mu.Unlock()
	for _, s := range files {
		if !s.Damaged && strings.Contains(text, s.Name) {
			k.suspects.reads[s.Name] += met
		}
	}
}

// failing reports whether reads have met damage in one segment again and again. The Keeper may be at a long merge, and not look for minutes.
func (s *suspects) failing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(s.reads)), func(reads int) bool { return reads > 2 })
}

// checkSuspect reads one of the suspects back.
func (k *Keeper) checkSuspect() (worked bool, err error) {
	k.suspects.mu.Lock()
	names := slices.Sorted(maps.Keys(k.suspects.reads))
	k.suspects.mu.Unlock()
	began := k.tier.Runtime.Elapsed()
	if len(names) == 0 || began < k.suspects.restUntil {
		return false, nil
	}
	for _, s := range catalog.FilesOf(k.catalog) {
		if s.Name != names[0] || s.Damaged {
			continue
		}
		outcome := k.verify(s)
		if errors.Is(outcome, objstore.ErrDamaged) {
			outcome = k.verify(s)
		}
		if end := k.tier.Runtime.Elapsed(); outcome == nil {
			k.suspects.restUntil = end + recheckRest*(end-began)
		} else if !errors.Is(outcome, objstore.ErrDamaged) {
			return false, outcome
		}
		if err := k.noteHealth(s, outcome); err != nil {
			return false, err
		}
	}
	k.suspects.mu.Lock()
	defer k.suspects.mu.Unlock()
	delete(k.suspects.reads, names[0])
	return true, nil
}
