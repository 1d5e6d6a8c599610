package trial

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const cutBucket = int64(20 * time.Second)

// withCutBucket gives a script the start of a cold bucket in the middle of which the imported meters moved to another group.
func withCutBucket(test *testing.T, script func(t *trial, router *host, start int64)) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		start := point.AlignDown(t.routersView().Clock.Time, cutBucket) + cutBucket
		t.Sleep(time.Duration(start-t.routersView().Clock.Time) + 3*time.Second)
		t.check(router.Name, t.move(router, importedPrefix))
		t.Sleep(2 * time.Minute)
		if line, id := t.routersView().Timeline, []byte(importedPrefix); line.Place(id, start+1).Group == line.Place(id, start+cutBucket-2).Group {
			t.Fail(errors.New("the move has not cut the bucket"))
		}
		script(t, router, start)
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 5*time.Second, 30*time.Second, time.Duration(cutBucket), false, false
	})
}

func TestABucketThatACutoverHasSplitIsJudgedWhole(test *testing.T) {
	withCutBucket(test, func(t *trial, router *host, early int64) {
		late, want := early+cutBucket-1, importedLoads{}
		for i, step := range []struct {
			kind           cluster.EditKind
			taken, refused importedLoads
		}{
			{kind: cluster.EditImport, taken: importedLoads{{0, late}: 999, {1, early}: 999}},
			{kind: cluster.EditImport, taken: importedLoads{{2, late}: 1}, refused: importedLoads{{0, early}: 1, {1, late}: 1}},
			{kind: cluster.EditReplace, taken: importedLoads{{1, early}: 2}, refused: importedLoads{{0, early}: 2}},
			{kind: cluster.EditReplace, refused: importedLoads{{0, early}: 3, {0, late - 1}: 3}},
			{kind: cluster.EditReplace, taken: importedLoads{{0, early}: 4, {0, late}: 4}},
			{kind: cluster.EditReplace, refused: importedLoads{{0, late}: 5}},
			{kind: cluster.EditImport, taken: importedLoads{{0, early}: 4, {0, late}: 4}},
		} {
			id := importer.PieceID{Edit: t.beginEdit(router, step.kind, fmt.Sprint(i))}
			if refused := t.importPiece(router, id, append(step.taken.lines(), step.refused.lines()...)); refused != len(step.refused) {
				t.Fail(fmt.Errorf("edit %d has %d refusals", i, refused))
			}
			maps.Copy(want, step.taken)
			t.check(router.Name, t.readImported(router, want))
		}
	})
}

// stage sends one request of a piece until its points are staged.
func (t *trial) stage(via *host, id importer.PieceID, loads importedLoads) {
	t.await("staging", time.Minute, func() error {
		return t.ask(via, func() error {
			staged, err := via.importer.StageLines(id, loads.lines(), time.Nanosecond)
			if err == nil && staged.Staged != int64(len(loads)) {
				err = fmt.Errorf("the request gets %+v", staged)
			}
			return err
		})
	})
}

func (t *trial) commit(via *host, id importer.PieceID, staged int64) importer.Committed {
	return t.commitWith(importer.Assurances{}, via, id, staged)
}

// wholeBuckets spares a piece the second try, so that its commit shows what a new leader knows by itself.
var wholeBuckets = importer.Assurances{WholeBuckets: true}

func (t *trial) commitWith(a importer.Assurances, via *host, id importer.PieceID, staged int64) (end importer.Committed) {
	t.await("a commit", time.Minute, func() error {
		return t.ask(via, func() (err error) {
			if end, err = via.importer.With(a).Commit(id, staged, false); end.Done || end.Lost {
				return nil
			}
			return errors.Join(errors.New("it has not ended"), err)
		})
	})
	return end
}

// commitOrResend commits a piece. If it is asked to, it sends the piece's requests once more, all of which must be cold by then.
func (t *trial) commitOrResend(via *host, id importer.PieceID, staged int64, requests ...importedLoads) importer.Committed {
	if end := t.commit(via, id, staged); !end.Lost {
		return end
	}
	staged = 0
	for _, loads := range requests {
		t.stage(via, id, loads)
		staged += int64(len(loads))
	}
	return t.commit(via, id, staged)
}

func TestAPieceIsSentAgainIfAGroupForgetsThatItSharesABucket(test *testing.T) {
	withCutBucket(test, func(t *trial, router *host, start int64) {
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditReplace, "a")}
		t.stage(router, id, importedLoads{{0, start + cutBucket - 1}: 1})
		other := t.routersView().Timeline.Place([]byte(importedPrefix+"0"), start).Group
		t.check(router.Name, t.ask(router, func() error {
			call, _ := json.Marshal(importer.PieceCall{PieceID: id, Verb: importer.Drop})
			_, err := router.node.Agent.CallGroup(other, rpc.KindPiece, readTimeout, call, rpc.Signature(""))
			return err
		}))
		if end := t.commit(router, id, 1); !end.Lost {
			t.Fail(fmt.Errorf("the commit gets %+v", end))
		}
	})
}

func TestAGroupKeepsAPieceWhileOnlyOthersGetItsPoints(test *testing.T) {
	breadth.FullOnly(test, "it simulates 18 minutes")
	withCutBucket(test, func(t *trial, router *host, start int64) {
		const slowRequests = 4
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}
		t.stage(router, id, importedLoads{{0, start - cutBucket}: 1})
		if line, id := t.routersView().Timeline, []byte(importedPrefix+"0"); line.Place(id, start-cutBucket).Group == line.Place(id, start+cutBucket).Group {
			t.Fail(errors.New("one group gets all the points"))
		}
		for request := range int64(slowRequests) {
			t.Sleep(4 * time.Minute)
			t.stage(router, id, importedLoads{{0, start + cutBucket + request}: 1})
		}
		if end := t.commit(router, id, 1+slowRequests); end.Accepted != 1+slowRequests {
			t.Fail(fmt.Errorf("the commit gets %+v", end))
		}
	})
}

func TestABucketThatGoesColdBetweenTwoRequestsIsJudgedWhole(test *testing.T) {
	for _, kind := range []cluster.EditKind{cluster.EditImport, cluster.EditReplace} {
		withCutBucket(test, func(t *trial, router *host, _ int64) {
			start, want := point.AlignDown(t.routersView().Clock.Time, cutBucket)-cutBucket, importedLoads{}
			loads := func(meter int64, seconds ...int64) importedLoads {
				some := importedLoads{}
				for _, s := range seconds {
					some[[2]int64{meter, start + s*int64(time.Second)}] = s + 1
				}
				return some
			}
			// Meter 2's bucket also has another edit's point, which the piece lacks.
			other, id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}, importer.PieceID{Edit: t.beginEdit(router, kind, "b")}
			t.importPiece(router, other, loads(2, 9).lines())
			maps.Copy(want, loads(2, 9))
			for _, hot := range []importedLoads{loads(0, 1, 7), loads(0, 4), loads(1, 0, 2), loads(2, 1), loads(3, 1)} {
				t.importPiece(router, id, hot.lines())
				maps.Copy(want, hot)
			}
			t.Sleep(90 * time.Second)
			for _, cold := range []importedLoads{loads(0, 0, 5, 8), loads(1, 2, 3)} {
				t.stage(router, id, cold)
				maps.Copy(want, cold)
			}
			t.stage(router, id, loads(2, 2, 3))
			if end := t.commit(router, id, 7); end.Accepted != 5 || len(end.Refused) != 2 || end.Refused[0].Points != 1 || end.Refused[1].Points != 1 {
				t.Fail(fmt.Errorf("the commit of the %s gets %+v", kind, end))
			}
			t.check(router.Name, t.readImported(router, want))
		})
	}
}

func TestAnEditIsNeverInConflictWithWhatItStoredAsHot(test *testing.T) {
	for _, c := range []struct {
		kind cluster.EditKind
		// outlasted is set if the time at which the first request was posted goes cold too.
		outlasted bool
	}{{cluster.EditImport, false}, {cluster.EditReplace, false}, {cluster.EditImport, true}} {
		play(test, controlApart(3), func(t *trial) {
			router, want := t.with(cluster.Router)[0], importedLoads{}
			at := point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(20*time.Second) + 1
			other, id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}, importer.PieceID{Edit: t.beginEdit(router, c.kind, "b")}
			// Meter 0 is sent again with more, and 1 is cut. 2 is repeated beside another edit's point, and 3 also gets a point too many.
			others, hot := importedLoads{{2, at}: 1, {3, at}: 1}, importedLoads{{0, at + 1}: 2, {1, at + 1}: 2, {2, at + 1}: 2, {3, at + 1}: 2}
			cold, refused := importedLoads{{0, at}: 3, {0, at + 1}: 2, {0, at + 2}: 4}, importedLoads{{3, at + 2}: 5}
			if !c.outlasted {
				maps.Copy(cold, importedLoads{{1, at}: 3, {1, at + 2}: 4, {2, at + 1}: 2, {3, at + 1}: 2})
			}
			t.importPiece(router, other, others.lines())
			t.importPiece(router, id, hot.lines())
			t.restart(t.with(cluster.Store), time.Second)
			if t.Sleep(20 * time.Second); c.outlasted {
				t.Sleep(30 * time.Second)
			}
			t.stage(router, id, cold)
			t.stage(router, id, refused)
			end := t.commitWith(wholeBuckets, router, id, int64(len(cold)+1))
			if end.Accepted != int64(len(cold)) || len(end.Refused) != 1 || end.Refused[0].Points != 1 || !c.outlasted && end.Refused[0].Contains(at+1) {
				t.Fail(fmt.Errorf("the commit of %+v gets %+v", c, end))
			}
			for _, loads := range []importedLoads{others, hot, cold} {
				maps.Copy(want, loads)
			}
			t.check(router.Name, t.readImported(router, want))
		}, func(s *cluster.Settings) {
			s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 3*time.Second, 24*time.Second, time.Second, false, false
		})
	}
}

func TestHotPiecesLeaveRoomForColdOnes(test *testing.T) {
	breadth.FullOnly(test, "it sends over a thousand pieces")
	play(test, controlApart(3), func(t *trial) {
		router, now := t.with(cluster.Router)[0], t.routersView().Clock.Time
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}
		for id.Piece = 1; id.Piece < 1100; id.Piece++ {
			t.importPiece(router, id, importedLoads{{0, now - int64(time.Hour) + int64(id.Piece)}: 1}.lines())
			if id.Piece%100 == 0 {
				everywhere := importedLoads{}
				for month := range int64(12) {
					everywhere[[2]int64{1, now - (1+month)*int64(720*time.Hour)}] = 1
				}
				t.importPiece(router, id, everywhere.lines())
			}
		}
		for month := range int64(12) {
			t.stage(router, id, importedLoads{{2, now - (1+month)*int64(720*time.Hour)}: 1})
		}
	}, func(s *cluster.Settings) { s.KeepRaw = false })
}

func TestABucketThatExpiresBetweenTwoRequestsIsTooOld(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		at := point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(50*time.Second)
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditReplace, "a")}
		t.importPiece(router, id, importedLoads{{0, at}: 1, {0, at + 1}: 1}.lines())
		t.stage(router, id, importedLoads{{0, at}: 2})
		for t.routersView().RetainedFrom() <= at {
			t.Sleep(100 * time.Millisecond)
		}
		if end := t.commit(router, id, 1); len(end.Refused) != 1 || end.Refused[0].Reason != point.TooOld {
			t.Fail(fmt.Errorf("the commit gets %+v", end))
		}
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdRetention, s.ColdBucket, s.KeepRaw = 3*time.Second, 24*time.Second, time.Minute, time.Second, false
	})
}

func TestACommitHasTheHotPointsThatItsReviewHad(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, meter := t.with(cluster.Router)[0], importedPrefix+"0"
		start := point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(20*time.Second)
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditReplace, "a")}
		t.importPiece(router, id, importedLoads{{0, start + 1}: 1}.lines())
		t.restart(t.with(cluster.Store), time.Second)
		t.Sleep(15 * time.Second)
		t.stage(router, id, importedLoads{{0, start + 2}: 2})
		for _, verb := range []importer.PieceCall{{Verb: importer.Share, Shared: cold.Shared{start: {meter}}}, {Verb: importer.Review, Staged: 1}} {
			verb.PieceID = id
			t.check(router.Name, t.ask(router, func() error {
				call, _ := json.Marshal(verb)
				_, err := router.node.Agent.CallGroup(t.routersView().Timeline.Place([]byte(meter), start).Group, rpc.KindPiece, readTimeout, call, rpc.Signature(""))
				return err
			}))
		}
		t.Sleep(40 * time.Second)
		if end := t.commit(router, id, 1); end.Accepted != 1 || len(end.Refused) > 0 {
			t.Fail(fmt.Errorf("the commit gets %+v", end))
		}
		t.check(router.Name, t.readImported(router, importedLoads{{0, start + 1}: 1, {0, start + 2}: 2}))
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 3*time.Second, 24*time.Second, time.Second, false, false
	})
}

func TestNoRefusalCoversAHotRowOfItsOwnPiece(test *testing.T) {
	// A long stop makes cluster time lag. A long pause outlasts the annexes.
	for _, c := range []struct{ stop, pause time.Duration }{{15 * time.Second, 20 * time.Second}, {time.Second, 50 * time.Second}} {
		play(test, controlApart(3), func(t *trial) {
			t.restart(t.hosts, c.stop)
			t.Sleep(30 * time.Second)
			router := t.with(cluster.Router)[0]
			at := point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(20*time.Second) + 1
			other, id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}, importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "b")}
			t.importPiece(router, other, importedLoads{{0, at}: 1}.lines())
			t.importPiece(router, id, importedLoads{{0, at + 2}: 1}.lines())
			t.restart(t.with(cluster.Store), time.Second)
			t.Sleep(c.pause)
			t.stage(router, id, importedLoads{{0, at + 1}: 2, {0, at + 3}: 2})
			end, refused := t.commitWith(wholeBuckets, router, id, 2), int64(0)
			for _, r := range end.Refused {
				if refused += r.Points; r.Contains(at + 2) {
					test.Errorf("with %+v, the stored row is in %+v", c, r)
				}
			}
			if refused != 2 {
				test.Errorf("with %+v, the commit gets %+v", c, end)
			}
		}, func(s *cluster.Settings) {
			s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 3*time.Second, 24*time.Second, time.Second, false, false
		})
	}
}

// splitAcrossLeaders has an edit store a point as hot beside another edit's, restarts the stores, and commits a second point once their
// bucket is cold. The points are by their places in that bucket. It checks that all but refused ones can be read.
func splitAcrossLeaders(test *testing.T, kind cluster.EditKind, pause time.Duration, others []int64) (end importer.Committed, first int64) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		first = point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(20*time.Second) + 1
		hot, cold, want := importedLoads{{0, first}: 1}, importedLoads{{0, first + 1}: 2}, importedLoads{{0, first}: 1}
		other := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}
		for _, place := range others {
			want[[2]int64{0, first + place}] = 1
			t.importPiece(router, other, importedLoads{{0, first + place}: 1}.lines())
		}
		id := importer.PieceID{Edit: t.beginEdit(router, kind, "b")}
		t.importPiece(router, id, hot.lines())
		t.restart(t.with(cluster.Store), time.Second)
		t.Sleep(pause)
		t.stage(router, id, cold)
		if end = t.commitOrResend(router, id, 1, hot, cold); len(end.Refused) == 0 {
			maps.Copy(want, cold)
		}
		t.check(router.Name, t.readImported(router, want))
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 3*time.Second, 24*time.Second, time.Second, false, false
	})
	return end, first
}

// No annex has a repeat, and a long pause outlasts the annexes. Only the old leader knew that the piece has its first point.
func TestASplitBucketIsCompletedUnderANewLeader(test *testing.T) {
	for _, kind := range []cluster.EditKind{cluster.EditImport, cluster.EditReplace} {
		for pause, others := range map[time.Duration][]int64{20 * time.Second: {0}, 50 * time.Second: nil} {
			if end, _ := splitAcrossLeaders(test, kind, pause, others); !end.Done || len(end.Refused) > 0 {
				test.Errorf("after %v, the commit of the %s gets %+v", pause, kind, end)
			}
		}
	}
}

func TestATrueConflictStandsOnceThePieceHasBeenSentAgain(test *testing.T) {
	end, first := splitAcrossLeaders(test, cluster.EditImport, 20*time.Second, []int64{5})
	if !end.Done || len(end.Refused) != 1 || end.Refused[0].Reason != point.Conflict || end.Refused[0].Contains(first) {
		test.Errorf("the commit gets %+v", end)
	}
}

// Each bucket has a reading that the piece lacks, and its summary does not show the piece's stored point. Meter 1's is a repeat, and the
// pause outlasts the annex that has meter 0's. Meter 2's was refused as hot, and must not pass for stored.
func TestAPieceThatIsSentAgainLateIsNotRefusedItsStoredPoints(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.Sleep(time.Minute)
		hot := point.AlignDown(t.routersView().Clock.Time, int64(time.Second)) - int64(15*time.Second) + 1
		cold := hot - int64(40*time.Second)
		want := importedLoads{{0, hot + 5}: 1, {1, hot}: 2, {1, hot + 5}: 1, {2, hot}: 9}
		t.importPiece(router, importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "a")}, want.lines())
		piece := importedLoads{{0, cold}: 3, {0, hot}: 2, {1, hot}: 2, {2, cold}: 3, {2, hot}: 2, {2, hot + int64(time.Second)}: 4}
		maps.Copy(want, piece)
		want[[2]int64{2, hot}] = 9
		id := importer.PieceID{Edit: t.beginEdit(router, cluster.EditImport, "b")}
		var first importer.Staged
		t.await("staging", time.Minute, func() error {
			return t.ask(router, func() (err error) {
				if first, err = router.importer.StageLines(id, piece.lines(), time.Nanosecond); first.Retryable() {
					return fmt.Errorf("%+v", first)
				}
				return err
			})
		})
		if !slices.Equal(first.AcceptedRows, []importer.Rows{{2, 3}, {6, 6}}) {
			t.Fail(fmt.Errorf("the request gets %+v", first))
		}
		t.restart(t.with(cluster.Store), time.Second)
		t.Sleep(50 * time.Second)
		if end := t.commitWith(wholeBuckets, router, id, first.Staged); !end.Lost {
			t.Fail(fmt.Errorf("the first commit gets %+v", end))
		}
		t.stage(router, id, importedLoads{{0, cold}: 3, {2, cold}: 3, {2, hot}: 2})
		end := t.commitWith(wholeBuckets, router, id, 3)
		if end.Accepted != 2 || len(end.Refused) != 1 || end.Refused[0].Meter != importedPrefix+"2" || end.Refused[0].Points != 1 {
			t.Fail(fmt.Errorf("the commit gets %+v", end))
		}
		t.check(router.Name, t.readImported(router, want))
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.KeepRaw, s.Autopilot = 3*time.Second, 24*time.Second, time.Second, false, false
	})
}
