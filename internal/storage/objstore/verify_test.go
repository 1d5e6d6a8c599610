package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// blockOf returns a block in which each meter has so many readings of three fields, and the entry for its copy.
func blockOf(t testing.TB, meters, readings int) ([]byte, catalog.Copy) {
	var file bytes.Buffer
	w, random := block.NewWriter[point.Series](&file, 3), rand.New(rand.NewPCG(1, 2))
	for meter := range meters {
		s := point.Series{Meter: fmt.Appendf(nil, "m%08d", meter), Values: make([][]point.Value, 3)}
		for i := range readings {
			s.Times = append(s.Times, int64(i)*15e9)
			for field := range s.Values {
				s.Values[field] = append(s.Values[field], point.FromDecimal(2300+random.Int64N(16), 1))
			}
		}
		_ = w.Add(&s) // Close repeats any error.
	}
	info, err := w.Close()
	if err != nil {
		t.Fatal(err)
	}
	entry := catalog.Block{Name: disk.NameOf("block", file.Bytes()), Bytes: info.Size, Points: info.Rows}
	return file.Bytes(), catalog.Copy{Block: entry, Object: "copy"}
}

// labourOn returns a Labour on a new bucket, whose copy has the given bytes.
func labourOn(t testing.TB, copied catalog.Copy, data []byte) *Labour {
	l := &Labour{Store: New(sched.Real{}, membucket.New())}
	err := l.PutFile(FileOfCopy(copied), func() error { return nil }, func(w io.Writer) error { _, err := w.Write(data); return err })
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestTheHashAloneShowsEveryKindOfDamageToACopy(t *testing.T) {
	data, copied := blockOf(t, 50, 20)
	if err := labourOn(t, copied, data).VerifyHash(copied); err != nil {
		t.Fatal(err)
	}
	flipped := bytes.Clone(data)
	flipped[len(data)/2] ^= 1
	another, _ := blockOf(t, 60, 20)
	for name, stored := range map[string][]byte{"flipped": flipped, "short": data[:len(data)-1], "missing": nil, "another": another} {
		if err := labourOn(t, copied, stored).VerifyHash(copied); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	data, copied := blockOf(b, 2000, 1920)
	l := labourOn(b, copied, data)
	for name, verify := range map[string]func(catalog.Copy) error{"points": l.VerifyCopy, "hash": l.VerifyHash} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := verify(copied); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(int64(b.N)*copied.Points), "ns/point")
		})
	}
}
