package bulkexport

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Readers of a data lake pass over names that begin with an underscore.
const planName, successName = "_PLAN", "_SUCCESS"

var fileName = regexp.MustCompile(`^(utc_)*day=\d+-\d\d-\d\d/part-\d+-\d+\.parquet$`)

// File is one of an export's.
type File struct {
	Path  string `json:"path"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
}

// success is the object that ends an export.
type success struct {
	identity
	Rows     int64    `json:"rows"`
	Warnings []string `json:"warnings,omitempty"`
	Files    []File   `json:"files"`
}

// folder is the objects under an export's URL.
type folder struct{ bucket.Bucket }

// size fails with bucket.ErrNotFound if there is no such object.
func (f folder) size(name string) (int64, error) {
	size := int64(-1)
	err := f.List(name, func(found string, n int64) error {
		if found == name {
			size = n
		}
		return nil
	})
	if err == nil && size < 0 {
		err = bucket.ErrNotFound
	}
	return size, err
}

// read decodes an object of the export with an identity, and reports whether there is one. Any other content is a conflict.
func (f folder) read(name string, want identity, into any) (found bool, _ error) {
	size, err := f.size(name)
	text := make([]byte, max(0, min(size, maxParts<<10)))
	if err == nil {
		err = f.ReadAt(name, text, 0)
	}
	var stored identity
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return false, nil
	case err != nil:
		return false, err
	case json.Unmarshal(text, &stored) != nil || json.Unmarshal(text, into) != nil || stored.Cluster == "":
		return false, occupied(name)
	case stored.Cluster != want.Cluster || stored.Request.String() != want.Request.String():
		return false, rpc.Errorf(rpc.Conflict, "the URL holds another export, %s of cluster %s; ask for exactly that to resume it, or give another URL", stored.Request, stored.Cluster)
	}
	return true, nil
}

func occupied(name string) error {
	return rpc.Errorf(rpc.Conflict, "the URL already holds %.200q, which is no part of this export; give a URL that holds nothing", name)
}

// claim returns the export's end if it is whole, and otherwise its plan: the one that the folder has, or else the proposed one.
func (f folder) claim(proposed *exportPlan) (*exportPlan, *success, error) {
	stray, marked := "", false
	err := f.List("", func(name string, _ int64) error {
		switch {
		case name == planName || name == successName:
			marked = true
		case fileName.MatchString(name):
			stray = name
		case name != "": // A console marks an empty folder with an object of the folder's name.
			return occupied(name)
		}
		return nil
	})
	if err == nil && !marked {
		if stray != "" {
			return nil, nil, occupied(stray)
		}
		err = bucket.PutFirst(f, planName, encode(proposed))
	}
	if errors.Is(err, bucket.ErrUnconditional) {
		return nil, nil, rpc.Errorf(rpc.Conflict, "%v", err)
	}
	if err != nil && !errors.Is(err, bucket.ErrExists) {
		return nil, nil, err
	}
	// A plan is deleted only after its end is written. So if there is no end after the plan was read, that is the folder's first.
	fixed, end := new(exportPlan), new(success)
	planned, planErr := f.read(planName, proposed.identity, fixed)
	switch whole, err := f.read(successName, proposed.identity, end); {
	case err != nil:
		return nil, nil, err
	case whole:
		return nil, end, nil
	case planErr == nil && !planned:
		planErr = rpc.Errorf(rpc.Unavailable, "the export's plan has gone from the bucket")
	}
	return fixed, nil, planErr
}

// putWhile is PutNew. A bucket whose uploads can take long gives up when the context ends, and tells delayed why it waits.
func (f folder) putWhile(ctx context.Context, name string, data []byte, delayed func(error)) error {
	if s3, ok := f.Bucket.(*bucket.S3); ok {
		return s3.PutNewWhile(ctx, name, data, delayed)
	}
	return f.PutNew(name, data)
}

// object is one of the folder's as an io.ReaderAt.
type object struct {
	folder
	name string
}

func (o object) ReadAt(p []byte, offset int64) (int, error) {
	if err := o.folder.ReadAt(o.name, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}
