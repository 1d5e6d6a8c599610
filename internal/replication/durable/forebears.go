package durable

import (
	"encoding/json"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// A lineage goes into notes and messages, so it is bounded. The leaderships that it has dropped are its forebears. A checkpoint keeps
// them in a file, so that a copy of any age can be compared with its group.

// ForebearsLabel is the label of that file.
const ForebearsLabel = "forebears"

// ForebearsFile returns the name of the checkpoint's file of forebears, or "".
func (cp Checkpoint) ForebearsFile() string {
	if i := slices.IndexFunc(cp.Files, func(name string) bool { return disk.LabelOf(name) == ForebearsLabel }); i >= 0 {
		return cp.Files[i]
	}
	return ""
}

// WholeLineage returns a later lineage of the checkpoint's log, with all the leaderships before it that the checkpoint knows.
func (cp Checkpoint) WholeLineage(fsys disk.FS, dir string, later Lineage) (Lineage, error) {
	var forebears Lineage
	if name := cp.ForebearsFile(); name != "" {
		content, err := Checkpoint{State: name}.ReadState(fsys, dir)
		if err == nil {
			err = json.Unmarshal(content[min(1, len(content)):], &forebears)
		}
		if err != nil {
			return nil, err
		}
	}
	known := slices.Concat(cp.Lineage.after(forebears), Lineage{{ID: forgotten, First: cp.Index + 1}})
	return later.after(known), nil
}

// SaveForebears returns the file of forebears for the next checkpoint, which has the lineage later. It returns "" if there are none.
func (cp Checkpoint) SaveForebears(fsys disk.FS, dir string, later Lineage) (string, error) {
	if !later.trimmed() {
		return "", nil
	}
	if cp.Lineage.trimmed() && cp.Lineage[1].ID == later[1].ID {
		return cp.ForebearsFile(), nil
	}
	whole, err := cp.WholeLineage(fsys, dir, later)
	if err != nil {
		return "", err
	}
	return WriteSealed(fsys, dir, ForebearsLabel, Encode(whole.UpTo(later[1].First-1)))
}

// trimmed reports whether the lineage has dropped some leaderships, and lists others.
func (l Lineage) trimmed() bool { return len(l) > 1 && l[0].ID == forgotten }

// after returns l with an earlier lineage of the same log in place of the leaderships that it has dropped.
func (l Lineage) after(earlier Lineage) Lineage {
	if !l.trimmed() || len(earlier) == 0 {
		return l
	}
	return slices.Concat(earlier.UpTo(l[1].First-1), l[1:])
}

// Around shortens a whole lineage to its newest leaderships, and those that bear on a log which ends at an index.
func (l Lineage) Around(end uint64) Lineage {
	cut := len(l.UpTo(end + 1))
	if newest := len(l) - MaxLineage; cut < newest {
		l = slices.Concat(l[:cut], Lineage{{ID: forgotten, First: l[cut].First}}, l[newest:])
	}
	if cut > MaxLineage {
		l = slices.Concat(Lineage{{ID: forgotten}}, l[cut-MaxLineage:])
	}
	return l
}
