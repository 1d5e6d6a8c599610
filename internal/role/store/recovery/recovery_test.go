package recovery

import (
	"bytes"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestWhichLossesColdHistoryShortens(t *testing.T) {
	ancestry := &cluster.Ancestry{Leaderships: []cluster.Ancestor{{ID: 7, Last: 10, Final: 20}, {ID: 8}}}
	rebuilding := cluster.KnownLoss{ID: 1, Until: 100, GivenUp: []uint64{3}}
	shown := func(index uint64) cluster.KnownLoss {
		return cluster.KnownLoss{ID: 2, Until: 100, Shown: cluster.Stamp{Leadership: 7, Index: index}}
	}
	first := cluster.Reclaimed{Loss: 1, Below: 50}
	for name, c := range map[string]struct {
		losses   []cluster.KnownLoss
		ancestry *cluster.Ancestry
		want     []cluster.Reclaimed
	}{
		"an entry that the history held":     {[]cluster.KnownLoss{rebuilding, shown(10)}, ancestry, []cluster.Reclaimed{first, {Loss: 2, Below: 50}}},
		"an entry that the history had lost": {[]cluster.KnownLoss{rebuilding, shown(11)}, ancestry, []cluster.Reclaimed{first, {Loss: 2, Below: 20}}},
		"a manifest of an earlier release":   {[]cluster.KnownLoss{rebuilding, shown(10)}, nil, []cluster.Reclaimed{first}},
		"a loss that no entry shows":         {[]cluster.KnownLoss{rebuilding, {ID: 2, Until: 100}}, ancestry, []cluster.Reclaimed{first}},
		"a loss from before the rebuilding":  {[]cluster.KnownLoss{shown(10), rebuilding}, ancestry, nil},
		"a loss that is short already":       {[]cluster.KnownLoss{{ID: 1, From: 50, Until: 100, GivenUp: []uint64{3}}}, ancestry, nil},
	} {
		if got := reclaimed(c.losses, &catalog.Catalog{Below: 50, LostAncestry: c.ancestry}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyTheRefusedPointsOfTheVeryEntryAreStruck(t *testing.T) {
	encode := func(times ...int64) []byte {
		points := batch.Points{Fields: 1}
		for _, at := range times {
			points.Add(1, []byte("m"), at, []point.Value{point.FromFloat(1)})
		}
		encoded, _ := entry.EncodePoints(&points)
		return encoded
	}
	offered, other := encode(1, 2, 3, 4), encode(5, 6, 7, 8)
	r := refusals{map[uint64]entry.Refusals{}}
	r.Note(offered)
	r.Note(refusalsOf(9, offered, []byte{byte(point.Conflict), byte(point.Stored), byte(point.TooOld), byte(point.Unavailable)}).Encode())
	r.Note(refusalsOf(10, other, bytes.Repeat([]byte{byte(point.Conflict)}, 4)).Encode())
	for name, c := range map[string]struct {
		index      uint64
		data, want []byte
	}{
		"the entry":               {9, offered, encode(2, 4)},
		"another history's entry": {9, other, other},
		"an entry with no list":   {8, offered, offered},
		"one that was all struck": {10, other, nil},
	} {
		if got := r.Strike(c.index, c.data); !bytes.Equal(got, c.want) {
			t.Errorf("%s: got %x, want %x", name, got, c.want)
		}
	}
}
