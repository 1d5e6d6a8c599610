package timeline

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const ms = int64(time.Millisecond)

// meters holds every id that a cut can fall on, and ids just beside them, in order.
var meters = func() (ids []string) {
	for _, letter := range "abcdefghé" {
		ids = append(ids, string(letter), string(letter)+"\x00", string(letter)+"z")
	}
	return ids
}()

func tile(first PartitionID, keys point.KeyRange, cuts ...string) (parts []Partition) {
	bounds := slices.Concat([]string{keys.Start}, cuts, []string{keys.End})
	for i := range len(bounds) - 1 {
		parts = append(parts, Partition{ID: first + PartitionID(i), Keys: point.KeyRange{Start: bounds[i], End: bounds[i+1]}, Group: 1})
	}
	return parts
}

func someMeters(rng *rand.Rand, keys point.KeyRange, oneIn int) []string {
	return slices.DeleteFunc(slices.Clone(meters), func(m string) bool {
		return m == keys.Start || !keys.Contains([]byte(m)) || rng.IntN(oneIn) > 0
	})
}

// history returns a timeline after each of some random schemes. Each recuts a few runs of neighbours.
func history(t *testing.T, rng *rand.Rand) []*Timeline {
	s := Scheme{Version: 1, Begins: tile(1, point.KeyRange{}, someMeters(rng, point.KeyRange{}, 5)...)}
	lines := []*Timeline{{}}
	for len(lines) <= 12 {
		line, err := lines[len(lines)-1].Append(s)
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, line)
		s = Scheme{Version: s.Version + 1, Effective: s.Effective + (1+rng.Int64N(3))*ms}
		for rest := line.Current()[rng.IntN(len(line.Current())):]; len(rest) > 0; rest = rest[rng.IntN(len(rest)+1):] {
			run := rest[:1+rng.IntN(min(3, len(rest)))]
			for _, p := range run {
				s.Ends = append(s.Ends, p.ID)
			}
			keys := point.KeyRange{Start: run[0].Keys.Start, End: run[len(run)-1].Keys.End}
			s.Begins = append(s.Begins, tile(PartitionID(len(line.Partitions())+len(s.Begins)+1), keys, someMeters(rng, keys, 4)...)...)
			rest = rest[len(run):]
		}
	}
	return lines[1:]
}

// instants returns each threshold, and the nanosecond on either side of it.
func instants(line *Timeline) (times []int64) {
	for _, s := range line.Schemes() {
		times = append(times, s.Effective-1, s.Effective, s.Effective+1)
	}
	return times
}

func owners(line *Timeline, meter string, at int64) []*Partition {
	return slices.DeleteFunc(slices.Clone(line.Partitions()), func(p *Partition) bool {
		return !p.Keys.Contains([]byte(meter)) || at < p.From || at >= p.Until
	})
}

func TestEveryPointHasOneOwnerForGood(t *testing.T) {
	for seed := range uint64(100) {
		lines := history(t, rand.New(rand.NewPCG(seed, 0)))
		last := lines[len(lines)-1]
		for _, meter := range meters {
			if p := last.Place([]byte(meter), -1); p != nil {
				t.Fatalf("seed %d: partition %d holds a time before the epoch", seed, p.ID)
			}
			for _, at := range instants(last)[1:] {
				want := owners(last, meter, at)
				if len(want) != 1 {
					t.Fatalf("seed %d: %q at %d has %d owners", seed, meter, at, len(want))
				}
				for i, line := range lines {
					knowsEnough := line == last || at < last.Schemes()[i+1].Effective
					if got := line.Place([]byte(meter), at); knowsEnough && got.ID != want[0].ID {
						t.Fatalf("seed %d: version %d puts %q at %d in %d, not %d", seed, i+1, meter, at, got.ID, want[0].ID)
					}
				}
			}
		}
	}
}

func TestTouchingFindsExactlyThePartitionsInRange(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		for _, line := range history(t, rng) {
			times := instants(line)
			for range 40 {
				sel := point.Selector{From: times[rng.IntN(len(times))], To: times[rng.IntN(len(times))]}
				if bounds := slices.Concat([]string{""}, someMeters(rng, point.KeyRange{}, 6), []string{""}); rng.IntN(2) == 0 {
					i := rng.IntN(len(bounds) - 1)
					sel.Keys = point.KeyRange{Start: bounds[i], End: bounds[i+1]}
				} else {
					sel.Meters = bounds[1 : len(bounds)-1]
				}
				want := slices.DeleteFunc(slices.Clone(line.Partitions()), func(p *Partition) bool {
					listed := slices.ContainsFunc(sel.Meters, func(m string) bool { return p.Keys.Contains([]byte(m)) })
					return max(sel.From, p.From) >= min(sel.To, p.Until) || !p.Keys.Overlaps(sel.Keys) || len(sel.Meters) > 0 && !listed
				})
				if got := line.Touching(sel); !slices.Equal(got, want) {
					t.Fatalf("seed %d, version %d: %+v touches %d partitions, want %d", seed, line.Version(), sel, len(got), len(want))
				}
			}
		}
	}
}

func TestAppendLeavesItsReceiverAlone(t *testing.T) {
	lines := history(t, rand.New(rand.NewPCG(1, 0)))
	last := lines[len(lines)-1]
	for i, line := range lines {
		for _, p := range line.Current() {
			if line.Partition(p.ID).Until != Open {
				t.Fatalf("a later scheme ended partition %d in version %d", p.ID, i+1)
			}
		}
		again, err := line.Append(last.Schemes()[i+1:]...)
		if err != nil || again.Hash() != last.Hash() || line != last && line.Hash() == last.Hash() {
			t.Fatalf("continuing version %d gives another timeline: %v", i+1, err)
		}
	}
}

func TestAppendRefusesWhatWouldBreakTheTiling(t *testing.T) {
	lower, upper := point.KeyRange{End: "m"}, point.KeyRange{Start: "m"}
	line, err := new(Timeline).Append(
		Scheme{Version: 1, Begins: tile(1, point.KeyRange{}, "m")},
		Scheme{Version: 2, Effective: ms, Ends: []PartitionID{2}, Begins: tile(3, upper)},
	)
	if err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*Scheme){
		"":                         func(*Scheme) {},
		"a version is skipped":     func(s *Scheme) { s.Version++ },
		"the threshold stays":      func(s *Scheme) { s.Effective = ms },
		"a part of a millisecond":  func(s *Scheme) { s.Effective++ },
		"nothing begins":           func(s *Scheme) { s.Begins = nil },
		"nothing ends":             func(s *Scheme) { s.Ends = nil },
		"a partition ends twice":   func(s *Scheme) { s.Ends = []PartitionID{1, 1} },
		"an unknown partition":     func(s *Scheme) { s.Ends = []PartitionID{1, 9} },
		"too much ends":            func(s *Scheme) { s.Ends = []PartitionID{1, 3} },
		"an id is used again":      func(s *Scheme) { s.Begins[0].ID = 3 },
		"a gap":                    func(s *Scheme) { s.Begins[1].Keys.Start = "h" },
		"an overlap":               func(s *Scheme) { s.Begins[1].Keys.End = "n" },
		"an empty range":           func(s *Scheme) { s.Begins = tile(4, lower, "g", "g") },
		"a cut that is not UTF-8":  func(s *Scheme) { s.Begins = tile(4, lower, "g\xff") },
		"a cut longer than any id": func(s *Scheme) { s.Begins = tile(4, lower, strings.Repeat("g", point.MaxMeterLen+1)) },
	} {
		s := Scheme{Version: 3, Effective: 2 * ms, Ends: []PartitionID{1}, Begins: tile(4, lower, "g")}
		spoil(&s)
		if _, err := line.Append(s); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
	if _, err := line.Append(Scheme{Version: 3, Effective: 2 * ms, Ends: []PartitionID{2}, Begins: tile(4, upper)}); !errors.Is(err, ErrEnded) {
		t.Errorf("ending an ended partition: %v", err)
	}
}
