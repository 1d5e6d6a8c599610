package coldstore

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

func TestOnlyLargeUploadsWaitForOthersToBeSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, err := openDirectory(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer d.root.Close()
		for range largeSyncsAtOnce {
			d.largeSyncs <- struct{}{}
		}
		large := make(chan error, 1)
		go func() { large <- d.writeSynced("large", bytes.NewReader(make([]byte, bucket.LargeUpload))) }()
		if err := d.writeSynced("small", bytes.NewReader(make([]byte, bucket.LargeUpload-1))); err != nil {
			t.Error(err)
		}
		if synctest.Wait(); len(large) > 0 {
			t.Error("a large upload did not wait for those that were being synced")
		}
		<-d.largeSyncs
		if err := <-large; err != nil || len(d.largeSyncs) != largeSyncsAtOnce-1 {
			t.Errorf("the large upload ended with %v, and left %d syncs counted", err, len(d.largeSyncs))
		}
	})
}
