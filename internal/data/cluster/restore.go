package cluster

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Portrait is what a bucket keeps of a view: enough to form another cluster that reads the same files.
type Portrait struct {
	Revision uint64            `json:"revision"`
	Settings Settings          `json:"settings"`
	Past     *timeline.Past    `json:"past,omitempty"`
	Schemes  []timeline.Scheme `json:"schemes"`
	// Groups counts the groups, control's among them.
	Groups int                        `json:"groups"`
	Gaps   map[timeline.GroupID][]Gap `json:"gaps,omitempty"`
}

// Portrait returns that of a formed cluster.
func (v *View) Portrait() *Portrait {
	p := &Portrait{Revision: v.Revision, Settings: v.Settings, Schemes: v.Timeline.Schemes(), Groups: len(v.Groups)}
	if past := v.Timeline.Past(); past.Version > 0 {
		p.Past = past
	}
	p.Gaps = map[timeline.GroupID][]Gap{}
	for _, g := range v.Groups {
		if len(g.Gaps) > 0 {
			p.Gaps[g.ID] = g.Gaps
		}
	}
	return p
}

// Timeline returns the one that was portrayed.
func (p *Portrait) Timeline() (*timeline.Timeline, error) {
	line := &timeline.Timeline{}
	if p.Past != nil {
		line = timeline.Restore(p.Past)
	}
	return line.Append(p.Schemes...)
}

// Origin is where the replicas of a restored group take their first state from.
type Origin struct {
	URL      string `json:"url"`
	Manifest string `json:"manifest"`
	// Sealed is the time below which the manifest's blocks have all the points. The group takes them up to Early, if that is later.
	Sealed int64 `json:"sealed"`
	Early  int64 `json:"early,omitempty"`
}

// Restore makes an InitRequest form the cluster from a bucket, with the timeline and the groups of another.
type Restore struct {
	Portrait *Portrait `json:"portrait"`
	// Origins lacks the groups that begin empty.
	Origins map[timeline.GroupID]*Origin `json:"origins"`
}

// BackupRequest starts or continues a group's part of a backup. Its work ends soon after the last request.
type BackupRequest struct {
	URL string `json:"to"`
	// ID is drawn at random for each backup. Times would not tell two apart, since they repeat and may fall.
	ID string `json:"id"`
	// Began is the cluster's time at the first request, and Groups are all that it had then.
	Began  int64              `json:"began"`
	Groups []timeline.GroupID `json:"groups"`
	// Keep is how long a backup stays once a later one has replaced it. 0 is for ever.
	Keep time.Duration `json:"keep,omitempty"`
}

// BackupProgress is how far a part of a backup has come. Bytes that an earlier backup copied count as done.
type BackupProgress struct {
	DoneBytes  int64 `json:"done_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	Whole      bool  `json:"whole"`
	// Trouble is why the last attempt failed. The next follows by itself.
	Trouble string `json:"trouble,omitempty"`
}
