// Package catalog is a replica group's record of the files that hold its closed time: blocks on the replicas'
// disks, and segments in the bucket. The leader makes a file and commits an Edit through the group's log, so
// every replica has the same Catalog at the same place in the log. docs/formats/catalog.md has the rules.
package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Catalog must not be changed, except by Apply, which makes a new one. It has no clock and does no I/O. The zero
// Catalog is that of a new group.
type Catalog struct {
	// Format is the highest cluster format under which an edit was made, from 2 on. It selects the rules for edits.
	Format cluster.Format `json:"format,omitempty"`
	// Revision counts the edits that took effect.
	Revision uint64 `json:"revision"`
	// Edition is the last revision that changed what the bucket should hold, or ended an upload.
	Edition uint64 `json:"edition"`

	// These three bounds only rise. Time below RetainedFrom has expired, the rest below Below is in Segments, the rest below Sealed is in
	// Blocks, and later time is in the open window. The first two are multiples of the cold bucket.
	RetainedFrom int64 `json:"retained_from"`
	Below        int64 `json:"below"`
	Sealed       int64 `json:"sealed"`
	// From Sealed up to Early, if that is later, Blocks hold the points that came on time. That time may still be open.
	Early int64 `json:"early,omitempty"`
	// ColdAtUpgrade is what Below was when the catalog reached cluster.FormatUpgradeBound. See OlderBelow.
	ColdAtUpgrade int64 `json:"cold_at_upgrade,omitempty"`

	Segments []Segment `json:"segments"`          // disjoint, in order of time and then of id
	Blocks   []Block   `json:"blocks,omitempty"`  // in order of From
	Annexes  []Annex   `json:"annexes,omitempty"` // in order of posting
	// Labels has the file of the cluster's labels, if this group keeps them and there are any.
	Labels []Segment `json:"labels,omitempty"`
	// Posted is the time of the last posting. Postings is a digest of all of them, which also changes with each edit that changes closed time.
	Posted   int64  `json:"posted,omitempty"`
	Postings uint64 `json:"postings,omitempty"`
	// AnnexesChecked is set by CheckAnnexes.
	AnnexesChecked bool `json:"annexes_checked,omitempty"`
	// No posting is taken with a point below Shut, so that a handover can have all the points of its time. Reopened is the last revision
	// that lowered it.
	Shut     int64  `json:"shut,omitempty"`
	Reopened uint64 `json:"reopened,omitempty"`
	// Points that were added to time which was already sealed are all stamped at or after AddedFrom. The floor was AddedUnder when the last
	// were added.
	AddedFrom  int64 `json:"added_from,omitempty"`
	AddedUnder int64 `json:"added_under,omitempty"`
	Edited

	Rewrites
	// Ceded is where the time of the backdated scheme ends, in a group of the first scheme. A router that lacks that scheme would look
	// for the earlier points here, so it is refused.
	Ceded int64 `json:"ceded,omitempty"`
	// Merging holds the segments that an unfinished join has made. Nothing reads them until the last is added.
	Merging []Segment `json:"merging,omitempty"`
	Intents []Intent  `json:"intents,omitempty"` // at most one for each Task
	// Unsettled are the fallen intents whose uploads may still arrive, oldest first.
	Unsettled []Unsettled `json:"unsettled,omitempty"`
	// Handover is the last handover that was begun. It outlasts its intent, so that a new leader can try a smaller one if it did not finish.
	Handover Attempt `json:"handover,omitzero"`

	// The bucket has Copies of all the blocks' points below Mirrored. Copies of later time may lack late points. Copies are in order of From.
	Mirrored int64  `json:"mirrored,omitempty"`
	Copies   []Copy `json:"copies,omitempty"`
	// AnnexCopies have all the postings up to the end of the last. They are in order of posting.
	AnnexCopies []AnnexCopy `json:"annex_copies,omitempty"`
	// Stranded are the copies of blocks and annexes that a lost history made, with points that the group may lack. They are in order of From.
	Stranded []Copy `json:"stranded,omitempty"`

	// Lineage says who made the revisions above Unsigned, in order.
	Lineage  []Era  `json:"lineage,omitempty"`
	Unsigned uint64 `json:"unsigned,omitempty"`
	// RebuiltAt is when the group was last rebuilt. Survived is the revision that it had then, and is cleared once the bucket has been
	// searched for the lost history.
	RebuiltAt int64  `json:"rebuilt_at,omitempty"`
	Survived  *Stamp `json:"survived,omitempty"`
	// LostAncestry is the ancestry of the lost history's log, if that search found one.
	LostAncestry *cluster.Ancestry `json:"lost_ancestry,omitempty"`
	// Written is the cluster time of the last manifest.
	Written int64   `json:"written,omitempty"`
	Receipt Receipt `json:"receipt,omitzero"`
	// Inherited is the revision at which the cluster last changed its site.
	Inherited uint64 `json:"inherited,omitempty"`
	// InheritedUntil is where the sealed points ended at that revision.
	InheritedUntil int64 `json:"inherited_until,omitempty"`
}

// Attempt is a writer's try at handing over the time up to Until. It has succeeded once Below has reached that.
type Attempt struct {
	Writer uint64 `json:"writer,string"`
	Until  int64  `json:"until"`
}

// Receipt says where and when the last manifest was written, and what the group had stored by then.
type Receipt struct {
	Site     uint64            `json:"site,omitempty,string"`
	Clock    int64             `json:"clock,omitempty"` // the writer's wall clock
	LastAck  cluster.LastAck   `json:"echo"`
	Ancestry *cluster.Ancestry `json:"ancestry,omitempty"` // of the log
	// StoredAt is the site at which the LastAck's leadership was first announced. No later site of the history has stored points.
	StoredAt uint64 `json:"stored_at,omitempty,string"`
	// Moves counts the history's changes of site. A copy has made one more than its original.
	Moves     uint64 `json:"moves,omitempty"`
	Announced Stamp  `json:"announced,omitzero"` // the manifest's revision
}

// Block is a file on every replica with the group's points of a range of time, less those that other blocks have.
type Block struct {
	Name string `json:"name"` // ends in a hash of the file's bytes
	From int64  `json:"from"` // the timestamp of its first point
	To   int64  `json:"to"`   // just after that of its last point
	// Points counts the block's points that have not gone cold. If Uncounted is set, that is only an upper bound.
	Points    int64 `json:"points"`
	Uncounted bool  `json:"uncounted,omitempty"`
	Bytes     int64 `json:"bytes"`
	// HistoryBytes are the last of the Bytes of an annex, which hold what its replaces have changed.
	HistoryBytes int64 `json:"history_bytes,omitempty"`
	// Late marks a layer, which holds the points that the other blocks of its time lack. Mixed marks an early block that may have late points
	// too, and so can have no layer.
	Late  bool `json:"late,omitempty"`
	Mixed bool `json:"mixed,omitempty"`
	// Reclaimed marks a block with points that came from the bucket and were never in the log. A replica that lacks it has no
	// other copy of those.
	Reclaimed bool `json:"reclaimed,omitempty"`
	// Amended marks a Reclaimed block of which only some fields were never in the log. Salvage found those, and keeps them until
	// a checkpoint has the block.
	Amended bool `json:"amended,omitempty"`
}

// Segment is all of a group's cold data for one range of time and one range of ids. The segments of one range of
// time are a window, and together cover every id.
type Segment struct {
	Name         string `json:"name"` // begins, after its folder, with the revision of its intent
	From         int64  `json:"from"`
	To           int64  `json:"to"`
	Start        string `json:"start,omitempty"`
	End          string `json:"end,omitempty"`
	Points       int64  `json:"points"`
	Rows         int64  `json:"rows"` // summaries
	SummaryBytes int64  `json:"summary_bytes"`
	RawBytes     int64  `json:"raw_bytes,omitempty"`
	// HistoryBytes are the last of the SummaryBytes, which hold what replaces have changed in its rows.
	HistoryBytes int64 `json:"history_bytes,omitempty"`
	// Tiled is set if its summaries are a file of package summary. Releases before cluster format 3 wrote a block file.
	Tiled bool `json:"tiled,omitempty"`
	// Salt is in the checksums of its files, so that no page of another segment passes for one of theirs. A copy keeps it.
	Salt uint32 `json:"salt,omitempty"`
	// Erased is a number such that no delete up to it hides any of the segment's rows.
	Erased uint64 `json:"erased,omitempty"`
	// LabelVersion is set if it holds that version of the labels in the place of summaries.
	LabelVersion uint64 `json:"label_version,omitempty"`
	// Of such a file, Exchanges is set if it holds the exchanges, and Facts if it has a column of facts.
	Exchanges bool `json:"exchanges,omitempty"`
	Facts     bool `json:"facts,omitempty"`
	// LongestInterval is the longest that its facts declare, in nanoseconds.
	LongestInterval int64 `json:"longest_interval,omitempty"`
	// Purged counts the erased points that the join which made it has left out.
	Purged int64 `json:"purged,omitempty"`
	// Source is the URL of the bucket that a restored group borrows it from, until it has a copy in its own.
	Source string `json:"source,omitempty"`
	// Damaged keeps the segment out of joins, so that it does not hold up the sound ones.
	Damaged bool `json:"damaged,omitempty"`
}

// Task is a kind of work of which a leader does one piece at a time.
type Task string

// The tasks.
const (
	Sealing   Task = "seal"
	Merging   Task = "merge"
	Uploading Task = "upload"
	Mirroring Task = "mirror"
	// MirroringLate copies new postings, which must not wait for the copy of a large block.
	MirroringLate Task = "mirror_late"
)

// Intent announces files that are not live yet, and keeps them from being removed. It stands until its edit commits, its Task gets
// another intent, or another leader makes an edit. Once it has ended it never stands again.
type Intent struct {
	Task     Task   `json:"task"`
	Revision uint64 `json:"revision"` // identifies it
	// Blocks names the new blocks, so that the followers can fetch them before the edit commits.
	Blocks []Block `json:"blocks,omitempty"`
	// Until keeps merges off the blocks that are being handed over.
	Until int64 `json:"until,omitempty"`
	// Uploads is empty before cluster.FormatNamedUploads, and once the intent is settled.
	Uploads []Upload `json:"uploads,omitempty"`
}

// Intent returns the standing intent of a task, or nil.
func (c *Catalog) Intent(task Task) *Intent {
	if i := slices.IndexFunc(c.Intents, func(in Intent) bool { return in.Task == task }); i >= 0 {
		return &c.Intents[i]
	}
	return nil
}

// Stands reports whether a task's intent is the one that was made at a revision.
func (c *Catalog) Stands(task Task, revision uint64) bool {
	in := c.Intent(task)
	return in != nil && in.Revision == revision
}

// BlocksBelow returns the blocks that begin before a time.
func (c *Catalog) BlocksBelow(t int64) []Block {
	if i := slices.IndexFunc(c.Blocks, func(b Block) bool { return b.From >= t }); i >= 0 {
		return c.Blocks[:i]
	}
	return c.Blocks
}

// PointsUntil returns a time above all the points of the segments, blocks and annexes, or 0 if there are none.
func (c *Catalog) PointsUntil() (until int64) {
	for _, s := range c.Segments {
		until = max(until, s.To)
	}
	for _, b := range c.Blocks {
		until = max(until, b.To)
	}
	for _, a := range c.Annexes {
		until = max(until, a.To)
	}
	return until
}

// InBucket reports whether a segment or a copy is live, or part of an unfinished join.
func (c *Catalog) InBucket(name string) bool { return slices.Contains(c.objects(), name) }

// objects returns the names of the live segments and copies, and of the segments of an unfinished join.
func (c *Catalog) objects() []string {
	names := slices.Concat(Names(FilesOf(c)), Names(c.Merging))
	for _, copied := range slices.Concat(c.OwnCopies(), c.Stranded) {
		names = append(names, copied.Object)
	}
	return names
}

// Uploads reports whether the intent that was made at a revision still stands, and is for an object.
func (c *Catalog) Uploads(revision uint64) bool {
	return c.Stands(Uploading, revision) || c.Stands(Mirroring, revision) || c.Stands(MirroringLate, revision) || c.Stands(Labelling, revision)
}

func (b Block) name() string   { return b.Name }
func (s Segment) name() string { return s.Name }

// Names returns the name of each block or segment.
func Names[File interface{ name() string }](files []File) []string {
	var names []string
	for _, f := range files {
		names = append(names, f.name())
	}
	return names
}

// Keys returns the segment's range of ids.
func (s Segment) Keys() point.KeyRange { return point.KeyRange{Start: s.Start, End: s.End} }

// SegmentsWithin returns the live segments within the time of another.
func (c *Catalog) SegmentsWithin(window Segment) []Segment {
	return slices.DeleteFunc(slices.Clone(c.Segments), func(s Segment) bool { return !s.within(window) })
}

func (s Segment) within(window Segment) bool { return window.From <= s.From && s.To <= window.To }

// continues reports whether s comes next in the window of the last of the segments.
func (s Segment) continues(segments []Segment) bool {
	if len(segments) == 0 {
		return false
	}
	last := segments[len(segments)-1]
	return s.From == last.From && s.To == last.To && s.Start == last.End
}

// Usage is how much some segments hold.
type Usage struct {
	Segments     int64 `json:"segments"`
	Points       int64 `json:"points"`
	Rows         int64 `json:"rows"` // summaries
	SummaryBytes int64 `json:"summary_bytes"`
	RawBytes     int64 `json:"raw_bytes"`
	// Damaged counts the segments that the cluster has found damaged, and not sound since.
	Damaged int64 `json:"-"`
	// BorrowedBytes are still in the bucket that the group was restored from.
	BorrowedBytes int64 `json:"borrowed_bytes,omitempty"`
}

// OwnsSegments reports whether some live segment is in the group's own bucket, and not borrowed from another.
func (c *Catalog) OwnsSegments() bool {
	return slices.ContainsFunc(FilesOf(c), func(s Segment) bool { return s.Source == "" })
}

// Usage adds up the catalog's live segments and labels.
func (c *Catalog) Usage() Usage { return UsageOf(FilesOf(c)) }

// UsageOf adds up segments.
func UsageOf(segments []Segment) Usage {
	u := Usage{Segments: int64(len(segments))}
	for _, s := range segments {
		u.Points, u.Rows = u.Points+s.Points, u.Rows+s.Rows
		u.SummaryBytes, u.RawBytes = u.SummaryBytes+s.SummaryBytes, u.RawBytes+s.RawBytes
		if s.Damaged {
			u.Damaged++
		}
		if s.Source != "" {
			u.BorrowedBytes += s.SummaryBytes + s.RawBytes
		}
	}
	return u
}

// check returns an error unless each file is on its side of the bounds, and no segments overlap.
func (c *Catalog) check() error {
	if c.RetainedFrom > c.Below || c.Below > c.Sealed {
		return errors.New("the catalog's bounds are out of order")
	}
	if n := len(c.Segments); n > 0 && c.Segments[n-1].End != "" {
		return errors.New("the catalog lacks a segment")
	}
	return errors.Join(c.checkBlocks(), c.checkAnnexes(), checkOrder(c.Segments, c.Below), checkOrder(c.Merging, c.Below))
}

// checkOrder requires windows that follow each other below the bound, and leave no gap in their ids.
func checkOrder(segments []Segment, below int64) error {
	var last Segment
	for i, s := range segments {
		placed := last.End == "" && s.Start == "" && s.From >= last.To || last.End != "" && s.continues(segments[:i])
		if !placed || s.To <= s.From || s.To > below || s.End != "" && s.End <= s.Start || min(s.SummaryBytes-1, s.RawBytes) < 0 {
			return fmt.Errorf("cold segment %s is empty or out of place", s.Name)
		}
		last = s
	}
	return nil
}

// FromBucket reports whether the block has whole points that were never in the group's log.
func (b Block) FromBucket() bool { return b.Reclaimed && !b.Amended }

// IsBlock reports whether a file of a replica is a block, by its name.
func IsBlock(name string) bool { return strings.HasPrefix(name, "block-") }
