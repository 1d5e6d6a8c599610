package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestTimeDoesNotGoColdWithoutItsStrandedBlocksUnlessTheyNeverCome(t *testing.T) {
	r := newRig(t, time.Second)
	_, k := r.newLeader()
	r.rebuiltAt, r.quietFrom = r.now, origin
	stranded := catalog.Copy{Block: catalog.Block{Name: "lost", From: origin, To: origin + 1, Points: 1}, Object: "copy"}
	r.catalog = &catalog.Catalog{RebuiltAt: r.rebuiltAt, Stranded: []catalog.Copy{stranded}}
	r.mustRun(k, 50*time.Minute, time.Minute)
	if r.catalog.Below > origin {
		t.Fatalf("the block's time went cold: %+v", r.catalog)
	}
	r.mustRun(k, 20*time.Minute, time.Minute)
	if r.catalog.Below <= origin || len(r.catalog.Stranded) > 0 {
		t.Fatalf("the block still holds the handover up: %+v", r.catalog)
	}
}
