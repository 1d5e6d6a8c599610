package control

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A control that was recovered, or has taken up the nodes' view, lacks volumes of its archive. Each member fetches those for itself, from
// the copies that members have set aside or from the cold store. The view has the hash of all folded schemes, so no source is trusted.

const (
	// A member looks at its archive once in archivePause. Each failure to mend it doubles that, up to longestArchivePause.
	archivePause, longestArchivePause = time.Second, time.Minute
	volumeTimeout                     = 4 * time.Second
)

// A volumeSource returns the schemes of the volume that begins with a version, or none.
type volumeSource func(first timeline.Version) []timeline.Scheme

func (s *Service) openMachine() *machine {
	if r := s.host.Replica(cluster.ControlGroup); r != nil {
		m, _ := r.Machine().(*machine)
		return m
	}
	return nil
}

func (s *Service) keepArchiveWhole() {
	for pause, failures := archivePause, 0; ; sched.Sleep(s.rt, pause) {
		m := s.openMachine()
		if m == nil {
			continue
		}
		view := m.view.Load()
		if view.Format < cluster.FormatVolumes || lackingUntil(m.volumes(), view.Timeline.Past().Version) == math.MinInt64 {
			pause, failures = archivePause, 0
			continue
		}
		// A source may be of another history, so each attempt begins with another.
		sources := s.volumeSources(view)
		turn := failures % len(sources)
		if err := m.mendArchive(view.Timeline, slices.Concat(sources[turn:], sources[:turn])); err != nil {
			if pause, failures = min(2*pause, longestArchivePause), failures+1; failures == 1 {
				s.log.Warn("control lacks folded schemes, so imports of their time wait", "error", err)
			}
		}
	}
}

// volumeSources returns this node's disk, the other nodes with the role, and the cold store.
func (s *Service) volumeSources(view *cluster.View) []volumeSource {
	sources := []volumeSource{s.keptSchemes}
	for _, n := range view.Nodes {
		if n.Has(cluster.Control) && !n.Down && n.Name != s.host.Name {
			sources = append(sources, func(first timeline.Version) []timeline.Scheme {
				page, err := rpc.CallJSON[cluster.HistoryPage](s.agent.Endpoint, n.Addr, rpc.KindHistory, volumeTimeout, cluster.HistoryRequest{Volume: first})
				if err != nil || page.Volume == nil {
					return nil
				}
				return page.Volume.Schemes
			})
		}
	}
	if view.HasMarkedBucket() {
		sources = append(sources, func(first timeline.Version) []timeline.Scheme {
			req := s.recordRequest(view)
			req.Volume = first
			page, _ := s.askStores(view, req) // The next attempt asks again.
			return page.Schemes
		})
	}
	return sources
}

// serveHistory answers for one volume at any member, and otherwise only at the leader.
func (s *Service) serveHistory(_ string, req cluster.HistoryRequest) (cluster.HistoryPage, error) {
	if req.Volume != 0 {
		return cluster.HistoryPage{Volume: &timeline.Volume{Schemes: s.keptSchemes(req.Volume)}}, nil
	}
	l, err := s.leading()
	if err != nil {
		return cluster.HistoryPage{}, err
	}
	return l.history(req)
}

// keptSchemes is the volumeSource of this node's archive, and of the copies of control that it has set aside.
func (s *Service) keptSchemes(first timeline.Version) []timeline.Scheme {
	if m := s.openMachine(); m != nil {
		if schemes := m.ownSchemes(first); schemes != nil {
			return schemes
		}
	}
	for _, copied := range s.host.Aside() {
		if copied.Group != cluster.ControlGroup {
			continue
		}
		dir := cluster.AsideFolder(copied.Group, copied.ID)
		names, _ := s.host.FS.List(dir) // A copy that cannot be read has nothing to give.
		for _, name := range names {
			if entry := (shelved{File: name}); strings.HasPrefix(name, volumeLabel) && entry.first() == first {
				if volume, err := entry.read(s.host.FS, dir); err == nil {
					return volume.Schemes
				}
			}
		}
	}
	return nil
}

func (m *machine) ownSchemes(first timeline.Version) []timeline.Scheme {
	archive := m.volumes()
	if i, found := findVolume(archive, first); found {
		if volume, err := archive[i].read(m.fs, m.dir); err == nil {
			return volume.Schemes
		}
	}
	return nil
}

// mendArchive folds all the schemes of a timeline's past anew, since a volume's partitions follow from all earlier ones. It keeps the
// volumes that the archive lacks, once the hash has proved them.
func (m *machine) mendArchive(whole *timeline.Timeline, sources []volumeSource) (err error) {
	past, line, archive := whole.Past(), &timeline.Timeline{}, m.volumes()
	var lacked []shelved
	for line.Past().Version < past.Version {
		first, schemes := line.Version()+1, whole.Schemes()[:1]
		if first <= past.Version {
			schemes = m.ownSchemes(first)
			for i := 0; len(schemes) == 0 && i < len(sources); i++ {
				schemes = sources[i](first)
			}
			if len(schemes) != timeline.FoldStep {
				return fmt.Errorf("no member and no cold store has given schemes %d to %d", first, first+timeline.FoldStep-1)
			}
		}
		if line, err = line.Append(schemes...); err != nil {
			return err
		}
		if len(line.Schemes()) > timeline.FoldStep {
			var entry shelved
			if entry, line, err = fold(line); err != nil {
				return err
			}
			if _, found := findVolume(archive, entry.first()); !found {
				lacked = append(lacked, entry)
			}
		}
	}
	if line.Past().Hash != past.Hash {
		return errors.New("the schemes that were found are of another timeline")
	}
	m.shelve(lacked...)
	m.legacy.Store(nil)
	return nil
}
