package trial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

// shelver is a poster whose first readings are erased by a delete that has left the view.
type shelver struct {
	*poster
	request cluster.EditRequest
	erased  int64     // the stamp of one such reading
	before  sim.Image // a store's disk from before the delete
	object  string    // of its volume
}

func inShelver(t *testing.T, script func(*shelver)) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		stamps := p.live(20)
		s := &shelver{poster: p, erased: stamps[3], before: p.with(cluster.Store)[0].machine.Disk.Copy()}
		s.request = cluster.EditRequest{RequestID: "many", Kind: cluster.EditDelete, Meters: []string{"a"}, To: point.AlignDown(stamps[10], int64(time.Second))}
		for n := range editlog.MaxDeleteBytes / 4 / point.MaxMeterLen {
			s.request.Meters = append(s.request.Meters, fmt.Sprintf("%0*d", point.MaxMeterLen, n))
		}
		s.sendDelete()
		for _, at := range stamps[:10] {
			delete(p.want, at)
		}
		p.require(p.lastEdit().Shelved == nil, "a delete of hot time is shelved")
		p.live(50)
		record := p.lastEdit()
		p.require(record.Shelved != nil && record.Meters == nil, "the view still has %d meters", len(record.Meters))
		s.object = shelf.ObjectName(record.Shelved.Volume)
		script(s)
	}, sweptSoon)
}

func (s *shelver) sendDelete() {
	s.run("deleting", func(h *host) error {
		number, err := h.node.Edits.Begin(s.request)
		s.require(number <= 1, "a repeat makes edit %d", number)
		return err
	})
}

// staysErased requires that no read shows an erased reading, and that a replace with no consent cannot bring one back.
func (s *shelver) staysErased() {
	s.run("reading", func(h *host) error {
		_, err := s.survey(h)
		return err
	})
	s.run("replacing", func(h *host) error {
		number, err := h.node.Edits.Begin(cluster.EditRequest{RequestID: fmt.Sprint(s.Now()), Kind: cluster.EditReplace})
		if err != nil {
			return err
		}
		staged, err := h.importer.StageLines(importer.PieceID{Edit: number, Piece: 1}, fmt.Appendf(nil, "r,meter=a load=1 %d\n", s.erased), time.Nanosecond)
		s.require(err != nil || len(staged.Refused) == 1 && staged.Refused[0].Reason == point.Conflict, "a line in erased time gets %+v", staged)
		return err
	})
	s.run("listing the meters", func(h *host) error {
		listed, err := h.node.Edits.ShelvedWith(1)
		s.require(err != nil || slices.Equal(listed[0].Meters, slices.Sorted(slices.Values(s.request.Meters))), "the delete has other meters")
		return err
	})
}

func (s *shelver) awaitObject(b *sim.Bucket, content string) {
	s.await("putting the volume", time.Minute, func() error {
		if string(contentsOf(b.Objects)[s.object]) != content {
			return fmt.Errorf("%s is missing or damaged", s.object)
		}
		return nil
	})
}

func (s *shelver) putObject(b *sim.Bucket, content string) {
	s.must(b.Objects.Put(s.object, strings.NewReader(content), int64(len(content))))
}

func TestAShelvedDeleteHoldsAndItsVolumeIsMended(t *testing.T) {
	inShelver(t, func(s *shelver) {
		sound := string(contentsOf(s.cold.Objects)[s.object])
		s.must(s.cold.Objects.Delete(s.object))
		s.awaitObject(s.cold, sound)
		s.putObject(s.cold, sound[:len(sound)-1])
		s.awaitObject(s.cold, sound)
		s.sendDelete()
		s.staysErased()
	})
}

// The only disk that is left has the erased values, and no manifest has the erasures.
func TestAGroupFromBeforeAShelvedDeleteServesNothingWithoutItsVolume(t *testing.T) {
	inShelver(t, func(s *shelver) {
		stores, sound := s.with(cluster.Store), string(contentsOf(s.cold.Objects)[s.object])
		s.stop(stores...)
		for _, name := range append(named(s.cold.Objects, "/manifest-"), s.object) {
			s.must(s.cold.Objects.Delete(name))
		}
		s.start(stores...)
		s.rebuild(&s.before)
		s.Sleep(20 * time.Second)
		router := s.hosts[0]
		err := s.ask(router, func() error {
			_, err := s.survey(router)
			return err
		})
		s.require(err != nil && strings.Contains(err.Error(), s.object), "a read gives %v", err)
		s.putObject(s.cold, sound)
		s.staysErased()
	})
}

func TestAShelvedDeleteOutlastsARestore(t *testing.T) {
	for _, source := range []string{"a backup", "the cold store"} {
		t.Run(source, func(t *testing.T) {
			inShelver(t, func(s *shelver) {
				from, sound := s.cold, string(contentsOf(s.cold.Objects)[s.object])
				if source == "a backup" {
					s.backUp(0)
					from = s.buckets[backupURL]
				}
				s.poster, _ = s.restoreFrom(from)
				s.must(from.Objects.Delete(s.object))
				s.staysErased()
				s.awaitObject(s.cold, sound)
			})
		})
	}
}

func TestARestoreFailsTheDeletesWhoseVolumeIsLost(t *testing.T) {
	inShelver(t, func(s *shelver) {
		s.backUp(0)
		backup := s.buckets[backupURL]
		s.putObject(backup, "damaged")
		s.require(strings.Contains(fmt.Sprint(problemsIn(backup.Objects)), s.object), "a check finds %v", problemsIn(backup.Objects))
		s.require(strings.Contains(fmt.Sprint(s.plan(backup).Lacks), s.object), "the restore says nothing of it")
		target, _ := s.restoreFrom(backup)
		target.holds()
		s.require(target.lastEdit().State == cluster.EditFailed, "the delete is %s", target.lastEdit().State)
	})
}
