package cold

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
)

// Each leader's first edit is another task's, as that of the sealer or the mirror usually is, and ends the last one's intent.
func TestLeadersThatLastForSixRequestsAndASmallUploadHandOverAll(t *testing.T) {
	r := coldtest.New(t, time.Second)
	r.Config, r.Interval = cluster.DefaultSettings(), int64(5*time.Minute)
	r.Config.Fields = []string{"load"}
	r.Clock += int64(8*day + 23*time.Hour)
	for leaders := 0; r.Applied.Below < coldtest.Origin+int64(day/2); leaders++ {
		if leaders == 50 {
			t.Fatalf("%d leaders have handed over %v", leaders, time.Duration(max(0, r.Applied.Below-coldtest.Origin)))
		}
		l, k := newLeader(r)
		left := int64(6)
		k.editor.Log = mortal{l, &left}
		if _, err := k.editor.Propose(catalog.Edit{Kind: catalog.Abandon}); err != nil {
			t.Fatal(err)
		}
		l.Before = func(call string) error {
			if in := r.Applied.Intent(catalog.Uploading); call == "read" && in != nil && in.Until-max(r.Applied.Below, coldtest.Origin) > int64(2*time.Hour) {
				left = 0
			}
			if call != "commit" {
				left--
			}
			if left < 0 {
				return errors.New("deposed")
			}
			return nil
		}
		_ = r.Run(k, time.Second, time.Second) // A deposed leader fails.
	}
	audit(r, r.Applied)
}
