package hot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// addLayer commits a row of sealed time as earlier releases' salvage did, by the catalog that it compared the row with.
func (g *trio) addLayer(r row, compared *catalog.Catalog) error {
	var body bytes.Buffer
	points := batchOf([]row{r})
	series := point.Series{Meter: points.Meter(0), Partition: points.Partitions[0], Times: points.Times}
	for _, value := range points.ValuesOf(0) {
		series.Values = append(series.Values, []point.Value{value})
	}
	w := block.NewWriter[point.Series](&body, points.Fields)
	check(w.Add(&series))
	info, err := w.Close()
	check(err)
	name := disk.NameOf(fmt.Sprintf("block-%d-%d%s", info.From, info.To, catalog.AddedSuffix), body.Bytes())
	_, err = g.leader.Editor().Propose(catalog.Edit{
		Kind: catalog.Add, From: info.From, To: info.To, Inputs: catalog.Names(compared.BlocksIn(info.From, info.To)),
		Blocks: []catalog.Block{{Name: name, From: info.From, To: info.To, Points: 1, Bytes: info.Size}}, Bodies: [][]byte{body.Bytes()},
	})
	return err
}

func TestLayersThatAnEarlierReleaseAddedAreReplayedOnceAndFolded(t *testing.T) {
	g := newTrio(t)
	g.write(12)
	g.requireAgreed()
	behind := g.members[2]
	behind.cutOff = true
	g.write(8)
	g.work()
	g.write(1)

	// The group has two meters. These rows are in a merged block, between two blocks, and in time that one replica has yet to seal.
	rows := slices.Concat(round(3, 3)[2:], round(10, 3)[2:], round(19, 3)[2:])
	rows[1].time += 5e8
	for _, r := range rows {
		compared := g.leader.Catalog()
		check(g.addLayer(r, compared))
		if err := g.addLayer(r, compared); !errors.Is(err, catalog.ErrOvertaken) {
			t.Fatalf("a second layer with the same point gave %v", err)
		}
		g.model.rows[r.pointKey] = r
		g.requireExact(everything)
	}
	g.each((*member).restart)
	g.requireExact(everything)
	g.each((*member).save)
	g.each((*member).restart)
	g.requireExact(everything)

	behind.cutOff = false
	g.requireAgreed()
	c := g.leader.Catalog()
	for _, b := range c.Blocks {
		if len(c.BlocksIn(catalog.StackOf(b, c.Blocks))) > 1 {
			t.Errorf("%s has not been merged with its layer", b.Name)
		}
	}
}
