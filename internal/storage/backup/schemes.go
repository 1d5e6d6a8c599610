package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A manifest has only an outline of the folded schemes. A bucket also keeps the schemes of each fold in full, as a volume, so that a
// restored cluster can list them, and import into their time. A volume's name has the version and the threshold of its last scheme.

const volumePrefix = "/schemes-"

type listedVolume struct {
	name      string
	size      int64
	last      timeline.Version
	effective int64
}

// listVolumes returns a cluster's volumes up to the first that is missing. Volumes are uploaded in order, so it reports that one as lost
// if there are later ones.
func listVolumes(b bucket.Bucket, clusterID string) (volumes []listedVolume, lost bool, err error) {
	err = b.List(clusterID+volumePrefix, func(name string, size int64) error {
		v := listedVolume{name: name, size: size}
		_, err := fmt.Sscanf(name[len(clusterID+volumePrefix):], "%d-%d", &v.last, &v.effective)
		if next := (len(volumes) + 1) * timeline.FoldStep; err == nil && int(v.last) == next {
			volumes = append(volumes, v)
		} else if err == nil && int(v.last) > next {
			lost = true
		}
		return nil
	})
	return volumes, lost, err
}

// KeepSchemes uploads the volumes that a bucket lacks, up to the version folded. That is the bucket at a URL, or the Store's own for "".
// It calls since for the folded schemes from a time on.
func KeepSchemes(t *objstore.Store, url, clusterID string, folded timeline.Version, since func(from int64) ([]timeline.Scheme, error)) (err error) {
	var b bucket.Bucket = t.Bucket
	if url != "" {
		if b, err = t.OpenOther(url); err != nil {
			return err
		}
	}
	volumes, _, err := listVolumes(b, clusterID)
	var have listedVolume
	if len(volumes) > 0 {
		have = volumes[len(volumes)-1]
	}
	if err != nil || have.last >= folded {
		return err
	}
	schemes, err := since(have.effective)
	if err != nil {
		return err
	}
	for volume := range slices.Chunk(schemes, timeline.FoldStep) {
		last := volume[len(volume)-1]
		if last.Version != have.last+timeline.FoldStep {
			continue // It is there, or control lacks one before it.
		}
		data := (&catalog.Volume{Schemes: volume}).Encode()
		if err := b.Put(fmt.Sprintf("%s%s%012d-%d", clusterID, volumePrefix, last.Version, last.Effective), bytes.NewReader(data), int64(len(data))); err != nil {
			return fmt.Errorf("%w: %w", objstore.ErrNotPut, err)
		}
		have.last = last.Version
	}
	return nil
}

// ReadSchemes returns those of the volume that begins with a version, or none if the bucket lacks it.
func ReadSchemes(t *objstore.Store, clusterID string, first timeline.Version) (schemes []timeline.Scheme, _ error) {
	var found []listedVolume
	err := t.Bucket.List(fmt.Sprintf("%s%s%012d-", clusterID, volumePrefix, first+timeline.FoldStep-1), func(name string, size int64) error {
		found = append(found, listedVolume{name: name, size: size})
		return nil
	})
	for _, v := range found {
		var volume *catalog.Volume
		if volume, err = objstore.ReadWhole(t, v.name, v.size, catalog.DecodeVolume); err == nil {
			return volume.Schemes, nil
		}
	}
	return nil, err
}

// lossAfter says that the next volume is gone.
func lossAfter(clusterID string, volumes []listedVolume) string {
	return fmt.Sprintf("%v: %s%s%012d-* is gone, so a restored cluster could take no import or correction of the time of its folded schemes",
		objstore.ErrDamaged, clusterID, volumePrefix, (len(volumes)+1)*timeline.FoldStep)
}

// checkVolumes lists a cluster's volumes and, if deep is set, reads them back. It adds any damage to the reports.
func (t *Archive) checkVolumes(clusterID string, reports []GroupReport, deep bool) ([]GroupReport, error) {
	var damaged []string
	volumes, lost, err := listVolumes(t.Bucket, clusterID)
	if lost {
		damaged = append(damaged, lossAfter(clusterID, volumes))
	}
	for i := 0; i < len(volumes) && err == nil && deep; i++ {
		_, err = objstore.ReadWhole(t.Store, volumes[i].name, volumes[i].size, catalog.DecodeVolume)
		err = t.noteDamage(volumes[i].name, err, &damaged)
	}
	if len(damaged) > 0 {
		reports = append(reports, GroupReport{Folder: clusterID, Problems: damaged})
	}
	return reports, err
}

// FoldedSchemes returns all those that a plan's timeline has folded, or none if the bucket lacks some.
func (t *Archive) FoldedSchemes(p *Plan) (schemes []timeline.Scheme, err error) {
	past := p.Portrait.Past
	if past == nil {
		return nil, nil
	}
	volumes, _, err := listVolumes(t.Bucket, p.held.clusterID)
	for i := 0; i < len(volumes) && err == nil && volumes[i].last <= past.Version; i++ {
		var volume *catalog.Volume
		if volume, err = objstore.ReadWhole(t.Store, volumes[i].name, volumes[i].size, catalog.DecodeVolume); err == nil {
			schemes = append(schemes, volume.Schemes...)
		}
	}
	if errors.Is(err, objstore.ErrDamaged) || err == nil && !past.Folds(schemes) {
		return nil, nil
	}
	return schemes, err
}
