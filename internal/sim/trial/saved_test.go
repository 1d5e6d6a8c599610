package trial

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// A saved cluster is the folders of three nodes and their cold store, as some version left them when it was
// killed under load. Every later version must read it. What follows describes the saved points, so it never changes.

var saveAs = flag.String("save", "", "write a saved cluster of this version to testdata/NAME.tar.zst")

const (
	savedMeters  = 24
	savedSeconds = 100
	savedBucket  = 5 * time.Second
	coldFolder   = "cold"
	// savedMoves is how often a partition moves in each second, which is enough for two folds.
	savedMoves, savedFolds = 13, 2
	// The first saved cluster had only a few schemes.
	firstSaved, firstSavedSchemes = "testdata/1.tar.zst", 4
)

// savedSplits has the meter at which a partition is split in some seconds.
var savedSplits = map[int]string{20: "m06", 85: "m03"}

var savedFrom = time.Date(2030, time.July, 1, 0, 0, 0, 0, time.UTC)

// savedPoint returns a meter's report in some second. The values are decimals, full floats and gaps.
func savedPoint(meter, second int) (id string, at int64, values map[string]float64) {
	values = map[string]float64{"voltage": float64(2290+meter*second%23) / 10, "load": float64(meter+second) / 7}
	if (meter+second)%5 != 0 {
		values["temperature"] = float64(meter - second/10)
	}
	return fmt.Sprintf("m%02d", meter), savedFrom.UnixNano() + int64(second*1e9+meter*1e6+meter*second%3), values
}

func TestSavedClustersReadBack(t *testing.T) {
	if *saveAs != "" {
		inSavedSite(t, func(s *site) error { return s.save(filepath.Join("testdata", *saveAs+".tar.zst")) })
	}
	archives, _ := filepath.Glob("testdata/*.tar.zst")
	if len(archives) == 0 {
		t.Fatal("testdata holds no saved cluster")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			inSavedSite(t, func(s *site) error {
				s.Sleep(time.Duration(savedFrom.UnixNano()-s.Now()) + (savedSeconds+1)*time.Second)
				s.addSavedHosts()
				if err := s.restore(archive); err != nil {
					return err
				}
				s.await("opening the saved cluster", time.Minute, s.whole)
				h := s.hosts[0]
				return s.ask(h, func() error {
					return errors.Join(checkSavedSchemes(archive, h), checkSaved(t, h), checkSavedEdits(archive, h))
				})
			})
		})
	}
}

func inSavedSite(t *testing.T, script func(*site) error) {
	var err error
	if failure := sim.Run(1, func(w *sim.World) { err = script(newSite(w, nil)) }); failure != nil || err != nil {
		t.Fatal(errors.Join(failure, err))
	}
}

func (s *site) addSavedHosts() {
	for range 3 {
		s.control = append(s.control, s.addHost("", cluster.Store, cluster.Control, cluster.Router).Addr)
	}
}

func (s *site) save(archive string) error {
	settings := cluster.DefaultSettings()
	settings.FieldKinds = cluster.FieldKinds{"load": {Quantity: point.Power}, "temperature": {Quantity: point.Register, Rate: 1e4, Slack: 1}}
	settings.LateWindow, settings.HotRetention, settings.ColdBucket = 15*time.Second, 40*time.Second, savedBucket
	settings.ColdURL, settings.KeepRaw, settings.Autopilot = "http://cold/wattshed", true, false
	s.addSavedHosts()
	s.form(settings, []string{"m12"}, time.Minute)
	for second, h := 0, s.hosts[0]; second < savedSeconds; second++ {
		s.Sleep(time.Duration(savedFrom.UnixNano()-s.Now()) + time.Duration(second)*time.Second)
		err := s.ask(h, func() error { return errors.Join(writeSaved(h, second), changeSaved(h, second)) })
		if second == savedEditing {
			err = errors.Join(err, s.editSaved())
		}
		if err != nil {
			return err
		}
	}
	files, err := s.killAndCopy()
	if err != nil {
		return err
	}
	return pack(archive, files)
}

func pack(archive string, files fs.FS) error {
	var plain bytes.Buffer
	w := tar.NewWriter(&plain)
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err := errors.Join(err, w.AddFS(files), w.Close()); err != nil {
		return err
	}
	return os.WriteFile(archive, packer.EncodeAll(plain.Bytes(), nil), 0o644)
}

func unpack(archive string) (fstest.MapFS, error) {
	packed, err := os.ReadFile(archive)
	if err != nil {
		return nil, err
	}
	plain, err := zstd.DecodeTo(nil, packed)
	files := fstest.MapFS{}
	for r := tar.NewReader(bytes.NewReader(plain)); err == nil; {
		var header *tar.Header
		header, err = r.Next()
		if errors.Is(err, io.EOF) {
			return files, nil
		} else if err == nil && header.Typeflag == tar.TypeReg {
			files[header.Name] = new(fstest.MapFile)
			files[header.Name].Data, err = io.ReadAll(r)
		}
	}
	return nil, err
}

// writeSaved holds some meters' points back for ten seconds at a time, so that there are layers.
func writeSaved(h *host, second int) error {
	lines := irregularLines(second)
	for meter := range savedMeters {
		first := second
		if meter%8 == 0 {
			if second%10 != 9 && second != savedSeconds-1 {
				continue
			}
			first -= second % 10
		}
		for ; first <= second; first++ {
			if !isIrregular(meter, first) {
				lines = appendSavedLine(lines, meter, first)
			}
		}
	}
	if result := h.router.Write(lines, time.Nanosecond); result.Accepted != bytes.Count(lines, []byte("\n")) {
		return fmt.Errorf("second %d: %+v", second, result)
	}
	return nil
}

func appendSavedLine(lines []byte, meter, second int) []byte {
	id, at, values := savedPoint(meter, second)
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fields = append(fields, fmt.Sprint(name, "=", values[name]))
	}
	return fmt.Appendf(lines, "reading,meter=%s %s %d\n", id, strings.Join(fields, ","), at)
}

// changeSaved makes one second's changes of scheme.
func changeSaved(h *host, second int) error {
	change := func(meter string, of func(timeline.PartitionID) cluster.Change) error {
		view, err := h.node.Agent.Fresh(time.Second)
		if err == nil {
			open := view.Timeline.Place([]byte(meter), timeline.Open-1)
			_, err = h.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{of(open.ID)}})
		}
		return err
	}
	var err error
	if meter, due := savedSplits[second]; due {
		err = change(meter, func(id timeline.PartitionID) cluster.Change { return cluster.Change{Split: id, At: []string{meter}} })
	}
	for range savedMoves {
		err = errors.Join(err, change("m12", func(id timeline.PartitionID) cluster.Change { return cluster.Change{Move: id} }))
	}
	return err
}

// checkSavedSchemes requires every scheme to be listed, from the view or from control's files of folded ones.
func checkSavedSchemes(archive string, h *host) error {
	want, wantFolded := 1+len(savedSplits)+savedSeconds*savedMoves, savedFolds*timeline.FoldStep
	if archive == firstSaved {
		want, wantFolded = firstSavedSchemes, 0
	} else if hasEdits(archive) {
		want++ // The import made one.
	}
	line := h.reader.View().Timeline
	folded, err := h.node.Agent.History(line, 0, timeline.Open)
	all := slices.Concat(folded.Schemes, line.Schemes())
	if err != nil || len(all) != want || len(folded.Schemes) != wantFolded {
		return errors.Join(err, fmt.Errorf("%d schemes are listed, of which %d are folded", len(all), len(folded.Schemes)))
	}
	for i, scheme := range all {
		if scheme.Version != timeline.Version(i+1) {
			return fmt.Errorf("scheme %d is listed in place %d", scheme.Version, i+1)
		}
	}
	return checkRequestID(h, all[1])
}

func (s *site) killAndCopy() (fstest.MapFS, error) {
	files := fstest.MapFS{}
	add := func(name string, size int64) []byte {
		files[name] = &fstest.MapFile{Data: make([]byte, size), Mode: 0o644}
		return files[name].Data
	}
	for _, h := range s.hosts {
		h.gone = true
		h.process.Kill()
		disk := h.machine.Boot().FS()
		for name, size := range h.machine.Disk.Files() {
			file, err := disk.Open(name)
			if err == nil {
				_, err = io.ReadFull(io.NewSectionReader(file, 0, int64(size)), add(path.Join(h.Name, name), int64(size)))
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return files, s.cold.Objects.List("", func(name string, size int64) error {
		return s.cold.Objects.ReadAt(name, add(path.Join(coldFolder, name), size), 0)
	})
}

// restore fills the disks and the cold store, while the nodes are kept from starting.
func (s *site) restore(archive string) error {
	files, err := unpack(archive)
	if err != nil {
		return err
	}
	kinds := []string{"*/wal/*.log", "*/view", "*/groups/*/run-*", "*/groups/*/block-*", "cold/*/*/*.sum.*", "cold/*/*/*.raw.*"}
	if archive != firstSaved {
		kinds = append(kinds, "*/groups/0/schemes-*")
	}
	for _, kind := range kinds {
		if found, _ := fs.Glob(files, kind); len(found) == 0 {
			return fmt.Errorf("the saved cluster has no %s", kind)
		}
	}
	put := map[string]func(string, []byte) error{coldFolder: func(name string, data []byte) error {
		return s.cold.Objects.Put(name, bytes.NewReader(data), int64(len(data)))
	}}
	for _, h := range s.hosts {
		h.process = h.machine.Boot()
		defer h.process.Kill()
		put[h.Name] = h.putFile
	}
	for _, file := range slices.Sorted(maps.Keys(files)) {
		folder, name, _ := strings.Cut(file, "/")
		err = errors.Join(err, put[folder](name, files[file].Data))
	}
	return err
}

func (h *host) putFile(name string, data []byte) error {
	if err := h.process.FS().MakeDir(path.Dir(name)); err != nil {
		return err
	}
	file, err := h.process.FS().Create(name)
	if err == nil {
		_, err = file.WriteAt(data, 0)
	}
	return err
}

// checkSaved reads every point, and then each bucket's figures, which come from the summaries where time is cold.
func checkSaved(t *testing.T, h *host) error {
	if h.node.Store.Stats().PointsApplied == 0 {
		t.Error("no point came from the log")
	}
	return checkSavedPoints(h)
}

func checkSavedPoints(h *host) error {
	points, buckets := map[cell][]float64{}, map[cell][]float64{}
	for i := range savedMeters * savedSeconds {
		id, at, values := savedPoint(i%savedMeters, i/savedMeters)
		for field, value := range values {
			points[cell{id, field, at}] = []float64{value}
			bucket := cell{id, field, at - at%int64(savedBucket)}
			if old := buckets[bucket]; old != nil {
				buckets[bucket] = []float64{old[0] + 1, min(old[1], value), max(old[2], value), old[3] + value}
			} else {
				buckets[bucket] = []float64{1, value, value, value}
			}
		}
	}
	all := plan.Plan{Scan: point.Selector{From: savedFrom.UnixNano(), To: savedFrom.Add(savedSeconds * time.Second).UnixNano()}}
	readings, err := h.reader.Run(context.Background(), all)
	if err == nil {
		err = compareCells(readings, points)
	}
	if err != nil {
		return err
	}
	summaries, err := h.reader.Run(context.Background(), all.Grouped(plan.Group{Step: savedBucket, ByMeter: true}, plan.Summary{}))
	if err != nil {
		return err
	}
	return compareCells(summaries, buckets)
}

// cell is one field of one row.
type cell struct {
	meter, field string
	time         int64
}

// compareCells requires an answer to have each wanted cell once, and no other. It empties want.
func compareCells(answer *query.Answer, want map[cell][]float64) error {
	defer answer.Close()
	rows, err := answer.Next()
	for ; rows != nil; rows, err = answer.Next() {
		for i, at := range rows.Times {
			for f, field := range answer.Fields {
				key, got := cell{string(rows.Meter), field, at}, figuresOf(rows, f, i)
				if !sameFigures(got, want[key]) {
					return fmt.Errorf("%v reads as %v, not %v", key, got, want[key])
				}
				delete(want, key)
			}
		}
	}
	if err == nil && len(want) > 0 {
		err = fmt.Errorf("%d values are missing", len(want))
	}
	return err
}

func figuresOf(rows *query.Rows, field, i int) []float64 {
	if !rows.Raw() {
		f := &rows.Fields[field]
		return []float64{float64(f.Counts[i]), f.Min[i].Float(), f.Max[i].Float(), f.Sum[i].Float()}
	}
	if value := rows.Values[field][i]; value != point.Missing {
		return []float64{value.Float()}
	}
	return nil
}

// sameFigures allows for rounding in a sum, which is the fourth figure, and in no other.
func sameFigures(got, want []float64) bool {
	if len(got) == 4 && len(want) == 4 && math.Abs(got[3]-want[3]) < 1e-9 {
		got, want = got[:3], want[:3]
	}
	return slices.Equal(got, want)
}
