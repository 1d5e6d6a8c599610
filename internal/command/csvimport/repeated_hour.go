package csvimport

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file tells which instant a row means in the hour that came twice, when the clocks went back.

// pass says which of two instants is meant by a time that the clocks showed twice.
type pass uint8

const (
	unjudged pass = iota
	firstPass
	secondPass
	eitherPass
	// atChange means the instant at which the clocks went back, as the old clock showed it.
	atChange
	// tooFar means that the look ahead ended before the meter had left that hour.
	tooFar
)

// course is how one meter's times have run in the days around a change of the clocks.
type course struct {
	last            time.Time
	step            time.Duration // that led to it
	forth, backward bool
	leftChange      bool // the last was the instant of the change, by the old clock
	doubled         bool // some time outside the repeated hour came twice in a row
	wasWithin       bool // a row in that hour has come since the last
}

func (c course) then(t time.Time) course {
	if !c.last.IsZero() {
		c.forth, c.backward = c.forth || t.After(c.last), c.backward || t.Before(c.last)
		c.doubled = c.doubled || t.Equal(c.last)
		c.step = t.Sub(c.last)
	}
	c.last, c.leftChange, c.wasWithin = t, false, false
	return c
}

// earlierPass returns the pass whose rows come first in the file.
func (c course) earlierPass() pass {
	if c.backward {
		return secondPass
	}
	return firstPass
}

func (c course) laterPass() pass { return firstPass + secondPass - c.earlierPass() }

// choosePass returns the instant of the current row, which may be in doubt when the clocks go back.
func (r *Reader) choosePass(cells []string, text string, s stamp) (time.Time, error) {
	judged := r.passOf(cells)
	if !s.nearChange && judged == unjudged {
		return s.at, nil
	}
	series := r.seriesOf(cells)
	c := r.courses[series]
	followsChange := c.leftChange && s.at.Equal(c.last.Add(c.step))
	if s.again.IsZero() && judged == unjudged || followsChange {
		change, meant := r.stepsToChange(series, cells, s)
		if meant {
			s.at = change
		}
		c = c.then(s.at)
		c.leftChange = meant
		r.courses[series] = c
		return s.at, nil
	}
	if judged == unjudged {
		r.judgeRepeatedHour()
		judged = r.passOf(cells)
	}
	if c = r.courses[series]; !s.again.IsZero() {
		c.wasWithin = true
		r.courses[series] = c
	}
	switch judged {
	case firstPass:
		return s.at, nil
	case secondPass:
		return s.again, nil
	case atChange:
		change, _ := r.times.endsRepeatedHour(s)
		return change, nil
	}
	doubt := "the order of the meter's rows does not show which is meant;"
	if judged == tooFar {
		doubt = "the rows that would show which is meant are too far ahead; export the rows by meter, or"
	}
	return s.at, fmt.Errorf("the time %q came twice in %s, when the clocks went back, and %s add its offset, such as %s",
		text, r.times.zone, doubt, s.at.In(r.times.zone).Format("-07:00"))
}

// stretch is one meter's consecutive rows in the hour that came twice.
type stretch struct {
	series string
	// first and last are the lines of its rows.
	first, last, rows int
	// course has the rows around them and the first of them. within has those before them, and all of them.
	course, within course
	// stalls has where the clock did not go forward, and where it did not go back.
	stalls [2]stall
	// end is the line after them, if its time is the very end of that hour and the meter then goes back into it. Rows that are stamped at the
	// ends of their periods do that.
	end int
	// endRepeats is set if the meter's next row has the very same cells, and so may be that row sent twice.
	endRepeats bool
	// before is the stretch whose end these rows follow.
	before *stretch

	// Once it is judged, passes are those of the rows before the line turn, of the others, and of the end.
	turn   int
	passes [3]pass
}

// A stall counts rows that do not go on from the one before. line is that of the last, and still is set if it has the very same time.
type stall struct {
	count, line int
	still       bool
}

func (s *stretch) add(line int, at time.Time) {
	if s.last, s.rows = line, s.rows+1; s.rows == 1 {
		s.within = s.course
		return
	}
	for way, goesOn := range [...]bool{at.After(s.within.last), at.Before(s.within.last)} {
		if !goesOn {
			s.stalls[way] = stall{s.stalls[way].count + 1, line, at.Equal(s.within.last)}
		}
	}
	s.within = s.within.then(at)
}

// An exit is a row at the very end of the hour that came twice, after a stretch whose clock has not started over.
type exit struct {
	stretch *stretch
	line    int
	// change is when the clocks went back, and at is the later meaning of the row's time.
	change, at time.Time
	cells      []string
	// course is the stretch's without this row.
	course course
}

// isFirstPass reports whether the row lies just halfway between its neighbours, if it is read as the instant of the change.
func (e exit) isFirstPass(next stamp) bool {
	last := e.stretch.within.last
	if e.course.backward {
		return e.change.Sub(next.at) == last.Sub(e.change)+e.at.Sub(e.change)
	}
	return cmp.Or(next.again, next.at).Sub(e.change) == e.change.Sub(last)
}

// runsOneWay reports whether the meter's clock has neither turned nor stood still so far.
func (s *stretch) runsOneWay() bool {
	return !s.within.doubled && (!s.within.forth || !s.within.backward)
}

// orderTally counts a file's stretches that start over once in rows that run one way, and those in rows that run both ways.
// It also counts those that surely have an end.
type orderTally struct{ oneWay, bothWays, ended int }

// judgeRepeatedHour decides which instant the current row means, in an hour that came twice. It
// does the same for the following rows, until each of their meters has left that hour.
func (r *Reader) judgeRepeatedHour() {
	whole, cut := r.findStretches()
	for _, s := range cut {
		s.passes = [3]pass{tooFar, tooFar}
	}
	for _, s := range whole {
		if s.end > 0 && !s.endRepeats {
			r.order.ended++
		}
		if s.before != nil {
			continue
		}
		if s.turn = s.restart(); s.turn > 0 || s.end > 0 {
			r.order.oneWay++
		} else if s.course.forth && s.course.backward {
			r.order.bothWays++
		}
	}
	for _, s := range whole {
		switch {
		case r.order.bothWays > r.order.oneWay:
			// In a file that has no order, some meters' rows seem to have one by chance.
			s.passes = [3]pass{eitherPass, eitherPass, eitherPass}
		case s.end > 0 && (!s.endRepeats || r.order.ended > 0):
			s.passes = [3]pass{1: s.course.earlierPass(), 2: atChange}
		case s.before != nil && s.runsOneWay() && s.before.passes[2] == atChange:
			s.passes = [3]pass{1: s.course.laterPass()}
		case s.turn == 0:
			s.passes = [3]pass{eitherPass, eitherPass, eitherPass}
		case s.course.backward:
			s.passes = [3]pass{secondPass, firstPass}
		default:
			s.passes = [3]pass{firstPass, secondPass}
		}
	}
	for _, s := range slices.Concat(whole, cut) {
		r.judged[s.series], r.judgedThrough = append(r.judged[s.series], s), max(r.judgedThrough, s.last, s.end)
	}
}

// passOf returns how the current row has been judged.
func (r *Reader) passOf(cells []string) pass {
	line := r.peek(0).line
	if len(r.judged) == 0 || line > r.judgedThrough {
		clear(r.judged)
		return unjudged
	}
	for _, s := range r.judged[r.seriesOf(cells)] {
		switch {
		case line == s.end:
			return s.passes[2]
		case line < s.first || line > s.last:
		case line < s.turn:
			return s.passes[0]
		default:
			return s.passes[1]
		}
	}
	return unjudged
}

// farAhead yields the current record and any number after it. Those beyond the usual look ahead wait in a spill.
func (r *Reader) farAhead(yield func(int, *record) bool) {
	far, held := new(spill), max(maxLookAhead, len(r.ahead))
	for i, more, patience := 0, true, maxWait; more && r.await(min(i, held), &patience); i++ {
		if more = yield(i, r.peek(min(i, held))); i >= held {
			far.put(&r.ahead[held])
			r.ahead = r.ahead[:held]
		}
	}
	if far.left > 0 {
		far.after = slices.Clone(r.ahead[held:])
		r.ahead, r.spills = r.ahead[:held], append(r.spills, far)
	}
}

// findStretches looks ahead until no meter is in the hour that came twice. The stretches that are cut may go on beyond its look.
func (r *Reader) findStretches() (whole, cut []*stretch) {
	open, passed, repeated, exhausted := map[string]*stretch{}, map[string]course{}, 0, false
	exits := map[string]exit{}
	courseOf := func(meter string) course {
		if c, ok := passed[meter]; ok {
			return c
		}
		return r.courses[meter]
	}
	for i, row := range r.farAhead {
		if exhausted = i >= maxLookAhead+repeated+2*len(whole); exhausted {
			break
		}
		cells, err := r.fit(row)
		if err != nil {
			continue
		}
		s, err := r.times.read(r.header.timeText(cells))
		meter := r.seriesOf(cells)
		var ended *stretch
		if e, ok := exits[meter]; ok && err == nil {
			if delete(exits, meter); e.isFirstPass(s) {
				ended = e.stretch
				ended.end, ended.endRepeats, ended.course = e.line, slices.Equal(cells, e.cells), e.course
			}
		}
		switch current := open[meter]; {
		case err != nil:
		case !s.again.IsZero():
			if current == nil {
				current = &stretch{series: meter, first: row.line, course: courseOf(meter).then(s.at), before: ended}
				if ended != nil {
					current.course = course{forth: !ended.course.backward, backward: ended.course.backward, last: s.at}
				}
				open[meter] = current
			}
			current.add(row.line, s.at)
			repeated++
		case current != nil:
			if change, ends := r.times.endsRepeatedHour(s); ends && current.runsOneWay() && current.before == nil {
				exits[meter] = exit{current, row.line, change, s.at, slices.Clone(cells), current.course}
			}
			current.course, whole = current.course.then(s.at), append(whole, current)
			delete(open, meter)
		case s.nearChange:
			passed[meter] = courseOf(meter).then(s.at)
		}
		if len(open)+len(exits) == 0 {
			break
		}
	}
	if exhausted || r.gaveUp {
		return whole, slices.Collect(maps.Values(open))
	}
	return slices.AppendSeq(whole, maps.Values(open)), nil
}

// restart returns the line at which the other pass begins. It returns 0 unless the meter's rows run one way, and their clock starts
// over exactly once.
func (s *stretch) restart() int {
	turns := s.stalls[0]
	if s.course.backward {
		turns = s.stalls[1]
	}
	// Among more rows than two, or where other rows are doubled, one time twice in a row is more likely a row that was sent twice.
	if s.course.forth != s.course.backward && turns.count == 1 && (s.rows == 2 && !s.course.doubled || !turns.still) {
		return turns.line
	}
	return 0
}
