package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// Kind says what an Edit does, and which of its fields count.
type Kind string

// The kinds of edit.
const (
	// Intend makes an Intent for Task, with Blocks and To.
	Intend Kind = "intend"
	// Abandon ends the intent of Task.
	Abandon Kind = "abandon"
	// Seal says that Blocks hold all the points from From, which is the catalog's Sealed, up to To. They replace Inputs, which are the early
	// blocks of that time. In a Layer, the Inputs stay, and Blocks hold only the points that those lack.
	Seal  Kind = "seal"
	Layer Kind = "layer"
	// SealEarly says that Blocks hold the on-time points from From up to To. Either From is where the early blocks end, or the
	// edit replaces the one of that time, Inputs.
	SealEarly Kind = "seal_early"
	// Add makes Blocks, whose bytes are Bodies, layers of the sealed time from From up to To. Inputs are all the blocks with
	// some of that time, and have none of their points.
	Add Kind = "add"
	// Merge replaces the neighbouring blocks Inputs by the one in Blocks. Its intent is of Task.
	Merge Kind = "merge"
	// MergeAnnexes replaces the neighbouring annexes Inputs by Annex. It needs no intent, since each replica can make that from those.
	MergeAnnexes Kind = "merge_annexes"
	// CheckAnnexes says that each row of an annex was compared with all the fields of its point's previous row.
	CheckAnnexes Kind = "check_annexes"
	// Shut closes the time below To to postings.
	Shut Kind = "shut"
	// Reopen opens the time from To on to postings again, if it is shut and not cold.
	Reopen Kind = "reopen"
	// HandOver says that Segment holds all the points from From, which is the catalog's Below, up to To. Segment is nil if there are none.
	// Inputs are all the blocks with some of that time. Late counts the points that were only in annexes, and Shut and Reopened are those of the
	// catalog that was read.
	HandOver Kind = "hand_over"
	// Join adds Segment to the window that is to replace the segments Inputs, and replaces them if it is the last.
	Join Kind = "join"
	// Mirror says that the bucket has Copy. BringHome replaces the borrowed segment Inputs by its copy, Segment.
	Mirror    Kind = "mirror"
	BringHome Kind = "bring_home"
	// MirrorAnnexes says that the bucket has AnnexCopies. They leave out no posting, provided that it has all those before From.
	// Its intent is of Task.
	MirrorAnnexes Kind = "mirror_annexes"
	// Expire gives up the time below To.
	Expire Kind = "expire"
	// Damaged and Sound mark the segments Inputs. A damaged copy of a block or an annex is forgotten.
	Damaged Kind = "damaged"
	Sound   Kind = "sound"
	// Announce makes a revision for a manifest. To is the cluster time at which that is written, and Receipt is its receipt.
	Announce Kind = "announce"
	// Resume ends the search for lost history, and takes the cold tier of Lost if there is one.
	Resume Kind = "resume"
	// Reclaim makes Blocks, which are stranded copies, live. Its intent is of Merging.
	Reclaim Kind = "reclaim"
	// Absorb lets go of the stranded copy Inputs. Each of its points is stored, or declared as lost.
	Absorb Kind = "absorb"
	// Erase says that Deletions are the group's part of the deletes up to Number. It may leave out those that the catalog has already.
	Erase Kind = "erase"
	// AddClaims adds Claims for the import or the replace Number.
	AddClaims Kind = "claim"
	// Rewrite puts Rewriting in the place of the segments Inputs, which are of one window. Number is that of its replace, or 0.
	Rewrite Kind = "rewrite"
	// Vouch says that no erasure up to Number hides a row of the segments Inputs.
	Vouch Kind = "vouch"
	// TakeReplace closes cold time to the replaces before Number.
	TakeReplace Kind = "take_replace"
	// Cede says that the backdated scheme has dealt out the time below To.
	Cede Kind = "cede"
	// Unstray says that no segment has a row of Strays.
	Unstray Kind = "unstray"
)

// Edit is one change to a Catalog. It names the files that it was made from, and takes effect only if all of them are still live. So a
// stale leader does no harm, an edit may be repeated, and one task's edits do not disturb another's.
type Edit struct {
	Kind Kind `json:"kind"`
	Task Task `json:"task,omitempty"`
	// Intent is the revision of the intent that an edit with new files fulfils.
	Intent  uint64   `json:"intent,omitempty"`
	From    int64    `json:"from,omitempty"`
	To      int64    `json:"to,omitempty"`
	Inputs  []string `json:"inputs,omitempty"`
	Blocks  []Block  `json:"blocks,omitempty"`
	Bodies  [][]byte `json:"bodies,omitempty"`
	Segment *Segment `json:"segment,omitempty"`
	Annex   *Annex   `json:"annex,omitempty"`
	Late    int64    `json:"late,omitempty"`
	Shut    int64    `json:"shut,omitempty"`
	Copy    *Copy    `json:"copy,omitempty"`
	Lost    *Catalog `json:"lost,omitempty"`
	Receipt Receipt  `json:"receipt,omitzero"`
	// AnnexCopies are in order of posting.
	AnnexCopies []AnnexCopy `json:"annex_copies,omitempty"`
	Rewriting   *Rewriting  `json:"rewriting,omitempty"`
	// Hidden counts the points that a handover has left out, since they are erased. In a join from older segments than its Inputs, it
	// counts the erased points that only those have.
	Hidden int64 `json:"hidden,omitempty"`
	// Doubled counts the rows that a merge of annexes has found posted as new points, though an earlier input has them.
	Doubled int64 `json:"doubled,omitempty"`
	// Reopened goes with Shut.
	Reopened uint64 `json:"reopened,omitempty"`
	// Number is that of an import, a replace or a delete, Now is the leader's cluster time, and Bucket is the cold bucket.
	Number    uint64     `json:"number,omitempty"`
	Now       int64      `json:"now,omitempty"`
	Bucket    int64      `json:"bucket,omitempty"`
	Deletions []Deletion `json:"deletions,omitempty"`
	Claims    Claims     `json:"claims,omitempty"`
	// Strays, in a Resume, are those that the segments of Lost bring.
	Strays []Stray `json:"strays,omitempty"`
	// Exchanges, in a Resume with no Lost, is to the exchanges what Segment is to the labels.
	Exchanges *Segment `json:"exchanges,omitempty"`
	// Uploads, in an Intend, are the files with points that may be put under it.
	Uploads []Upload `json:"uploads,omitempty"`
	// Settled, in any edit, is the revision of an intent of whose uploads none can still arrive at a free name.
	Settled uint64 `json:"settled,omitempty"`
	// Swept says that the bucket holds nothing that is dead at this revision.
	Swept uint64 `json:"swept,omitempty"`

	// An Editor sets these.
	Writer    uint64         `json:"writer,string"`
	Format    cluster.Format `json:"format,omitempty"`
	RebuiltAt int64          `json:"rebuilt_at,omitempty"`
}

// NewSegments returns those that were uploaded for the edit.
func (e *Edit) NewSegments() []Segment {
	switch {
	case e.Rewriting != nil:
		return e.Rewriting.Outputs
	case e.Segment != nil:
		return []Segment{*e.Segment}
	}
	return nil
}

// ErrOvertaken voids an edit that was decided on an earlier catalog. It is no failure.
var ErrOvertaken = errors.New("the catalog has changed meanwhile")

// after returns the catalog after an edit, or why the edit is void. The group accepts no point below floor.
func (c *Catalog) after(e *Edit, floor int64) (*Catalog, error) {
	next := *c
	next.Revision, next.Format = c.Revision+1, max(c.Format, e.Format)
	if next.Format >= cluster.FormatUpgradeBound {
		next.ColdAtUpgrade = c.OlderBelow()
	}
	next.settle(e.Settled)
	if e.Writer != c.Stamp().Writer {
		next.endAll()
	}
	if survived := c.SurvivedAt(e.RebuiltAt); survived != nil {
		next.RebuiltAt, next.Survived = max(c.RebuiltAt, e.RebuiltAt), survived
		if e.touchesBucket() {
			return nil, ErrOvertaken
		}
	}
	if err := next.change(e, floor); err != nil {
		return nil, err
	}
	next.settleAnnexes(e)
	next.settleStranded()
	if next.Below > c.Below || next.RetainedFrom > c.RetainedFrom {
		settleEdited(&next)
	}
	next.settleMirror()
	next.settleAnnexCopies()
	uploadEnded := slices.ContainsFunc(c.Intents, func(in Intent) bool { return c.Uploads(in.Revision) && !next.Uploads(in.Revision) })
	if uploadEnded || !slices.Equal(next.objects(), c.objects()) {
		next.Edition = next.Revision
	}
	next.sign(e.Writer)
	next.forget(e.Swept)
	return &next, next.check()
}

// touchesBucket reports whether an edit may change the cold tier. A rebuilt group takes no such edit until it has looked for its lost
// history.
func (e *Edit) touchesBucket() bool {
	if e.Kind == Intend {
		return e.Task == Uploading || e.Task == Mirroring || e.Task == MirroringLate || e.Task == Labelling
	}
	return !slices.Contains([]Kind{Abandon, Seal, Layer, SealEarly, Add, Merge, MergeAnnexes, CheckAnnexes, Announce, Resume, Erase, AddClaims}, e.Kind)
}

// change applies an edit to c, which is a shallow copy. It must replace any slice that it changes, since the original shares them.
func (c *Catalog) change(e *Edit, floor int64) error {
	switch e.Kind {
	case Intend:
		c.end(e.Task)
		c.Intents = append(c.Intents, Intent{Task: e.Task, Revision: c.Revision, Blocks: e.Blocks, Until: e.To, Uploads: e.Uploads})
		if e.Task == Uploading && e.To > c.Below && c.Format >= cluster.Format3 {
			c.Handover = Attempt{e.Writer, e.To}
		}
	case Abandon:
		c.end(e.Task)
	case Seal, Layer:
		return c.seal(e, floor)
	case SealEarly:
		return c.sealEarly(e)
	case Add:
		return c.addBlocks(e, floor)
	case Merge:
		return c.merge(e, floor)
	case MergeAnnexes:
		return c.mergeAnnexes(e)
	case CheckAnnexes:
		c.AnnexesChecked = true
	case Shut:
		c.Shut = max(c.Shut, e.To)
	case Reopen:
		c.Shut, c.Reopened = min(c.Shut, e.To), c.Revision
	case HandOver:
		return c.handOver(e)
	case Join:
		return c.join(e)
	case Mirror:
		return c.mirror(e)
	case MirrorAnnexes:
		return c.mirrorAnnexes(e)
	case BringHome:
		return c.bringHome(e)
	case Relabel:
		return relabel(c, e)
	case LoseTables:
		c.takeTables(e)
	case Expire:
		c.expire(e.To)
	case Damaged, Sound:
		c.judge(e.Inputs, e.Kind == Damaged)
	case Absorb:
		c.unstrand(e.Inputs)
	case Erase:
		erase(c, e, floor)
	case Rewrite:
		return rewrite(c, e, floor)
	case Vouch:
		vouch(c, e)
	case TakeReplace:
		return takeReplace(c, e.Number)
	case Cede:
		c.Ceded = e.To
	case AddClaims:
		c.claim(e)
	case Reclaim:
		return c.reclaim(e)
	case Announce:
		c.announce(e)
	case Resume:
		return c.resume(e, floor)
	case Unstray:
		c.Strays = slices.DeleteFunc(slices.Clone(c.Strays), func(s Stray) bool { return slices.Contains(e.Strays, s) })
	default:
		return fmt.Errorf("the catalog knows no edit of kind %q", e.Kind)
	}
	return nil
}

// announce records a manifest's time and receipt. If the receipt names no entry that stored points, as under a leader that has stored
// none, the earlier one's is kept.
func (c *Catalog) announce(e *Edit) {
	announced := c.Written != 0
	c.Written = e.To
	if !c.underFormat1() {
		stored, storedAt, moves := cmp.Or(e.Receipt.LastAck.Stamp, c.Receipt.LastAck.Stamp), c.Receipt.StoredAt, c.Receipt.Moves
		// A copy of the cluster applies its original's last entries again, so only a new leadership shows that this site has stored points.
		if stored.Leadership != c.Receipt.LastAck.Leadership {
			storedAt = e.Receipt.Site
		}
		if e.Receipt.Site != c.Receipt.Site {
			moves++
			if announced {
				c.Inherited, c.InheritedUntil = c.Revision, c.PointsUntil()
			}
		}
		c.Receipt = e.Receipt
		c.Receipt.LastAck.Stamp, c.Receipt.StoredAt, c.Receipt.Moves, c.Receipt.Announced = stored, storedAt, moves, Stamp{c.Revision, e.Writer}
	}
}

// fulfil ends a task's intent, and reports whether the edit may take effect. An edit with new files may only if its intent still stood,
// since they could otherwise have been removed.
func (c *Catalog) fulfil(task Task, e *Edit) bool {
	stood := c.Stands(task, e.Intent)
	c.end(task)
	return stood || len(e.Blocks)+len(e.AnnexCopies) == 0 && e.Segment == nil && e.Copy == nil
}

func (c *Catalog) merge(e *Edit, floor int64) error {
	first := slices.IndexFunc(c.Blocks, func(b Block) bool { return slices.Contains(e.Inputs, b.Name) })
	end := first + len(e.Inputs)
	if !c.fulfil(e.Task, e) || first < 0 || end > len(c.Blocks) || !slices.Equal(Names(c.Blocks[first:end]), e.Inputs) {
		return ErrOvertaken
	}
	// A layer may have been added while the output was being made.
	if len(e.Blocks) == 1 && slices.ContainsFunc(c.BlocksIn(e.Blocks[0].From, e.Blocks[0].To), func(b Block) bool {
		return IsAdded(b.Name) && slices.Index(e.Inputs, b.Name) < 0
	}) {
		return ErrOvertaken
	}
	if len(e.Blocks) != 1 {
		return errors.New("a merge makes one block")
	}
	merged := e.Blocks[0]
	least, most := pointsOf(c.Blocks[first:end])
	if merged.From < c.Below && merged.Points > most {
		// Some of its points went cold while it was being made.
		return ErrOvertaken
	}
	if merged.Points < least || merged.Points > most {
		return unaccounted(merged.Name, merged.Points, least)
	}
	if merged.To > c.Sealed || slices.ContainsFunc(c.BlocksIn(merged.From, merged.To), func(b Block) bool { return !slices.Contains(e.Inputs, b.Name) }) {
		return fmt.Errorf("block %s is out of place: a merge takes all the blocks of some closed time", merged.Name)
	}
	merged.Uncounted = least != most
	if merged.Reclaimed {
		c.noteAdded(merged.From, floor)
	}
	merged.Reclaimed = merged.Reclaimed || slices.ContainsFunc(c.Blocks[first:end], func(b Block) bool { return b.Reclaimed })
	merged.Amended = merged.Reclaimed && !slices.ContainsFunc(c.Blocks[first:end], Block.FromBucket)
	c.Blocks = slices.Concat(c.Blocks[:first], []Block{merged}, c.Blocks[end:])
	return nil
}

// pointsOf returns the bounds of how many hot points some blocks hold.
func pointsOf(blocks []Block) (least, most int64) {
	for _, b := range blocks {
		most += b.Points
		if !b.Uncounted {
			least += b.Points
		}
	}
	return least, most
}

func unaccounted(name string, has, want int64) error {
	return fmt.Errorf("%s has %d points, and its inputs had %d", name, has, want)
}

func (c *Catalog) handOver(e *Edit) error {
	inputs := c.BlocksBelow(e.To)
	if !c.fulfil(Uploading, e) || e.From != c.Below || e.To <= e.From || !slices.Equal(Names(inputs), e.Inputs) || c.MayLackLate(e) || c.cutBy(e) {
		return ErrOvertaken
	}
	segment := cmp.Or(e.Segment, &Segment{Name: "a handover of nothing"})
	ofBlocks := segment.Points + e.Hidden - e.Late
	// Some inputs may go on beyond the handover. They give the points that the others do not account for.
	whole := slices.DeleteFunc(slices.Clone(inputs), func(b Block) bool { return b.To > e.To })
	cut := slices.DeleteFunc(slices.Clone(inputs), func(b Block) bool { return b.To <= e.To })
	least, most := pointsOf(whole)
	if _, room := pointsOf(cut); ofBlocks < least || ofBlocks > most+room {
		return unaccounted(segment.Name, segment.Points, least+e.Late-e.Hidden)
	}
	for i := range cut {
		cut[i].Uncounted = cut[i].Uncounted || least != most || len(cut) > 1
	}
	if len(cut) == 1 {
		cut[0].Points -= max(0, ofBlocks-most)
	}
	c.Blocks, c.Below = slices.Concat(cut, c.Blocks[len(inputs):]), e.To
	if e.Segment != nil {
		c.Segments = append(slices.Clip(c.Segments), *e.Segment)
	}
	return nil
}

func (c *Catalog) join(e *Edit) error {
	if e.Segment == nil {
		return errors.New("a join makes one segment")
	}
	s := *e.Segment
	inputs := c.SegmentsWithin(s)
	if !c.fulfil(Uploading, e) || !slices.Equal(Names(inputs), e.Inputs) || s.Start != "" && !s.continues(c.Merging) {
		return ErrOvertaken
	}
	if has, want := JoinedPoints(c.windowOf(s)), UsageOf(inputs).Points+e.Hidden; s.End == "" && has != want {
		return unaccounted(s.Name, has, want)
	}
	c.add(s)
	return nil
}

// windowOf returns s, after the segments of the unfinished join that it continues.
func (c *Catalog) windowOf(s Segment) []Segment {
	if s.continues(c.Merging) {
		return append(slices.Clip(c.Merging), s)
	}
	return []Segment{s}
}

// add takes a segment into its window. A window that then covers every id replaces the segments within its time.
func (c *Catalog) add(s Segment) {
	window := c.windowOf(s)
	if s.End != "" {
		c.Merging = window
		return
	}
	if len(c.Merging) > 0 && c.Merging[0].From < s.To && s.From < c.Merging[0].To {
		c.Merging = nil
	}
	c.Segments = append(slices.DeleteFunc(slices.Clone(c.Segments), func(old Segment) bool { return old.within(s) }), window...)
	slices.SortStableFunc(c.Segments, func(a, b Segment) int { return cmp.Compare(a.From, b.From) })
}

func (c *Catalog) expire(bound int64) {
	c.RetainedFrom = max(c.RetainedFrom, bound)
	c.Segments = slices.DeleteFunc(slices.Clone(c.Segments), func(s Segment) bool { return s.To <= c.RetainedFrom })
	if len(c.Merging) > 0 && c.Merging[0].From < c.RetainedFrom {
		c.Merging = nil
	}
}

// judge marks the named segments, and forgets the named copies.
func (c *Catalog) judge(names []string, damaged bool) {
	c.mark(names, damaged)
	c.unmirror(names)
	c.unmirrorAnnexes(names)
	if c.underFormat1() {
		c.unstrand(names)
	}
}

// mark sets whether the named segments are damaged. It gives up an unfinished join if one of its segments is.
func (c *Catalog) mark(names []string, damaged bool) {
	changeFiles(c, names, func(s *Segment) { s.Damaged = damaged })
	if damaged && slices.ContainsFunc(c.Merging, func(s Segment) bool { return slices.Contains(names, s.Name) }) {
		c.Merging = nil
	}
}

// resume takes the cold tier and the lineage of a later catalog of the history that was lost. The blocks stay the
// survivor's own, less what that history has made cold.
func (c *Catalog) resume(e *Edit, floor int64) error {
	lost, survived := e.Lost, c.Survived
	c.Survived, c.LostAncestry = nil, nil
	switch {
	case survived == nil:
		return ErrOvertaken
	case lost == nil:
		c.takeTables(e)
		return nil
	case !lost.Continues(*survived) && (c.underFormat1() || !lost.Forgot(*survived)) && (c.Format < cluster.Format4 || !lost.Outdoes(c)) ||
		lost.Below < c.Below || lost.RetainedFrom < c.RetainedFrom:
		return errors.New("the manifest does not continue the survivor's catalog")
	case floor < lost.Below:
		return ErrOvertaken // The floor must first pass the time that is to be cold. It follows cluster time, so it soon will.
	}
	c.endAll()
	c.Revision = max(c.Revision, lost.Revision+1)
	c.Edition, c.Lineage, c.Unsigned = c.Revision, lost.Lineage, lost.Unsigned
	c.Receipt.Site, c.Receipt.Moves, c.Receipt.Announced = lost.Receipt.Site, lost.Receipt.Moves, lost.Receipt.Announced
	c.Segments, c.Merging, c.RetainedFrom, c.Inherited = lost.Segments, lost.Merging, lost.RetainedFrom, lost.Inherited
	c.Labels = lost.Labels
	if c.Format >= cluster.FormatUpgradeBound {
		c.ColdAtUpgrade = max(c.ColdAtUpgrade, lost.OlderBelow())
	}
	c.Receipt.StoredAt, c.InheritedUntil, c.LostAncestry = lost.Receipt.StoredAt, lost.InheritedUntil, lost.Receipt.Ancestry
	// The lost history may have deleted the survivor's copies.
	c.Copies, c.Mirrored, c.AnnexCopies = nil, 0, nil
	c.Notices, c.Rewrites = lost.Notices, lost.Rewrites
	c.Strays = append(slices.Clip(c.Strays), e.Strays...)
	c.inheritErasures(lost)
	c.strand(lost)
	c.raiseBelow(lost.Below)
	if !c.underFormat1() {
		c.inheritCopies()
		c.inheritAnnexCopies()
	}
	return nil
}

// raiseBelow makes time cold without counting the points that leave the blocks.
func (c *Catalog) raiseBelow(bound int64) {
	if bound <= c.Below {
		return
	}
	c.Below, c.Sealed = bound, max(c.Sealed, bound)
	c.Blocks = slices.DeleteFunc(slices.Clone(c.Blocks), func(b Block) bool { return b.To <= bound })
	for i := range c.BlocksBelow(bound) {
		c.Blocks[i].Uncounted = true
	}
}
