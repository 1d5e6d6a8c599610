package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minio-go/v7"
)

// KeepsVersions implements Versioned.
func (s *S3) KeepsVersions() bool { return s.versioning.Load() }

// Purge implements Versioned.
func (s *S3) Purge(prefix string, chosen func(name string) bool) error {
	type version struct{ name, id string }
	var data, markers []version
	note := func(object minio.ObjectInfo) {
		switch v := (version{object.Key, object.VersionID}); {
		case object.IsLatest && !object.IsDeleteMarker || !chosen(object.Key):
		case object.IsDeleteMarker:
			markers = append(markers, v)
		default:
			data = append(data, v)
		}
	}
	ctx, cancel := callContext()
	defer cancel()
	err := patiently(ctx, func() error {
		data, markers = nil, nil
		return s.list(minio.ListObjectsOptions{Prefix: prefix, WithVersions: true}, func(object minio.ObjectInfo) error {
			note(object)
			return nil
		})
	})
	if answer, _ := errors.AsType[minio.ErrorResponse](err); answer.Code == minio.NotImplemented && !s.versioning.Load() {
		return nil // The service has answered that it has no versions at all, as a cold-store does.
	}
	if err != nil {
		return fmt.Errorf("its versions cannot be listed, which needs s3:ListBucketVersions: %w", err)
	}
	// A marker hides the versions below it, so it stays while they do.
	var failure error
	kept := map[string]bool{}
	for _, v := range slices.Concat(data, markers) {
		if kept[v.name] {
			continue
		}
		err := s.remove(v.name, v.id)
		if _, refused := errors.AsType[minio.ErrorResponse](err); err != nil && !refused {
			return s.describe("delete a version of", v.name, err)
		}
		kept[v.name], failure = err != nil, cmp.Or(failure, err)
	}
	if failure != nil {
		return fmt.Errorf("it will not delete them, as under an object lock or without s3:DeleteObjectVersion: %w", failure)
	}
	return nil
}
