package query

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// surveyed makes the page of a request that has a survey. If few meters are chosen, it lists them first and reads only those.
func (m pageMaker) surveyed(req *request) (page, error) {
	s, src := req.survey, surveySource{Source: m.src, survey: req.survey, steps: &req.steps}
	if err := s.fitsTiers(m.src, coldGrain(req.op, m.src.Settings())); err != nil {
		return page{}, err
	}
	narrow, rest := *req, position{}
	list, err := chosenList{dense: true}, error(nil)
	switch lister := (&pager{pageMaker: m, req: req}); {
	case s.narrows():
		list, err = lister.listChosen()
	case lister.mayListIDs():
		list, err = lister.listIDs()
	}
	switch {
	case err != nil:
		return page{}, err
	case list.dense:
	case len(list.meters) == 0:
		return page{next: position{meter: list.next}, work: list.work}, nil
	default:
		narrow.sel.Meters, rest, src.cuts, src.listed = list.meters, position{meter: list.next}, list.cuts, true
	}
	g, err := m.makeFrom(src, &narrow)
	g.next, g.work = cmp.Or(g.next, rest), g.work+list.work
	return g, err
}

// fitsTiers fails with errShifted if the group has summarized a bucket that a time of the survey cuts.
func (s *survey) fitsTiers(src Source, grain int64) error {
	cuts := func(t int64) bool { return t < src.ColdBelow() && t%grain != 0 }
	if s.report == reportOfEnergy && (cuts(s.span.From) || cuts(s.span.To)) || s.report == reportOfSilence && cuts(max(0, s.since)) {
		return errShifted
	}
	return nil
}

// A page whose labels change at over maxCuts times keeps no more of those, and reads every bucket.
const maxCuts = 1 << 13

// chosenList is the first meters that a request chooses.
type chosenList struct {
	meters []string
	// next is the first that it leaves out, if any.
	next string
	// cuts are the times at which their stays begin and end, in order.
	cuts []int64
	// dense is set if so many are chosen that a scan of all costs less.
	dense bool
	// work is what a list of ids cost.
	work int64
}

func (p *pager) listChosen() (list chosenList, _ error) {
	roll, err := p.openRoll()
	if err != nil {
		return list, err
	}
	cuts := map[int64]bool{}
	for seen := 1; err == nil && list.next == "" && roll.Next(); seen++ {
		switch {
		case !roll.call(roll.Meter, roll.Rows):
		case len(list.meters) == p.maxChosen:
			list.next, list.dense = string(roll.Meter), roll.Passed() < denseShare*p.maxChosen
		default:
			list.meters = append(list.meters, string(roll.Meter))
			for _, stay := range roll.stays {
				if stay.Span != p.req.survey.span && len(cuts) <= maxCuts {
					cuts[stay.From], cuts[stay.To] = true, true
				}
			}
		}
		if seen%pauseWork == 0 {
			err = p.pause()
		}
	}
	list.cuts = slices.Sorted(maps.Keys(cuts))
	return list, cmp.Or(err, blameLabels(roll.Err))
}

// listedFrom is the length of a range from which it pays to list the meters that pass a test of ids. A shorter one has few files.
const listedFrom = 10 * time.Minute

// mayListIDs reports whether the request reads a long, hot range of ids, of which a test is likely to leave few.
func (p *pager) mayListIDs() bool {
	sel, s := &p.req.sel, p.req.survey
	isSelective := s.contains != "" || slices.ContainsFunc(s.tests, func(t textTest) bool { return t.place == placeOfID && !t.not })
	isHot := sel.From >= max(p.src.ColdBelow(), p.src.RetainedFrom())
	return isSelective && isHot && len(sel.Meters) == 0 && p.req.op != opNewest && sel.To-sel.From > int64(listedFrom)
}

// listIDs finds the meters that pass the tests of ids by a search for newest rows. That tests each id once or twice, where a scan
// would read every file, and test the id in each.
func (p *pager) listIDs() (list chosenList, _ error) {
	// idWork is what it costs to pass one id, counted in rows.
	const idWork = 2
	sel, some := StartingAt(p.req.sel, p.req.resume.meter)
	if !some {
		return list, nil
	}
	sel.Newest, sel.Skip, sel.Wait = true, point.AllFields, p.await
	var tested int64
	sel.Wants = func(meter []byte) bool {
		tested++
		return p.req.survey.choosesID(meter)
	}
	rows := p.src.Hot(sel)
	defer rows.Close()
	for last := p.req.resume.meter; ; {
		row, err := rows.Next()
		list.work, list.dense = idWork*tested+runWork*int64(len(list.meters)), tested < int64(denseShare*len(list.meters))
		if row == nil {
			return list, err
		}
		isFull := len(list.meters) == p.maxChosen
		if string(row.Meter) > last && (isFull || list.work >= int64(p.req.work)) {
			list.next = string(row.Meter)
			return list, nil
		}
		if isNew := len(list.meters) == 0 || string(row.Meter) != last; isNew && p.req.survey.choosesID(row.Meter) {
			last = string(row.Meter)
			list.meters = append(list.meters, last)
		}
		if list.work >= p.pauseAt {
			p.work = list.work
			if err := p.pause(); err != nil {
				return list, err
			}
		}
	}
}

// surveySource reads the cold tier in the detail that a survey needs.
type surveySource struct {
	Source
	survey *survey
	steps  *steps
	// listed is set if the page's meters are listed. cuts then has the times at which their labels change.
	listed bool
	cuts   []int64
}

func (s surveySource) ColdSummaries(sel point.Selector) point.Cursor[point.Summaries] {
	switch {
	case s.survey.hourly && sel.Steps != nil:
		sel.Flows, sel.Steps = true, s.stepOrRest
	case s.survey.report == reportOfEnergy:
		sel.Flows, sel.Steps = true, nil
	case sel.Steps == nil || s.survey.moment.isFixed() && !s.survey.clipsStays() || s.survey.labels.Object == "":
	case !s.listed || len(s.cuts) > maxCuts:
		sel.Steps = nil
	case len(s.cuts) > 0:
		sel.CutSteps(s.cuts)
	}
	return s.Source.ColdSummaries(sel)
}

// ColdFiles keeps a page from going on with the scan of another survey.
func (s surveySource) ColdFiles(sel point.Selector) string {
	return string(s.survey.append([]byte(s.Source.ColdFiles(sel))))
}

// chosen leaves out the rows that the request's survey does not choose. It sets the pager's key to that of each run.
func (p *pager) chosen(source cursor) cursor {
	if p.req.survey == nil || p.req.survey.unheard {
		return source
	}
	if p.req.seeksOwnNewest() {
		return p.ownNewest(newest(source))
	}
	roll, err := p.openRoll()
	in, out := lookahead{source: source, err: err}, new(Rows)
	var meter []byte
	return func() (*Rows, error) {
		for in.more() {
			if !bytes.Equal(in.rows.Meter, meter) {
				meter = append(meter[:0], in.rows.Meter...)
				if roll.call(meter, roll.Find(meter)); roll.Err != nil {
					return nil, blameLabels(roll.Err)
				}
			}
			switch stay, from := roll.stayAfter(in.time()), in.at; {
			case stay == nil:
				in.at = len(in.rows.Times)
			case in.time() < stay.From:
				in.at = in.rows.reach(from, stay.From)
			case from == 0 && in.rows.Times[len(in.rows.Times)-1] < stay.To:
				in.at = len(in.rows.Times)
				return p.keyed(in.rows, stay.key), nil
			default:
				in.at = in.rows.reach(from, stay.To)
				return p.keyed(out.view(in.rows, from, in.at), stay.key), nil
			}
		}
		return nil, in.err
	}
}

// keyed makes a key that of the pager, and of its rows if they carry their labels.
func (p *pager) keyed(rows *Rows, key []byte) *Rows {
	if p.key = key; p.req.survey.labelsRows() {
		rows.Labels = key
	}
	return rows
}

// withUnheard takes the place of chosen if the survey asks for unheard meters: it also adds a row for each chosen meter
// that has no point. The source has one row for each meter.
func (p *pager) withUnheard(source cursor) cursor {
	if p.req.survey == nil || !p.req.survey.unheard {
		return source
	}
	roll, err := p.openRoll()
	if err != nil {
		return func() (*Rows, error) { return nil, err }
	}
	in, never := lookahead{source: source}, &Rows{Values: slices.Repeat([][]point.Value{{point.Missing}}, p.req.fields())}
	never.Times = []int64{Never}
	roll.Next()
	return func() (*Rows, error) {
		for heard := in.more(); in.err == nil && roll.Err == nil; heard = in.more() {
			row, chosen, labelled := in.rows, false, roll.Meter != nil && (p.next.meter == "" || string(roll.Meter) < p.next.meter)
			switch {
			case !heard && !labelled:
				return nil, nil
			case heard && (!labelled || bytes.Compare(row.Meter, roll.Meter) < 0):
				in.at, chosen = in.at+1, roll.call(row.Meter, nil)
			case heard && bytes.Equal(row.Meter, roll.Meter):
				in.at, chosen = in.at+1, roll.call(row.Meter, roll.Rows)
				roll.Next()
			case p.hasItsBytes() || p.starved:
				// The scan has gone past this meter, so the next page cannot go on with it.
				p.next, p.cold.cold.rows, in = position{string(roll.Meter), p.req.sel.From}, nil, lookahead{source: noRows}
			default:
				row, never.Meter, chosen = never, roll.Meter, roll.call(roll.Meter, roll.Rows) && (roll.labelled || p.req.survey.moment == upToEnd)
				if p.work += runWork; p.work >= p.pauseAt {
					in.err = p.pause()
				}
				roll.Next()
			}
			if chosen && row != never && p.req.survey.clipsStays() {
				own, err := p.newestWithin(roll, row)
				if err != nil {
					return nil, err
				}
				row, never.Meter = cmp.Or(own, never), row.Meter
			}
			if chosen {
				p.labelled = roll.labelled
				return p.keyed(row, roll.stays[0].key), nil
			}
		}
		return nil, cmp.Or(in.err, blameLabels(roll.Err))
	}
}
