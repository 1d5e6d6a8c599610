package cluster

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// BackupRequest starts or continues a group's work for a backup. That work ends soon after the last request.
type BackupRequest struct {
	URL string `json:"to"`
	// ID is drawn at random for each backup. Times would not tell two apart, since they repeat and may fall.
	ID string `json:"id"`
	// Began is the cluster's time at the first request, and Groups are all that it had then.
	Began  int64              `json:"began"`
	Groups []timeline.GroupID `json:"groups"`
	// Keep is how long a backup stays once a later one has replaced it. 0 is for ever.
	Keep time.Duration `json:"keep,omitempty"`
	// Without Parts, the request makes a group copy its own part. With the parts of all groups, it
	// makes the group close the backup: write the record if there is none, and then prune its folder.
	Parts map[timeline.GroupID]BackupPart `json:"parts,omitempty"`
	// Attempt rises whenever some groups have to make their parts again.
	Attempt int `json:"attempt,omitempty"`
	// MakeRoom asks a group whose part is whole to prune as if the bucket had refused its own object.
	MakeRoom bool `json:"make_room,omitempty"`
}

// BackupPart is what one group has put into a backup.
type BackupPart struct {
	Manifest string `json:"manifest"`
	// Draft names the object that keeps the part from being pruned until the backup has its record.
	Draft string `json:"draft,omitempty"`
	// Number is above that of every backup that was whole when the group began.
	Number uint64 `json:"number"`
	// Follows has the times of the earlier backups that bear a later time than this one, as happens
	// after the clocks went back.
	Follows []int64 `json:"follows,omitempty"`
	Bytes   int64   `json:"bytes"`
	Lacks   []Lack  `json:"lacks,omitempty"`
	// Disputes counts those that the part holds. Unverified is set if reads of the group said that.
	Disputes   int  `json:"disputes,omitempty"`
	Unverified bool `json:"unverified,omitempty"`
}

// Lack is a known loss as a backup records it. It keeps its ID when its bounds change.
type Lack struct {
	ID    uint64 `json:"id,string"`
	From  int64  `json:"from"`
	Until int64  `json:"until"`
	// Exchanges tells their file from that of the labels, which has the same times.
	Exchanges bool `json:"exchanges,omitempty"`
}

// BackupProgress is how far some work for a backup has come. Bytes that an earlier backup copied count as done.
type BackupProgress struct {
	DoneBytes  int64 `json:"done_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	Whole      bool  `json:"whole"`
	// Trouble is why the last attempt failed. The next follows by itself.
	Trouble string `json:"trouble,omitempty"`
}

// BackupAnswer is a group's answer to a BackupRequest. It has a Part once that is whole.
type BackupAnswer struct {
	BackupProgress
	Part *BackupPart `json:"part,omitempty"`
	// Refused is set if the Trouble is that the bucket did not take an object.
	Refused bool `json:"refused,omitempty"`
	// Dropped are the groups whose parts were pruned before the record could be written.
	Dropped []timeline.GroupID `json:"dropped,omitempty"`
	// Borrowers are the restored clusters whose loans limit what the group may prune.
	Borrowers []string `json:"borrowers,omitempty"`
}
