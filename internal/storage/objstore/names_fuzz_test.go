package objstore

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func FuzzParseName(f *testing.F) {
	f.Add(SegmentName("c/1", catalog.Stamp{Revision: 7, Writer: 9}, 1e18) + ".sum.000000")
	f.Add(ManifestName("c/1", catalog.Stamp{Revision: 7, Writer: 9}, 5))
	f.Add("c/1/000000000007")
	f.Fuzz(func(t *testing.T, name string) {
		o, ok := ParseName(name)
		if !ok {
			return
		}
		again, ok := ParseName(SegmentName("c/1", o.Stamp, o.Until))
		if !strings.HasPrefix(name, o.Owner) || !ok || again.Stamp != o.Stamp || again.Until != o.Until {
			t.Fatalf("%q was read as %+v, and that as %+v", name, o, again)
		}
	})
}
