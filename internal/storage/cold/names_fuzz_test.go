package cold

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func FuzzParseName(f *testing.F) {
	f.Add(segmentName("c/1", catalog.Stamp{Revision: 7, Writer: 9}, 1e18) + ".sum.000000")
	f.Add(manifestName("c/1", catalog.Stamp{Revision: 7, Writer: 9}, 5))
	f.Add("c/1/000000000007")
	f.Fuzz(func(t *testing.T, name string) {
		o, ok := parseName(name)
		if !ok {
			return
		}
		again, ok := parseName(segmentName("c/1", o.Stamp, o.until))
		if !strings.HasPrefix(name, o.owner) || !ok || again.Stamp != o.Stamp || again.until != o.until {
			t.Fatalf("%q was read as %+v, and that as %+v", name, o, again)
		}
	})
}
