package objstore

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/sim"
)

func TestASlotIsFilledOnceAndDamageIsListed(t *testing.T) {
	err := sim.Run(1, func(w *sim.World) {
		b, req := membucket.New(), cluster.RecordRequest{Cluster: "c"}
		serve := func(after uint64, put *cluster.Order) cluster.RecordPage {
			req.After, req.Put = after, put
			page, err := ServeRecord(w, b, &req)
			if err != nil {
				w.Fail(err)
			}
			return page
		}
		if _, err := ServeRecord(w, b, &req); err == nil {
			t.Error("a bucket with no mark passes for an empty record")
		}
		_, _ = Mark(b, "c", 1)
		for slot := range uint64(pageOrders + 2) {
			serve(slot, &cluster.Order{ID: slot + 100, Slot: slot + 1})
		}
		if got := serve(0, &cluster.Order{ID: 7, Slot: 1}).Entries; len(got) != 1 || got[0].ID != 100 {
			t.Errorf("a second put finds %+v", got)
		}
		_ = b.Put(orderName(&req, 2), strings.NewReader("junk"), 4)
		if page := serve(1, nil); !page.Reached || !page.More || len(page.Entries) != pageOrders || !page.Entries[0].Unknown || page.Entries[1].ID != 102 {
			t.Errorf("the page is %+v", page)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func FuzzDecodeOrder(f *testing.F) {
	whole, _ := encodeOrder(&cluster.Order{ID: 9, Slot: 3, Edit: &cluster.Edit{Number: 1}})
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if o := decodeOrder(data, 3); o.Slot != 3 || o.Unknown && o.Describe() == "" {
			t.Errorf("the entry is %+v", o)
		}
	})
}
