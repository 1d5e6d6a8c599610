package hot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

func TestAPointFarAheadKeepsNoSealedPointInItsRun(t *testing.T) {
	const ahead = 1e15
	g, random := newLateTrio(t), rand.New(rand.NewPCG(1, 52))
	load := &traffic{Rand: random, window: time.Second, fleet: 300, grain: 1}
	for g.now = 100e9; g.now < 300e9; g.now += 5e9 {
		var rows []row
		for i := 0; i < 2000 && g.now < 120e9; i++ {
			if r := load.row(g.now + ahead*int64(i%2)); r.values != [...]point.Value{point.Missing, point.Missing, point.Missing} {
				rows = append(rows, r)
			}
		}
		g.send(rows)
		g.raiseFloor(g.now - 3e9)
		g.each((*member).save)
		g.work()
	}
	g.each(func(m *member) {
		g.requireRight(m, everything)
		m.crash()
		g.requireRight(m, everything)
		saved, err := decodeManifest(m.state, m.dir)
		check(err)
		for _, pair := range saved.Runs {
			rows, runErr := os.ReadFile(filepath.Join(m.dir, pair[0]))
			ids, rosterErr := os.ReadFile(filepath.Join(m.dir, pair[1]))
			roster, err := run.OpenRoster(bytes.NewReader(ids), int64(len(ids)), pair[1])
			check(errors.Join(runErr, rosterErr, err))
			if r, err := run.Open(bytes.NewReader(rows), int64(len(rows)), pair[0], roster); err != nil || r.First < ahead/2 {
				t.Errorf("%s has a point at %d: %v", pair[0], r.First, err)
			}
		}
	})
}
