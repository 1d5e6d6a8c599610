package cold

import (
	"errors"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A copy of the disks from before a delete still has the erased values, so an upload first looks for such a delete in the bucket. But a
// delete could come and end between that look and the upload. A site that may be a copy therefore puts a notice, and looks again.
// Either it sees the delete, or the delete's proof finds the notice, and waits as for any object of a drill.

const noticeSuffix = ".notice"

// noticeFor returns the name of an upload's notice, or "" if the upload has no points. That name is no part of any file, so a sweep
// removes the notice once the intent has ended.
func (k *Keeper) noticeFor(edit *catalog.Edit, until int64) string {
	uploads := k.uploadsFor(edit, until)
	if len(uploads) == 0 {
		return ""
	}
	for _, u := range uploads {
		until = max(until, u.Until)
	}
	return k.nameOf(edit.Intent, until+1) + noticeSuffix
}

// clearUpload makes sure that the upload under way brings back no erased value, unless that is known. It runs other tasks meanwhile.
func (k *Keeper) clearUpload(beside ...func() error) error {
	var away bool
	look := func() (err error) {
		if k.notice != "" {
			away, err = k.checkDeletes()
		}
		return err
	}
	err := sched.Together(k.tier.Runtime, append([]func() error{look}, beside...)...)
	if err == nil && away {
		err = k.giveNotice()
	}
	if err == nil {
		k.notice = ""
	}
	return err
}

func (k *Keeper) giveNotice() error {
	const content = "\n" // An empty object is a blank, which a proof passes over.
	if err := k.tier.Bucket.Put(k.notice, strings.NewReader(content), int64(len(content))); err != nil {
		return objstore.NotPut(err)
	}
	_, err := k.checkDeletes()
	if err != nil {
		_ = k.tier.Bucket.Delete(k.notice) // Otherwise it holds the delete up until the next sweep.
	}
	return err
}

// checkDeletes fails if the bucket records a delete that the cluster lacks. It reports whether this site may be a copy.
func (k *Keeper) checkDeletes() (away bool, err error) {
	if k.tier.CheckDeletes == nil {
		return false, nil
	}
	away, err = k.tier.CheckDeletes()
	k.health.update(func(h *Health) {
		if lacked, _ := errors.AsType[*objstore.LackedDelete](err); lacked != nil || err == nil {
			h.outdated = lacked
		}
	})
	return away, err
}
