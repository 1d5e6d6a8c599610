package control

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Schemes that are folded out of the view stay in full on the control members' disks, one sealed
// file for each fold. Imports, the listings and legacyAnswers read them.

// keptSchemes is how many of the newest schemes stay in the view however old they are.
const keptSchemes = 1024

const volumeLabel = "schemes-"

// shelved is one volume of the archive.
type shelved struct {
	File        string
	From, Until int64 // the times that its schemes and partitions cover

	volume *timeline.Volume // until File is written
}

// foldSchemes drafts a fold once the oldest schemes have outlived the hot retention.
func foldSchemes(d *draft) error {
	schemes := d.view.Timeline.Schemes()
	if len(schemes) >= keptSchemes+timeline.FoldStep &&
		schemes[timeline.FoldStep].Effective < d.view.Clock.Aged-int64(d.view.Settings.HotRetention) {
		d.revise()
		d.Folded += timeline.FoldStep
	}
	return nil
}

// fold returns the volume that the next fold takes from a timeline, and the rest.
func fold(line *timeline.Timeline) (shelved, *timeline.Timeline, error) {
	next, volume, err := line.Fold()
	if err != nil {
		return shelved{}, nil, err
	}
	entry := shelved{From: volume.Schemes[0].Effective, Until: next.Schemes()[0].Effective, volume: volume}
	for _, span := range volume.Ended {
		entry.From = min(entry.From, span.From)
	}
	return entry, next, nil
}

// shelveUpTo keeps the volumes that a later past has folded out of a timeline, if that has them all.
func (m *machine) shelveUpTo(line *timeline.Timeline, past *timeline.Past) error {
	var entries []shelved
	for line.Past().Version < past.Version && len(line.Schemes()) > timeline.FoldStep {
		entry, rest, err := fold(line)
		if err != nil {
			return err
		}
		entries, line = append(entries, entry), rest
	}
	if line.Past().Hash == past.Hash {
		m.shelve(entries...)
	}
	return nil
}

// shelve adds those of some volumes to the archive that it lacks.
func (m *machine) shelve(entries ...shelved) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, entry := range entries {
		if i, found := findVolume(m.archive, entry.first()); !found {
			m.archive = slices.Insert(m.archive, i, entry)
		}
	}
}

// findVolume returns the place in an archive of the volume that begins with a version.
func findVolume(archive []shelved, first timeline.Version) (_ int, found bool) {
	return slices.BinarySearchFunc(archive, first, func(s shelved, first timeline.Version) int { return cmp.Compare(s.first(), first) })
}

func (m *machine) volumes() []shelved {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.archive)
}

func (m *machine) writeVolume(entry *shelved) error {
	w, err := disk.CreateSealed(m.fs, m.dir, fmt.Sprint(volumeLabel, entry.volume.Schemes[0].Version))
	if err != nil {
		return err
	}
	_ = w.WriteByte(formatVersion) // Seal reports the error
	_ = json.NewEncoder(w).Encode(entry.volume)
	entry.File, err = w.Seal()
	if err == nil {
		entry.volume = nil
	}
	return err
}

// first returns the version of the volume's first scheme.
func (s *shelved) first() (version timeline.Version) {
	if s.volume != nil {
		return s.volume.Schemes[0].Version
	}
	_, _ = fmt.Sscanf(s.File, volumeLabel+"%d.", &version) // writeVolume gave the name.
	return version
}

// lackingUntil returns a time above all that the missing volumes cover. A member lacks those that were folded before control was
// recovered, until it has fetched them.
func lackingUntil(volumes []shelved, folded timeline.Version) int64 {
	until, next := int64(timeline.Open), folded+1
	for _, entry := range slices.Backward(volumes) {
		if entry.first()+timeline.FoldStep == next {
			until, next = entry.Until, entry.first()
		}
	}
	if next == 1 {
		return math.MinInt64
	}
	return until
}

// history returns the first volume from an index on that touches the range.
func (l *leader) history(req cluster.HistoryRequest) (page cluster.HistoryPage, err error) {
	if l.view().Timeline.Past().Version < req.Folded {
		return page, rpc.Errorf(rpc.Unavailable, "this control member is behind")
	}
	volumes := l.machine.volumes()
	page.Partial = req.From < lackingUntil(volumes, req.Folded)
	for i, entry := range volumes {
		if i < req.Next || entry.From >= req.To || entry.Until <= req.From {
			continue
		}
		page.Next = i + 1
		page.Volume, err = l.readVolume(entry)
		break
	}
	return page, err
}

func (l *leader) readVolume(entry shelved) (*timeline.Volume, error) {
	volume, err := entry.read(l.machine.fs, l.machine.dir)
	l.replica.Files.Damage(err)
	return volume, err
}

func (s *shelved) read(fs disk.FS, dir string) (volume *timeline.Volume, err error) {
	if s.volume != nil {
		return s.volume, nil
	}
	var data bytes.Buffer
	if err = disk.ReadSealed(fs, path.Join(dir, s.File), &data); err == nil {
		err = decode(data.Bytes(), &volume)
	}
	return volume, err
}
