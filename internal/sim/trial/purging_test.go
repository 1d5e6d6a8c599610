package trial

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	logentry "github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// The loads of the meter that these tests erase are at least secretLoad, and no others are.
const secretMeter, secretLoad = "gone-customer", 7e6

// traces is the kinds of file in which a search has found those loads, each with one such file.
type traces map[string]string

func (found traces) note(kind, file string, columns ...[]point.Value) {
	if slices.ContainsFunc(slices.Concat(columns...), func(v point.Value) bool { return valueOr0(v) >= secretLoad }) {
		found[kind] = file
	}
}

func (found traces) inSeries(kind, file string) func(*point.Series) error {
	return func(s *point.Series) error {
		found.note(kind, file, s.Values[loadField])
		return nil
	}
}

// inHistory searches the history at the end of a file, if it has one. A file that is cut short has none.
func (found traces) inHistory(kind, file string, data []byte) {
	var source io.ReaderAt = bytes.NewReader(data)
	if kind == ".sum" {
		source = salted(data)
	}
	changes, _ := trail.Open(source, int64(len(data)), trail.SizeIn(data), file)
	_ = changes.Scan(point.Selector{Meters: []string{secretMeter}}).Each(func(*trail.Change) error {
		found["history in "+kind] = file
		return nil
	})
}

// search decodes every file of every disk, and every object of the cold store, whether or not anything names it.
func (p *poster) search() traces {
	found := traces{}
	for _, h := range p.hosts {
		// A copy of the disk stands still.
		copied := p.NewMachine(fmt.Sprint("copy-", p.Random.Uint64()))
		copied.Disk.Restore(h.machine.Disk.Copy())
		p.searchDisk(found, h.Name, copied)
	}
	for name, data := range contentsOf(p.cold.Objects) {
		source, size := salted(data), int64(len(data))-trail.SizeIn(data)
		kind := path.Ext(strings.TrimSuffix(name, ".000000"))
		switch found.inHistory(kind, name, data); kind {
		case ".raw":
			points, err := block.Open[point.Series](source, size, name, block.NewCache(0))
			p.must(err)
			p.must(block.Each(points.Scan(point.Selector{To: math.MaxInt64, Fields: 3}), found.inSeries(kind, name)))
		case ".block":
			p.must(block.Remains(source, size, 3, found.inSeries(kind, name)))
		case ".sum":
			file := func() (*summary.File, error) { return summary.Open(source, size, name, summary.NewCache(0)) }
			ahead := summary.OnDemand(objstore.New(sched.Real{}, p.cold.Objects).ReadAhead(1 << 20))
			p.must(block.Each(summary.Scan([][]summary.Source{{file}}, everything(), ahead), func(s *point.Summaries) error {
				found.note(kind, name, s.Fields[loadField].Max)
				return nil
			}))
		}
	}
	return found
}

func (p *poster) searchDisk(found traces, host string, m *sim.Machine) {
	names, logs := slices.Sorted(maps.Keys(m.Disk.Files())), []string{}
	for _, name := range names {
		source, base := bytes.NewReader(m.Disk.Content(name)), strings.TrimPrefix(path.Base(name), durable.StrayPrefix)
		kind, _, _ := strings.Cut(base, "-")
		switch visit := found.inSeries(kind, host+"/"+name); {
		case path.Ext(name) == ".log":
			logs = append(logs, path.Dir(name))
		case kind == "block" || kind == "annex":
			found.inHistory(kind, host+"/"+name, m.Disk.Content(name))
			p.must(disk.UnlessCorrupt(block.Remains(source, source.Size(), 3, visit)))
		case strings.HasPrefix(name, "staging/"):
			if bytes.Contains(m.Disk.Content(name), []byte(secretMeter)) { // Only a strip of its points names a meter.
				found["staging"] = host + "/" + name
			}
		case kind == "run":
			for _, other := range names { // One of them is its roster.
				ids := bytes.NewReader(m.Disk.Content(other))
				if roster, err := run.OpenRoster(ids, ids.Size(), other); err == nil {
					if r, err := run.Open(source, source.Size(), name, roster); err == nil {
						p.must(disk.UnlessCorrupt(r.Remains(3, visit)))
					}
				}
			}
		}
	}
	process, sifted := m.Boot(), false
	process.Go(func() {
		for _, dir := range slices.Compact(logs) {
			_, err := wal.Sift(process.FS(), dir, func(e wal.Entry, _ wal.Position) { found.inEntry(host+"/"+dir, e.Data) }, func() {}, func(string) {})
			p.must(err)
		}
		sifted = true
	})
	for !sifted {
		p.Sleep(time.Millisecond)
	}
}

// inEntry looks behind whatever consensus puts before an entry of a data group.
func (found traces) inEntry(log string, data []byte) {
	const longestHead = 24
	for skipped := range min(len(data), longestHead) {
		var points batch.Points
		switch e, _ := logentry.Decode(data[skipped:]); e := e.(type) {
		case logentry.Points:
			if e.Spread(&points) == nil && bytes.Contains(points.IDs, []byte(secretMeter)) {
				found.note("log", log, points.Values)
			}
		case logentry.Posting:
			found.inHistory("log", log, e.Body)
			_ = block.Remains(bytes.NewReader(e.Body), int64(len(e.Body)), 3, found.inSeries("log", log)) // It may be no posting at all.
		}
	}
}

// writeSecrets writes both meters for some seconds. The secret one also sends late points.
func (p *poster) writeSecrets(seconds int) {
	for i := range seconds {
		lines := fmt.Appendf(nil, "r,meter=%[1]s load=%[2]d %[3]d\nr,meter=%[1]s load=%[2]d %[4]d\n", secretMeter, secretLoad+i, p.stamp(0), p.stamp(2*posterWindow)+1)
		p.run("writing", func(h *host) error {
			if result := h.router.Write(lines, time.Nanosecond); result.Accepted != 2 {
				return fmt.Errorf("the lines get %v", result.Refused)
			}
			return nil
		})
		p.live(1)
	}
}

// erase makes a delete of one meter.
func (p *poster) erase(meter string, from, to int64) {
	request := cluster.EditRequest{RequestID: fmt.Sprint(p.Now()), Kind: cluster.EditDelete, Meters: []string{meter}, From: from, To: to}
	p.run("deleting", func(h *host) error {
		_, err := h.node.Edits.Begin(request)
		return err
	})
	maps.DeleteFunc(p.want, func(at int64, _ [3]float64) bool { return meter == "a" && from <= at && at < to })
	maps.DeleteFunc(p.corrections, func(at int64, _ [][2]float64) bool { return meter == "a" && from <= at && at < to })
}

func (p *poster) lastEdit() (last cluster.Edit) {
	p.run("listing the edits", func(h *host) error {
		edits, err := h.node.Edits.List()
		if err == nil {
			last = edits[len(edits)-1]
		}
		return err
	})
	return last
}

// awaitPurged requires that no trace is left at the moment when the last delete is done. It calls pass to let time pass.
func (p *poster) awaitPurged(pass func()) {
	for limit := p.Now() + int64(20*time.Minute); p.lastEdit().State != cluster.EditDone; pass() {
		p.require(p.Now() < limit, "the delete is still %+v", p.lastEdit())
	}
	found := p.search()
	p.require(len(found) == 0, "the delete is done, and its values are in %v", found)
	p.holds()
}

func (p *poster) requirePurging(reason string) {
	last := p.lastEdit()
	p.require(last.State == cluster.EditPurging && strings.Contains(last.Reason, reason), "the delete is %+v, and should be purging since %q", last, reason)
}

// sweptSoon lets a sweep follow within a minute. Nothing expires during a test.
func sweptSoon(s *cluster.Settings) { s.ColdRetention = 30 * time.Minute }

func TestErasedValuesAreInNoFileOnceTheDeleteIsDone(t *testing.T) {
	for name, pass := range map[string]func(*poster){"busy": func(p *poster) { p.live(1) }, "idle": func(p *poster) { p.Sleep(time.Second) }} {
		t.Run(name, func(t *testing.T) {
			inPoster(t, 30*time.Second, posterURL, func(p *poster) {
				before := traces{}
				for range 12 {
					p.writeSecrets(5)
					maps.Copy(before, p.search())
				}
				kinds := slices.Sorted(maps.Keys(before))
				p.require(slices.Equal(kinds, []string{".block", ".raw", ".sum", "annex", "block", "log", "run"}), "the search finds the values only in %v", kinds)
				p.erase(secretMeter, 0, math.MaxInt64)
				p.holds()
				p.Sleep(5 * time.Second)
				p.requirePurging("still hot")
				p.awaitPurged(func() { pass(p) })
			}, sweptSoon)
		})
	}
}

func TestADeleteTakesTheHistoryOutOfEveryFile(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		replace := func(at int64, load int) {
			p.run("replacing", func(h *host) error {
				id := importer.PieceID{Piece: 1}
				number, err := h.node.Edits.Begin(cluster.EditRequest{RequestID: fmt.Sprint(at, load), Kind: cluster.EditReplace})
				if id.Edit = number; err == nil {
					_, err = importer.New(h.node.Agent).StageLines(id, fmt.Appendf(nil, "r,meter=%s load=%d %d\n", secretMeter, load, at), time.Nanosecond)
				}
				return cmp.Or(err, h.node.Edits.Finish(number))
			})
		}
		before := traces{}
		for range 12 {
			at := p.stamp(0)
			replace(at, secretLoad)
			replace(at, 1) // Only the history has the secret now.
			p.correct(p.live(5)[0])
			maps.Copy(before, p.search())
		}
		for _, kind := range []string{".block", ".sum", "annex", "log"} {
			p.require(before["history in "+kind] != "", "the search finds history only in %v", before)
		}
		p.erase(secretMeter, 0, math.MaxInt64)
		p.awaitPurged(func() { p.live(1) })
		p.keepsHistory()
	}, sweptSoon)
}

func TestADeleteWaitsForAStoreThatIsAwayAndForWhatItSetsAside(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		away := p.with(cluster.Store)[0]
		p.writeSecrets(20)
		old := away.machine.Disk.Copy()
		p.writeSecrets(5)
		p.stop(away)
		p.erase(secretMeter, 0, math.MaxInt64)
		p.live(200)
		p.requirePurging("store " + away.Name + " is away")
		away.machine.Disk.Restore(old)
		p.start(away)
		p.awaitPurged(func() { p.live(1) })
	}, sweptSoon)
}

func TestADeleteWaitsForRowsThatAnImportHasStaged(t *testing.T) {
	for _, fate := range []string{"abandoned", "committed", "left behind"} {
		t.Run(fate, func(t *testing.T) {
			inPoster(t, 30*time.Second, posterURL, func(p *poster) {
				line := fmt.Appendf(nil, "r,meter=%s load=%d %d\n", secretMeter, int(secretLoad), p.stamp(0))
				p.live(60)
				var piece importer.PieceID
				p.run("staging", func(h *host) (err error) {
					if piece.Edit, err = h.node.Edits.Begin(cluster.EditRequest{RequestID: "staged", Kind: cluster.EditImport}); err == nil {
						_, err = h.importer.StageLines(piece, line, time.Nanosecond)
					}
					return err
				})
				holder, file, staged := strings.Cut(p.search()["staging"], "/")
				p.require(staged, "the search finds no staged row")
				p.erase(secretMeter, 0, math.MaxInt64)
				p.Sleep(4 * time.Minute)
				p.requirePurging("staged")
				leader := p.where(func(h *host) bool { return h.Name == holder })[0]
				switch fate {
				case "committed":
					p.run("committing", func(h *host) error {
						_, err := h.importer.Commit(piece, 1, true)
						return err
					})
				case "left behind": // A folder in the file's place makes its removal fail.
					files := leader.process.FS()
					p.must(p.ask(leader, func() error {
						return errors.Join(files.Rename(file, file+"x"), files.MakeDir(file), files.Rename(file+"x", file+"/x"))
					}))
					p.run("ending the import", func(h *host) error { return h.node.Edits.Finish(piece.Edit) })
				}
				p.awaitPurged(func() { p.Sleep(5 * time.Second) })
			}, sweptSoon)
		})
	}
}

func TestWithoutAColdStoreADeleteOnlyHides(t *testing.T) {
	inPoster(t, 30*time.Second, "", func(p *poster) {
		p.writeSecrets(20)
		p.erase(secretMeter, 0, math.MaxInt64)
		p.live(60)
		p.holds()
		p.requirePurging("no cold store")
	})
}

// A handover of nothing passes over the empty time after the late point, and must stop at the first block though that shows no point.
func TestBlocksWhosePointsAreAllErasedGoCold(t *testing.T) {
	inPoster(t, time.Minute, posterURL, func(p *poster) {
		p.post(15 * time.Second)
		p.live(5)
		p.erase("a", 0, math.MaxInt64)
		p.Sleep(25 * time.Second)
		p.stop(p.with(cluster.Store)...)
		p.Sleep(2 * time.Minute)
		p.start(p.with(cluster.Store)...)
		p.awaitPurged(func() { p.Sleep(time.Second) })
	}, sweptSoon)
}

// Each case keeps a file under a second name, as if its removal had failed.
func TestADeleteWaitsForAFileThatIsLeftBehind(t *testing.T) {
	for _, c := range []struct{ file, kept, reason string }{
		{"groups/1/block-", "aside/1/block-1-2.1", "set aside"},
		{"groups/1/run-", "groups/1/stray-run-1-1.1", "older file"},
		{"wal/", "wal/0000000000000000-00000000.log", "its log"},
	} {
		inPoster(t, 30*time.Second, posterURL, func(p *poster) {
			p.writeSecrets(20)
			leader := p.hosts[0].node.Agent.View().Groups[1].Leader
			h := p.where(func(h *host) bool { return h.Name == leader })[0]
			files := h.process.FS()
			p.must(p.ask(h, func() error {
				return errors.Join(files.MakeDir(path.Dir(c.kept)), files.Link(largestFile(h, c.file), c.kept))
			}))
			p.erase(secretMeter, 0, math.MaxInt64)
			p.Sleep(4 * time.Minute)
			p.requirePurging(c.reason)
			p.must(p.ask(h, func() error { return files.Remove(c.kept) }))
			p.awaitPurged(func() { p.Sleep(time.Second) })
		}, sweptSoon)
	}
}

func TestADeleteIsProvedAgainInABucketThatWasCopiedBeforeItsPurge(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		p.writeSecrets(5)
		p.Sleep(time.Minute)
		copied := contentsOf(p.cold.Objects)
		p.erase(secretMeter, 0, math.MaxInt64)
		p.awaitPurged(func() { p.Sleep(time.Second) })
		copied.putInto(p.cold.Objects)
		p.run("moving the bucket", func(h *host) error {
			from := h.node.Agent.View().Settings
			to := from
			to.ColdURL = "http://moved/wattshed"
			return h.node.Agent.As("").Configure(from, to)
		})
		p.awaitPurged(func() { p.Sleep(time.Second) })
	}, sweptSoon)
}

func TestARowThatIsStampedAheadHoldsUpNoPurge(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		piece, ahead := importer.PieceID{Edit: p.beginImport()}, p.stamp(-time.Hour)
		p.run("importing", func(h *host) error {
			lines := fmt.Appendf(nil, "r,meter=b load=1 %d\nr,meter=%s load=%d %d\n", ahead, secretMeter, int(secretLoad), p.stamp(0))
			staged, err := h.importer.StageLines(piece, lines, time.Nanosecond)
			p.require(err != nil || staged.Accepted == 2, "the import gets %+v", staged)
			return err
		})
		for range 2 {
			p.writeSecrets(20)
			p.erase(secretMeter, 0, math.MaxInt64)
			p.awaitPurged(func() { p.Sleep(time.Second) })
		}
		p.run("repeating the row", func(h *host) error {
			other := h.router.Write(fmt.Appendf(nil, "r,meter=b load=0 %d\n", ahead), time.Nanosecond)
			same := h.router.Write(fmt.Appendf(nil, "r,meter=b load=1 %d\n", ahead), time.Nanosecond)
			p.require(other.Accepted == 0 && same.Accepted == 1, "another value gets %+v, and its own %+v", other, same)
			return nil
		})
	}, sweptSoon, func(s *cluster.Settings) { s.MaxFuture = 2 * time.Hour })
}
