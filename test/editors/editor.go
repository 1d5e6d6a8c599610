package editors

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const retryPause = 300 * time.Millisecond

var errPutOff = errors.New("some lines were put off")

// Editor edits its meters, one edit at a time. No other editor may have any of them.
type Editor struct {
	*Clients
	own      []string
	turn     int
	deadline int64
}

// NewEditor returns an editor of some of the clients' meters.
func (c *Clients) NewEditor(meters ...string) *Editor { return &Editor{Clients: c, own: meters} }

// EditSomething makes an edit of any kind. It often gives up early, as an operator who is interrupted does.
func (e *Editor) EditSomething(random *rand.Rand) {
	// An edit that fails is in the history, and is no fault while faults are under way.
	_ = e.Edit(random, pick(random, Import, Replace, Replace, Delete), pick(random, time.Second, 4*time.Second, 15*time.Second))
}

// Edit makes an edit of some kind, and returns nil if it came to an end within the time.
func (e *Editor) Edit(random *rand.Rand, kind Kind, patience time.Duration) error {
	e.turn++
	e.deadline = e.clock.Now() + int64(patience)
	if kind == Delete {
		return e.erase(e.anySpan(random))
	}
	edit, _, err := e.begin(kind, Span{})
	pieces := e.anyPieces(random, kind)
	for i := 0; i < len(pieces) && err == nil; i++ {
		// Each attempt sends the same requests. Others would be staged beside them, and count toward the piece.
		cut := pick(random, 0, 0, random.IntN(len(pieces[i])))
		err = e.retry(func() (err error) {
			e.attempt(Change{Kind: kind, Edit: edit.Number, Turn: e.turn, Lines: pieces[i]}, func(change *Change) {
				err = e.sendPiece(random, change, i+1, cut, i == len(pieces)-1)
			})
			return err
		})
	}
	return err
}

// retry repeats a call until it succeeds, is of no use, or the editor's patience ends.
func (e *Editor) retry(call func() error) error {
	for {
		if err := call(); err == nil || errors.Is(err, ErrRefused) || errors.Is(err, ErrConflict) || e.clock.Now() >= e.deadline {
			return err
		}
		e.clock.Sleep(retryPause)
	}
}

func (e *Editor) begin(kind Kind, erased Span) (edit Edit, requests int, err error) {
	err = e.retry(func() (err error) {
		requests++
		edit, err = e.cluster.Begin(fmt.Sprintf("%s-%d", e.own[0], e.turn), kind, erased)
		return err
	})
	return edit, requests, err
}

func (e *Editor) erase(span Span) (err error) {
	e.attempt(Change{Kind: Delete, Turn: e.turn, Erased: span}, func(change *Change) {
		edit, requests, failure := e.begin(Delete, span)
		if err = failure; err == nil {
			change.Edit, change.Erased.To, change.Done = edit.Number, min(span.To, edit.To), true
		}
		change.Refused = requests == 1 && errors.Is(err, ErrRefused)
	})
	return err
}

// sendPiece sends and commits the lines of a change. An error that is of no special kind means that they must be sent again.
func (e *Editor) sendPiece(random *rand.Rand, change *Change, piece, cut int, last bool) error {
	sent, err := e.sendCut(change, piece, cut, time.Duration(random.Int64N(2*int64(e.ColdBucket))))
	if err != nil {
		return err
	}
	outcome := Unknown
	if change.Hot = sent.Staged == 0 && !slices.ContainsFunc(sent.Refused, func(r Refusal) bool { return r.Retryable }); change.Hot {
		outcome = Stored
	}
	if !judge(change.Lines, sent.Refused, outcome) {
		return fmt.Errorf("%w: %+v", errPutOff, sent.Refused)
	}
	var committed Reply
	err = e.retry(func() (err error) {
		committed, err = e.cluster.Commit(change.Edit, piece, sent.Staged, last)
		return err
	})
	if errors.Is(err, ErrConflict) || err == nil && !judge(change.Lines, append(sent.Refused, committed.Refused...), Stored) {
		return errPutOff
	}
	return err
}

// sendCut sends the lines before an index, if there are any, and after a pause the others. It returns the answer to all.
func (e *Editor) sendCut(change *Change, piece, cut int, pause time.Duration) (all Reply, err error) {
	if cut > 0 {
		if all, err = e.cluster.Send(change.Edit, piece, e.spell(change.Lines[:cut])); err != nil {
			return all, err
		}
		e.clock.Sleep(pause)
	}
	rest, err := e.cluster.Send(change.Edit, piece, e.spell(change.Lines[cut:]))
	for _, r := range rest.Refused {
		for i := range r.Lines {
			r.Lines[i] += cut
		}
	}
	return Reply{all.Staged + rest.Staged, append(all.Refused, rest.Refused...)}, err
}

// anySpan draws what to erase: a few buckets, parts of some, or all of the past.
func (e *Editor) anySpan(random *rand.Rand) Span {
	from := e.anyTime(random)
	span := Span{some(random, e.own), from, min(from+1+random.Int64N(4*int64(e.ColdBucket)), e.clock.Now()+1)}
	switch random.IntN(8) {
	case 0:
		return Span{span.Meters[:1], 0, e.clock.Now()}
	case 1, 2:
		return span
	}
	return Span{span.Meters, e.bucketOf(span.From) - int64(e.ColdBucket), e.bucketOf(span.To)}
}

// anyPieces draws the lines of an import or a correction, in any order. No bucket is in two pieces.
func (e *Editor) anyPieces(random *rand.Rand, kind Kind) [][]Line {
	buckets := map[int64]bool{}
	for range 1 + random.IntN(3) {
		newest := e.bucketOf(min(e.anyTime(random), e.clock.Now()-int64(e.ColdBucket)))
		for i := range 1 + random.Int64N(3) {
			buckets[newest-i*int64(e.ColdBucket)] = true
		}
	}
	pieces := make([][]Line, 1+random.IntN(2))
	for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
		for _, meter := range some(random, e.own) {
			piece := &pieces[random.IntN(len(pieces))]
			*piece = append(*piece, e.anyLines(random, kind, meter, bucket)...)
		}
	}
	for _, lines := range pieces {
		random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	}
	return slices.DeleteFunc(pieces, func(lines []Line) bool { return len(lines) == 0 })
}

// anyLines draws all the points of a bucket with any fields, or some of them with both.
func (e *Editor) anyLines(random *rand.Rand, kind Kind, meter string, bucket int64) (lines []Line) {
	digit := e.anyPlainDigit(random)
	if kind == Replace {
		digit = uint8(otherDigit + 1 + e.turn%(math.MaxUint8-otherDigit))
	}
	digits, chosen := anyFields(random, digit), 1<<slots-1
	if random.IntN(3) == 0 {
		digits, chosen = Digits{digit, digit}, 1+random.IntN(chosen)
	}
	for slot := range slots {
		if chosen>>slot&1 != 0 {
			lines = append(lines, Line{meter, e.stamp(bucket, slot), digits, Unknown})
		}
	}
	return lines
}
