package cold

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

func TestADeleteThatComesBackAfterAMergeSparesALaterReplace(t *testing.T) {
	t.Parallel()
	r, rng := newEditRig(t, false), rand.New(rand.NewPCG(1, 1))
	r.commit(grid(rng, 0, 2, 300, 296), 0)
	r.commit(grid(rng, 0, 2, 290, 286), 0)
	survived := r.Applied
	r.erase("m0000", 0, coldtest.Origin)
	r.commit(grid(rng, 0, 1, 300, 296), r.nextEdit())
	r.MustRun(r.keeper, 2*time.Second, time.Second)

	r.Applied, r.Rebuilt = survived, r.Clock
	r.lead()
	r.MustRun(r.keeper, 5*time.Minute, time.Second)
	again := catalog.Edit{Kind: catalog.Erase, Number: 1, Bucket: second, Deletions: []catalog.Deletion{{Edit: 1, Meters: []string{"m0000"}, To: coldtest.Origin}}}
	if _, err := r.keeper.editor.Propose(again); err != nil {
		t.Fatal(err)
	}
	r.check()
}
