package cold

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestAnUploadThatALeaderLeftIsExpectedForAGracePeriod(t *testing.T) {
	r := newEditRig(t, false)
	if err := r.keeper.edit(catalog.Edit{Kind: catalog.Intend, Task: catalog.Uploading}); err != nil {
		t.Fatal(err)
	}
	before := r.Applied
	r.lead()
	r.MustRun(r.keeper, time.Second, time.Second)
	k, fell := r.keeper, r.Elapsed()
	k.tier.NoteEdit(k.folder, before, r.Applied)
	expected := func(before time.Duration) bool { return k.tier.Expected(k.folder, before, &r.Config) != "" }
	if r.Clock += int64(k.ages.grace) - 1; !expected(fell) || expected(fell-1) {
		t.Error("it must hold up just the proofs that began after it")
	}
	if r.Clock++; expected(fell) {
		t.Error("it is still expected")
	}
}
