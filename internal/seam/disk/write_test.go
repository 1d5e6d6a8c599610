package disk_test

import (
	"io"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestAPowerCutLeavesAWrittenFileWhole(t *testing.T) {
	const old, newer = "the first text", "a second and longer text"
	for seed := range uint64(200) {
		err := sim.Run(seed, func(w *sim.World) {
			m := w.NewMachine("m")
			p, written := m.Boot(), ""
			p.Go(func() {
				for _, text := range []string{old, newer} {
					if disk.WriteFile(p.FS(), "plan", []byte(text)) == nil {
						written = text
					}
				}
			})
			w.Sleep(w.Between(0, 5*time.Millisecond))
			promised := written
			m.CutPower()
			file, err := m.Boot().FS().Open("plan")
			if err != nil && promised == "" {
				return
			} else if err != nil {
				w.Fail(err)
			}
			text, _ := io.ReadAll(io.NewSectionReader(file, 0, 100))
			if string(text) != newer && (string(text) != old || promised == newer) {
				t.Errorf("seed %d: after %q was written, the file holds %q", seed, promised, text)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
