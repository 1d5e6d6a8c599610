package query

import (
	"errors"
	"slices"
	"strings"
	"unsafe"

	promlabels "github.com/prometheus/prometheus/model/labels"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// placeOfID follows the places of the labels.
const placeOfID = labels.MaxLabels

// A textTest is a plan.Test of a place in one version of the labels. Any task may use it.
type textTest struct {
	place int
	form  plan.Form
	texts []string // in order
	not   bool
	// pattern is Prometheus's matcher, which needs no automaton for the usual ones, such as .*text.*
	pattern *promlabels.FastRegexMatcher
}

func (t *textTest) compile() (err error) {
	switch {
	case t.form >= plan.Forms || t.form != plan.OneOf && len(t.texts) != 1 || !slices.IsSorted(t.texts):
		return errors.New("a test of a label is malformed")
	case t.form == plan.Pattern:
		t.pattern, err = promlabels.NewFastRegexMatcher(t.texts[0])
	}
	return err
}

// asString shares the memory of a text, since a copy of each id of a fleet would cost more than its test. Nothing may keep it.
func asString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func (t *textTest) passes(text []byte) (passes bool) {
	shared := asString(text)
	switch t.form {
	case plan.Pattern:
		passes = t.pattern.MatchString(shared)
	case plan.Substring:
		passes = strings.Contains(shared, t.texts[0])
	default:
		_, passes = slices.BinarySearch(t.texts, shared)
	}
	return passes != t.not
}

func (s *survey) testsPlace(place int) bool {
	isOfPlace := func(t textTest) bool { return t.place == place }
	return slices.ContainsFunc(s.tests, isOfPlace) || slices.ContainsFunc(s.own, isOfPlace)
}

func (s *survey) testsIDs() bool { return s != nil && (s.contains != "" || s.testsPlace(placeOfID)) }

func (s *survey) testsLabels() bool {
	hasList := slices.ContainsFunc(s.match[:], func(values []string) bool { return len(values) > 0 })
	return hasList || slices.ContainsFunc(s.tests, func(t textTest) bool { return t.place != placeOfID })
}

func (s *survey) choosesID(meter []byte) bool {
	for i := range s.tests {
		if t := &s.tests[i]; t.place == placeOfID && !t.passes(meter) {
			return false
		}
	}
	return s.contains == "" || strings.Contains(asString(meter), s.contains)
}

func (s *survey) choosesLabels(row *labels.Row) bool {
	for i := range s.tests {
		if t := &s.tests[i]; t.place != placeOfID && !t.passes(row.Values[t.place]) {
			return false
		}
	}
	return s.match.Has(row)
}

func appendTests(dst []byte, tests []textTest) []byte {
	dst = appendInts(dst, int64(len(tests)))
	for _, t := range tests {
		dst = appendInts(dst, int64(t.place), int64(t.form), flag(t.not, 1), int64(len(t.texts)))
		for _, text := range t.texts {
			dst = appendText(dst, text)
		}
	}
	return dst
}

func (p *parser) tests() (tests []textTest) {
	for range p.count() {
		t := textTest{place: int(p.Int()), form: plan.Form(p.Int()), not: p.Int() != 0}
		for range p.count() {
			t.texts = append(t.texts, string(p.text()))
		}
		if p.Bad || t.place < 0 || t.place > placeOfID || t.compile() != nil {
			p.Fail()
			return nil
		}
		tests = append(tests, t)
	}
	return tests
}
