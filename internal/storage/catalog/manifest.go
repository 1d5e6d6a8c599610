package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Manifest is a catalog as a bucket keeps it.
type Manifest struct {
	Catalog
	// Cluster is nil in a manifest of the first release.
	Cluster *cluster.Portrait `json:"cluster,omitempty"`
	Backup  *Backup           `json:"backup,omitempty"`
	// Timeline, if set, has the past and the first schemes of the timeline, and Cluster has only the later schemes.
	Timeline *StoredTimeline `json:"timeline,omitempty"`
	// Disputes are those that were open, and a restored group begins with them. They have their values only in a backup.
	Disputes []doubt.Dispute `json:"disputes,omitempty"`
	// Unverified is the time in which the group may have lacked acknowledged points. A restore declares it as a loss.
	Unverified point.Span `json:"unverified,omitzero"`
}

// StoredTimeline names the copies of an encoded timeline in a bucket.
type StoredTimeline struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

// EncodeTimeline returns a portrait's past and schemes, as DecodeTimeline reads them.
func EncodeTimeline(p *cluster.Portrait) []byte {
	return wrap(cluster.Piece{Past: p.Past, Schemes: p.Schemes})
}

// Start is what a stored timeline holds.
type Start struct {
	cluster.Piece
	// Edits is zero unless the record of edits is long. A manifest then has only the changes to it.
	Edits cluster.Edits `json:"edits,omitzero"`
}

// EncodeWithEdits is EncodeTimeline with the portrait's edits too.
func EncodeWithEdits(p *cluster.Portrait) []byte {
	return wrap(Start{cluster.Piece{Past: p.Past, Schemes: p.Schemes}, p.Edits})
}

// DecodeTimeline returns what was encoded.
func DecodeTimeline(encoded []byte) (*Start, error) {
	return decodeBody[Start](encoded)
}

// Backup is what the manifest of a backup has beyond that of a cluster's own bucket.
type Backup struct {
	// ID and Number are as in the backup's request and the group's part. A program of cluster format 1 wrote neither.
	ID     string `json:"id,omitempty"`
	Number uint64 `json:"number,omitempty"`
	// Draft names the object without which the part cannot get into a record. Earlier releases wrote none.
	Draft string `json:"draft,omitempty"`
	// First is set if the bucket had no record when it began.
	First bool `json:"first,omitempty"`
	// The backup holds all that was acknowledged before Began. Groups are those that the cluster had then.
	Began  int64              `json:"began"`
	Groups []timeline.GroupID `json:"groups"`
	// Tail holds the points of the open window, if it had any.
	Tail *Copy `json:"tail,omitempty"`
}

// LossesOf returns what a group that is restored from the manifest must declare. The node that could have verified its points is no
// part of the restored cluster. So its unverified time is a loss that is not proven, and that no copy can close.
func (m *Manifest) LossesOf(group timeline.GroupID) (losses []cluster.KnownLoss) {
	if m.Cluster != nil {
		losses = slices.Clip(m.Cluster.Losses[group])
	}
	if span := m.Unverified; !span.Empty() {
		id := xxhash.Sum64(fmt.Appendf(nil, "unverified from %d", span.From)) | 1
		losses = append(losses, cluster.KnownLoss{ID: id, From: span.From, Until: span.To, Needed: 1, CutOff: true})
	}
	return losses
}

// Encode returns the bytes that DecodeManifest reads.
func (m *Manifest) Encode() []byte {
	if packed := m.packedErasures(); packed != nil {
		return wrap(struct {
			*Manifest
			Erasures []byte `json:"erasures"`
		}{m, packed})
	}
	return wrap(m)
}

// DecodeManifest returns the manifest that was encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	c, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	var whole struct{ Body Manifest }
	if err := json.Unmarshal(encoded, &whole); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	whole.Body.Catalog = *c
	return &whole.Body, nil
}

// AllCopies returns the copies of the blocks and the annexes, and the tail of a backup.
func (m *Manifest) AllCopies() []Copy { return slices.Concat(m.BlockCopies(), filesOf(m.AnnexCopies)) }

// BlockCopies is AllCopies without the annexes.
func (m *Manifest) BlockCopies() []Copy {
	if m.Backup == nil || m.Backup.Tail == nil {
		return m.Copies
	}
	return append(slices.Clip(m.Copies), *m.Backup.Tail)
}

// MayShare reports whether two copies of blocks may have the same point. The copies of one history never do. Stranded copies may come
// from several histories, which shows in an overlap between blocks that are not layers.
func (m *Manifest) MayShare(a, b Copy) bool {
	if !a.overlaps(b.From, b.To) {
		return false
	}
	if first, second := slices.Contains(m.Stranded, a), slices.Contains(m.Stranded, b); !first || !second {
		return first || second
	}
	bases := slices.DeleteFunc(m.StrandedBlocks(), func(s Copy) bool { return s.Late })
	for i := 1; i < len(bases); i++ {
		if bases[i].From < bases[i-1].To {
			return true
		}
	}
	return false
}

// Taken returns the copies that become the blocks of a group that is made from the manifest, in order.
func (m *Manifest) Taken(origin *cluster.Origin) []Copy {
	copies := slices.Clone(m.Copies)
	if origin.Reclaims {
		copies = append(copies, m.StrandedBlocks()...)
		sortCopies(copies)
	}
	return slices.DeleteFunc(copies, func(c Copy) bool {
		return max(c.From, m.Below) >= max(origin.Sealed, origin.Early) || slices.Contains(origin.Without, c.Object)
	})
}

// Adopted returns the copies that become the annexes of such a group, in order of posting.
func (m *Manifest) Adopted(origin *cluster.Origin) []Copy {
	adopted, _ := m.restoredAnnexes(origin)
	return filesOf(adopted)
}

// Restored returns the first catalog of a group that is made from a manifest. The blocks that Taken returns become its own, and those
// from origin.Sealed up to origin.Early are early blocks. It borrows the segments where they are. No time is shut in it, since it has no
// handover under way and must be able to post the points of stranded copies.
func (m *Manifest) Restored(origin *cluster.Origin) (*Catalog, error) {
	c := &Catalog{RetainedFrom: m.RetainedFrom, Below: m.Below, Sealed: origin.Sealed, Early: origin.Early, Mirrored: m.Below}
	for _, s := range FilesOf(&m.Catalog) {
		s.Source = cmp.Or(s.Source, origin.URL)
		AddFile(c, s)
	}
	for _, copied := range m.Taken(origin) {
		copied.Uncounted, copied.Mixed, copied.Amended = copied.From < c.Below, false, false
		c.Blocks = append(c.Blocks, copied.Block)
	}
	var adopted []AnnexCopy
	adopted, c.Stranded = m.restoredAnnexes(origin)
	for _, a := range adopted {
		c.Annexes = append(c.Annexes, a.Annex)
	}
	c.Posted, c.Edited = m.Posted, m.Edited
	c.Replaced = m.Replaced
	return c, c.check()
}

// Record is the last object that a backup writes. It says that the backup is whole.
type Record struct {
	ID string `json:"id"`
	// Number is the lowest of its parts'. Backups are in order of Number, and then of Began, since clocks may go back.
	Number uint64                                  `json:"number"`
	Began  int64                                   `json:"began"`
	Parts  map[timeline.GroupID]cluster.BackupPart `json:"parts"`
	// Volumes is how many volumes of schemes the bucket had.
	Volumes int `json:"volumes,omitempty"`
}

// Encode returns the bytes that DecodeRecord reads.
func (r *Record) Encode() []byte { return wrap(r) }

// DecodeRecord returns the record that was encoded.
func DecodeRecord(encoded []byte) (*Record, error) { return decodeBody[Record](encoded) }

// Volume is the schemes of one fold, as a bucket keeps them.
type Volume struct {
	Schemes []timeline.Scheme `json:"schemes"`
}

// Encode returns the bytes that DecodeVolume reads.
func (v *Volume) Encode() []byte { return wrap(v) }

// DecodeVolume returns the volume that was encoded.
func DecodeVolume(encoded []byte) (*Volume, error) { return decodeBody[Volume](encoded) }

// Loan names the manifest, the segments and the copies in a folder that a restored cluster may still need.
type Loan struct {
	Objects []string `json:"objects"`
	// Taken is when the loan was made, by the command's clock, and Router is the address of the restored cluster. Both only help an operator.
	Taken  int64  `json:"taken,omitempty"`
	Router string `json:"router,omitempty"`
}

// Encode returns the bytes that DecodeLoan reads.
func (l *Loan) Encode() []byte { return wrap(l) }

// DecodeLoan returns the loan that was encoded.
func DecodeLoan(encoded []byte) (*Loan, error) { return decodeBody[Loan](encoded) }

func decodeBody[T any](encoded []byte) (*T, error) {
	body := new(T)
	e, err := unwrap(encoded)
	if err == nil {
		err = json.Unmarshal(e.Body, body)
	}
	return body, err
}
