package glossary

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

// table numbers the ids that it has been given, from a first number on.
type table struct {
	identity uint64
	first    uint32
	numbers  map[string]uint32
	ids      []string
}

func newTable(random *rand.Rand, format string, meters int) *table {
	t := &table{identity: random.Uint64() | 1, numbers: map[string]uint32{}}
	for n := range meters {
		t.ids = append(t.ids, fmt.Sprintf(format, random.Uint64(), n))
		t.numbers[t.ids[n]] = uint32(n)
	}
	return t
}

func (t *table) Number(points *batch.Points, numbers []uint32) uint64 {
	for i := range numbers {
		number, known := t.numbers[string(points.Meter(i))]
		if numbers[i] = t.first + number; !known {
			numbers[i] = sheet.Unnumbered
		}
	}
	return t.identity
}

// entryOf returns the entry in which a leader logs a point of each of some meters.
func entryOf(t *table, ids []string) []byte {
	points := batch.Points{Fields: 1}
	for i, id := range ids {
		points.Add(1, []byte(id), int64(i)*1e6, []point.Value{point.FromDecimal(int64(i%250), 1)})
	}
	records := points.AppendRecords(nil)
	batch.Record(records).OpenParcel()
	var call sheet.Call
	if err := call.Read(sheet.AppendCall(nil, records)); err != nil {
		panic(err)
	}
	return call.AppendNumbered(entry.Points{}.Encode(), t, nil)
}

const serial = "%016[1]x"

// pass takes an entry from a leader to a follower, and returns how many bytes that sent.
func pass(t *testing.T, r *Record, g *Glossary, data []byte) int {
	t.Helper()
	abridged := r.Abridge(data)
	if abridged == nil {
		return len(data)
	}
	if restored, err := g.Restore(abridged); err != nil || !bytes.Equal(restored, data) {
		t.Fatalf("an entry of %d bytes came back as %d others: %v", len(data), len(restored), err)
	}
	return len(abridged)
}

func TestEveryEntryComesBackAsItWas(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		format := []string{serial, "%X-%d-a-shared-ending", "é%0100x%d", "r1/%[2]d", "%d/%d"}[seed%5]
		own, r, g := newTable(random, format, 700), new(Record), new(Glossary)
		for range 30 {
			switch random.IntN(15) {
			case 0: // The same numbers now stand for other meters.
				own = newTable(random, format, 700)
			case 1:
				own.identity, own.first = own.identity+2, maxNumber
			}
			data := entry.Points{}.Encode()
			for range 1 + random.IntN(3) {
				from := random.IntN(len(own.ids))
				ids, numbering := append([]string(nil), own.ids[from:from+1+random.IntN(len(own.ids)-from)]...), *own
				switch random.IntN(8) {
				case 0:
					random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
				case 1:
					ids[random.IntN(len(ids))] = "a-stranger"
				case 2:
					numbering.identity = 0
				case 3: // The table is replaced within an entry.
					numbering.identity, numbering.first = own.identity^1<<40, 1
				}
				data = append(data, entryOf(&numbering, ids)[entry.HeadBytes:]...)
			}
			pass(t, r, g, data)
		}
		g.Free()
	}
}

func TestOnlyDearIdsAreLeftOut(t *testing.T) {
	const meters = 200_000 // so the glossary leaves the heap
	for format, saved := range map[string]int{serial: 8, "r1/%06[2]d": 0} {
		own, r, g := newTable(rand.New(rand.NewPCG(1, 0)), format, meters), new(Record), new(Glossary)
		data := entryOf(own, own.ids)
		first, second := pass(t, r, g, data), pass(t, r, g, data)
		if (first-second)/meters != saved || saved == 0 && g.Bytes() > 0 {
			t.Errorf("%s: %d bytes went at first, then %d, and the glossary has %d", format, first, second, g.Bytes())
		}
		g.Free()
	}
}

func TestAGlossaryThatIsOutOfStepRestoresNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	own, other, r, g := newTable(random, serial, 600), newTable(random, serial, 600), new(Record), new(Glossary)
	defer g.Free()
	pass(t, r, g, entryOf(own, own.ids[:300]))
	r.Abridge(entryOf(own, own.ids[300:])) // is lost
	if _, err := g.Restore(r.Abridge(entryOf(own, own.ids))); !errors.Is(err, ErrUnknown) {
		t.Errorf("after a lost entry: %v", err)
	}
	other.identity = own.identity
	if _, err := g.Restore(r.Abridge(entryOf(other, other.ids[:300]))); !errors.Is(err, errGarbled) {
		t.Errorf("with other meters under the same numbers: %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	own := newTable(rand.New(rand.NewPCG(1, 0)), serial, 20)
	data, r := entryOf(own, own.ids), new(Record)
	first := r.Abridge(data)
	f.Add(first)
	f.Add(r.Abridge(data))
	f.Fuzz(func(t *testing.T, abridged []byte) {
		var g Glossary
		defer g.Free()
		_, _ = g.Restore(first)
		if restored, err := g.Restore(abridged); err == nil && len(restored) == len(data) && !bytes.Equal(restored, data) {
			t.Errorf("%x is restored as another entry", abridged)
		}
	})
}

func BenchmarkAnEntry(b *testing.B) {
	const meters, points = 2_000_000, 10_000
	random := rand.New(rand.NewPCG(1, 0))
	own := newTable(random, "%016[1]x000", meters)
	for _, order := range []string{"steady", "shuffled"} {
		var entries, abridged [][]byte
		r, g := new(Record), new(Glossary)
		for from := 0; from < meters; from += points {
			data := entryOf(own, own.ids[from:from+points])
			_, _ = g.Restore(r.Abridge(data))
			entries, abridged = append(entries, data), append(abridged, r.Abridge(data))
		}
		each := func(name string, work func(i int)) {
			b.Run(order+"/"+name, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					work(i % len(entries))
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
			})
		}
		each("abridge", func(i int) { r.Abridge(entries[i]) })
		each("restore", func(i int) { _, _ = g.Restore(abridged[i]) })
		g.Free()
		random.Shuffle(meters, func(i, j int) { own.ids[i], own.ids[j] = own.ids[j], own.ids[i] })
	}
}
