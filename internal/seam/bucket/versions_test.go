package bucket

import (
	"errors"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/veltra-grid/wattshed/internal/seam/bucket/miniotest"
)

func TestAPurgeRemovesTheBytesBelowABlankAndLeavesTheBlank(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", miniotest.KeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", miniotest.Secret)
	s, err := OpenS3(miniotest.Start(t).URL+"/bucket", nil)
	if err != nil {
		t.Fatal(err)
	}
	all := func(string) bool { return true }
	if err := errors.Join(s.Create(), s.core.EnableVersioning(t.Context(), s.bucket), s.PutNew("dead", []byte("x")), Blank(s, "dead"), s.Purge("", all)); err != nil {
		t.Fatal(err)
	}
	var sizes []int64
	err = s.list(minio.ListObjectsOptions{WithVersions: true}, func(version minio.ObjectInfo) error {
		sizes = append(sizes, version.Size)
		return nil
	})
	if late := s.PutNew("dead", []byte("x")); err != nil || !s.KeepsVersions() || len(sizes) != 1 || sizes[0] != 0 || !errors.Is(late, ErrExists) {
		t.Errorf("the versions have the sizes %v (%v), and a late upload gave %v", sizes, err, late)
	}
}
