package block

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// pageLog keeps each write apart, and a Writer writes a page at a time.
type pageLog [][]byte

func (l *pageLog) Write(p []byte) (int, error) {
	*l = append(*l, bytes.Clone(p))
	return len(p), nil
}

// twinPages returns a linked file with guides and totals. Twins differ in their values, but their pages lie alike.
func twinPages(t *testing.T, twin int) (pages pageLog, rows []row) {
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range 300 * 200 {
		value := point.FromFloat(float64(5<<22 + twin + rng.IntN(1<<16)))
		rows = append(rows, row{fmt.Sprintf("m%04d", i/200), int64(1+i%200) * 1e9, 1, [2]point.Value{value, value}})
	}
	w := NewWriter[point.Series](&pages, 2)
	w.Link()
	err := w.AddAll(&pieces{rows, rng})
	if _, closing := w.Close(); err != nil || closing != nil {
		t.Fatal(err, closing)
	}
	return pages, rows
}

func TestEveryPageOfALinkedFileIsTiedToItsName(t *testing.T) {
	own, rows := twinPages(t, 0)
	other, _ := twinPages(t, 1)
	dir, name := t.TempDir(), disk.NameOf("block", slices.Concat(own...))
	read := func(pages pageLog) ([]row, error) {
		if err := os.WriteFile(filepath.Join(dir, name), slices.Concat(pages...), 0o600); err != nil {
			t.Fatal(err)
		}
		source, err := disk.OpenSealed(disk.OS(dir), name)
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		size, _ := source.Size()
		r, err := Open[point.Series](source, size, name, NewCache(1<<20))
		if err != nil {
			return nil, err
		}
		if !r.hasTotals() || r.roster.size == 0 || r.lasts.size == 0 {
			t.Fatal("the file lacks a kind of page")
		}
		got, err := collect(r.Scan(everything))
		return got, errors.Join(err, r.CheckTotals())
	}
	if got, err := read(own); err != nil || !slices.Equal(got, rows) || !slices.Equal(remainsOf(t, slices.Concat(own...)), rows) {
		t.Fatalf("the sound file gives other rows: %v", err)
	}
	for i := range len(own) - 1 { // The trailers are the same.
		if len(own[i]) != len(other[i]) {
			t.Fatalf("page %d differs in size", i)
		}
		for _, end := range []int{i + 1, len(own)} {
			if _, err := read(slices.Concat(own[:i], other[i:end], own[end:])); !errors.As(err, new(*disk.CorruptError)) && !bytes.Equal(own[i], other[i]) {
				t.Errorf("with pages %d to %d of another file, a read gives %v", i, end, err)
			}
		}
	}
}
