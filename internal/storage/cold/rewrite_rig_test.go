package cold

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const second = int64(time.Second)

type stampOf struct {
	meter string
	time  int64
}

// readings are points of two fields.
type readings map[stampOf][2]point.Value

func number(n int) point.Value { return point.FromDecimal(int64(n), 0) }

// memoryFile is a strip.Storage.
type memoryFile struct{ data []byte }

func (f *memoryFile) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, at)
}

func (f *memoryFile) WriteAt(p []byte, at int64) (int, error) {
	f.data = append(f.data[:at], p...)
	return len(p), nil
}

func (all readings) parts() []strip.Part {
	var sorter strip.Sorter
	for at, values := range all {
		sorter.Add([]byte(at.meter), at.time, 3, values[:], 0)
	}
	codec, strips := new(strip.Codec), []byte(nil)
	sorter.Drain(func(p *block.Columns) {
		p.Partition = 7
		strips = codec.Append(strips, p, 0, len(p.Times))
	}, nil)
	part, _ := (&strip.File{Storage: new(memoryFile)}).Write(strips)
	return []strip.Part{part}
}

// figuresOf is a bucket's count, and each field's count, extremes and sum.
type figuresOf struct {
	points int64
	fields [2][4]any
}

func (all readings) buckets(width int64) map[stampOf]readings {
	buckets := map[stampOf]readings{}
	for at, values := range all {
		start := stampOf{at.meter, point.AlignDown(at.time, width)}
		if buckets[start] == nil {
			buckets[start] = readings{}
		}
		buckets[start][at] = values
	}
	return buckets
}

func (all readings) figures() figuresOf {
	f := figuresOf{points: int64(len(all))}
	for field := range f.fields {
		var total block.Total
		for _, values := range all {
			total.Add(values[field : field+1])
		}
		count, least, greatest, sum := total.Result()
		f.fields[field] = [4]any{count, least, greatest, sum}
	}
	return f
}

// editRig is a group whose cold time is edited, with what that should hold.
type editRig struct {
	assumeRepeats bool
	*coldtest.Rig
	leader *coldtest.Leader
	keeper *Keeper
	want   readings
	edits  uint64
	// uploaded counts the bytes of the segments that were ever put.
	uploaded int64
}

// newEditRig has 1 s buckets, 2 s handovers and 64 s merges. The ten minutes before coldtest.Origin are cold and empty.
func newEditRig(t *testing.T, raw bool) *editRig {
	r := &editRig{Rig: coldtest.NewMerging(t), want: readings{}}
	r.Config.KeepRaw, r.Config.ColdRetention, r.Config.Fields, r.QuietFrom = raw, 2000*time.Second, []string{"load", "voltage"}, coldtest.Origin
	r.lead()
	r.MustRun(r.keeper, 20*time.Second, time.Second)
	return r
}

type countingBucket struct {
	*coldtest.Leader
	bytes *int64
}

func (b countingBucket) PutNew(name string, data []byte) error {
	*b.bytes += int64(len(data))
	return b.Leader.PutNew(name, data)
}

func (r *editRig) lead() {
	r.leader, r.keeper = newLeader(r.Rig)
	r.keeper.tier.minBesideRows, r.keeper.tier.minMergeRows = 16, 64
	r.keeper.tier.Bucket.Bucket = countingBucket{r.leader, &r.uploaded}
}

func (r *editRig) nextEdit() uint64 {
	r.edits++
	return r.edits
}

// try gives a piece some steps, and reports whether it ended.
func (r *editRig) try(points readings, replace uint64, steps int) (tally strip.Tally, ended bool, failure error) {
	piece := &Piece{Parts: points.parts(), Replace: replace, AssumeRepeats: r.assumeRepeats, Ended: func(t strip.Tally, err error) { tally, ended, failure = t, true, err }}
	r.keeper.Importer().Import(piece)
	defer r.keeper.Importer().Withdraw(piece)
	for ; steps > 0 && !ended; steps-- {
		r.Seal()
		_, _ = r.keeper.Step()
	}
	return tally, ended, failure
}

// commit stores a piece, and takes into want the points that it did not refuse.
func (r *editRig) commit(points readings, replace uint64) strip.Tally {
	r.T.Helper()
	tally, ended, err := r.try(points, replace, 1000)
	if !ended || err != nil {
		r.T.Fatalf("the piece did not end: %v, %v", err, r.keeper.Health().Importing)
	}
	index, accepted := strip.IndexOf(tally.Refused), int64(0)
	for at, values := range points {
		if index.Find([]byte(at.meter), at.time) != nil {
			continue
		}
		for field, old := range r.want[at] {
			if _, had := r.want[at]; had && values[field] == point.Missing {
				values[field] = old
			}
		}
		r.want[at], accepted = values, accepted+1
	}
	if accepted != tally.Accepted {
		r.T.Fatalf("%d points were not refused, and the tally is %+v", accepted, tally)
	}
	return tally
}

func (r *editRig) erase(meter string, from, to int64) {
	n := r.nextEdit()
	edit := catalog.Edit{Kind: catalog.Erase, Number: n, Bucket: second, Deletions: []catalog.Deletion{{Edit: n, Meters: []string{meter}, From: from, To: to}}}
	if _, err := r.keeper.editor.Propose(edit); err != nil {
		r.T.Fatal(err)
	}
	maps.DeleteFunc(r.want, func(at stampOf, _ [2]point.Value) bool { return at.meter == meter && from <= at.time && at.time < to })
}

// check decodes every live file. Less the rows that the catalog hides, they must hold what is wanted.
func (r *editRig) check() {
	r.T.Helper()
	c, l := r.Applied, &objstore.Labour{Store: objstore.New(r, r.Objects)}
	summaries, points := map[stampOf]figuresOf{}, readings{}
	for _, s := range c.Segments {
		shown := func(meter []byte, time int64) bool { return !c.Erasures.Of(meter).Hide(time, s.Erased) }
		err := block.Each(block.WholeBuckets(r.keeper.scanAny(l, []segment{s}, selectorOf(s), l.ReadAhead(1<<20))), func(p *point.Summaries) error {
			for i, time := range p.Times {
				f := readings{}.figures()
				for field, of := range p.Fields {
					f.fields[field] = [4]any{of.Counts[i], of.Min[i], of.Max[i], of.Sum[i]}
				}
				if f.points = p.Counts[i]; shown(p.Meter, time) {
					summaries[stampOf{string(p.Meter), time}] = f
				}
			}
			return nil
		})
		if err == nil && r.Config.KeepRaw {
			err = block.Each(r.keeper.scanRaw(l, []segment{s}, selectorOf(s), l.ReadAhead(1<<20)), func(p *block.Columns) error {
				for i, time := range p.Times {
					if shown(p.Meter, time) {
						points[stampOf{string(p.Meter), time}] = [2]point.Value{valueOf(p, 0, i), valueOf(p, 1, i)}
					}
				}
				return nil
			})
		}
		if err = cmp.Or(err, l.Verify(s)); err != nil {
			r.T.Fatal(err)
		}
	}
	want := map[stampOf]figuresOf{}
	for start, bucket := range r.want.buckets(second) {
		if want[start] = bucket.figures(); summaries[start] != want[start] {
			r.T.Fatalf("the bucket %v has %v, and should have %v", start, summaries[start], want[start])
		}
	}
	if len(summaries) != len(want) || r.Config.KeepRaw && !maps.Equal(points, r.want) {
		r.T.Fatalf("there are %d buckets and %d raw points, and should be %d and %d", len(summaries), len(points), len(want), len(r.want))
	}
}

// grid returns two points a second for some meters, from so many seconds before coldtest.Origin up to so many.
func grid(rng *rand.Rand, firstMeter, meters int, from, to int64) readings {
	all := readings{}
	for m := range meters {
		for time := coldtest.Origin - from*second; time < coldtest.Origin-to*second; time += second / 2 {
			all[stampOf{fmt.Sprintf("m%04d", firstMeter+m), time}] = [2]point.Value{number(rng.IntN(1e9)), point.FromDecimal(rng.Int64N(1e9), 2)}
		}
	}
	return all
}

func eitherTier(t *testing.T, test func(*testing.T, *editRig)) {
	for name, raw := range map[string]bool{"summaries": false, "raw": true} {
		t.Run(name, func(t *testing.T) { test(t, newEditRig(t, raw)) })
	}
}
