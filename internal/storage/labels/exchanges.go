package labels

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Exchanges are a second file of the same format, so that an import of them need not rewrite the labels. Each Row is one exchange:
// From is its time, and these are the places of its Values. A meter's rows are in order of time, and then of field.
const (
	exchangeField = iota
	exchangeFinal
	exchangeInitial
)

var exchangeLayout = Layout{Names: []string{"field", "final", "initial"}}

// exchangeBlockRows takes the place of usualBlockRows. A day's exchanges are scattered over the ids, and each has its block coded again.
const exchangeBlockRows = 1 << 8

// ErrInvalidExchanges is ErrInvalid for exchanges.
var ErrInvalidExchanges = errors.New("the exchanges were not imported")

// An Exchange says that a field's total ended at Final, and went on from Initial.
type Exchange struct {
	Meter, Field   string
	At             int64
	Final, Initial float64
	// Withdrawn stands for a row with neither number, which removes the exchange of its meter, field and time.
	Withdrawn bool
}

// ExchangeColumns are the columns that a table of exchanges must have.
var ExchangeColumns = []string{"meter", "field", "at", "final", "initial"}

// ExchangeHeader has the places of those columns in a table.
type ExchangeHeader struct{ Meter, Field, At, Final, Initial int }

// ParseExchangeHeader reads the first row of a table, which may have other columns too.
func ParseExchangeHeader(cells []string) (h ExchangeHeader, _ error) {
	for i, place := range []*int{&h.Meter, &h.Field, &h.At, &h.Final, &h.Initial} {
		name := ExchangeColumns[i]
		if *place = Index(cells, name); *place < 0 {
			return h, fmt.Errorf("the header has no column %s; it should have %s, and is %.40q", name, strings.Join(ExchangeColumns, ","), cells[:min(len(cells), 12)])
		}
		if Index(cells[*place+1:], name) >= 0 {
			return h, fmt.Errorf("the header has the column %s twice", name)
		}
	}
	return h, nil
}

// ParseExchange reads the cells of a row, less its time.
func ParseExchange(meter, field, final, initial string) (Exchange, error) {
	e := Exchange{Meter: meter, Field: field, Withdrawn: final == "" && initial == ""}
	if err := checkMeter(meter); err != nil {
		return e, err
	}
	switch {
	case field == "" || len(field) > MaxValueBytes || !isText(field):
		return e, fmt.Errorf("%.40q is not the name of a field", field)
	case e.Withdrawn:
		return e, nil
	case final == "" || initial == "":
		return e, errors.New("the row has only one of final and initial; give both, or neither to withdraw the exchange")
	}
	var badFinal, badInitial error
	e.Final, badFinal = parseReading("final", final)
	e.Initial, badInitial = parseReading("initial", initial)
	return e, cmp.Or(badFinal, badInitial)
}

func parseReading(name, text string) (float64, error) {
	reading, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(reading) || math.IsInf(reading, 0) {
		return 0, fmt.Errorf("the %s %.40q is not a number such as 8005 or 118.25", name, text)
	}
	return reading, nil
}

// NewExchangeBatch returns an empty Batch for exchanges.
func NewExchangeBatch() *Batch {
	return &Batch{layout: exchangeLayout, places: exchangeLayout.Places()}
}

// AddExchange takes what ParseExchange has returned, with its time set. That must not be negative.
func (b *Batch) AddExchange(e Exchange) {
	b.begin(e.Meter, e.At)
	b.put(e.Field)
	for _, reading := range []float64{e.Final, e.Initial} {
		if e.Withdrawn {
			b.put("")
		} else {
			text, _ := json.Marshal(reading) // It is finite.
			b.put(string(text))
		}
	}
}

// ExchangeCells names the values of a row of a file of exchanges. The numbers are spelled as JSON may spell them.
func ExchangeCells(values []string) (field, final, initial string) {
	return values[exchangeField], values[exchangeFinal], values[exchangeInitial]
}

// ExchangeField returns the field of a row of a file of exchanges.
func (r *Row) ExchangeField() []byte { return r.Values[exchangeField] }

// ExchangeReadings returns the numbers of such a row.
func (r *Row) ExchangeReadings() (final, initial float64, _ error) {
	final, badFinal := parseReading("final", string(r.Values[exchangeFinal]))
	initial, badInitial := parseReading("initial", string(r.Values[exchangeInitial]))
	return final, initial, cmp.Or(badFinal, badInitial)
}

func compareExchanges(a, b Row) int {
	return cmp.Or(cmp.Compare(a.From, b.From), bytes.Compare(a.ExchangeField(), b.ExchangeField()))
}

// amendExchanges returns the meter's exchanges once the given ones have been added, replaced or withdrawn.
func (m *merger) amendExchanges(old []Row) ([]Row, error) {
	slices.SortFunc(m.given, compareExchanges)
	m.history = m.history[:0]
	for i, row := range m.given {
		if i > 0 && compareExchanges(m.given[i-1], row) == 0 {
			if !row.sameValues(&m.given[i-1]) {
				return nil, invalidf("meter %q has two different rows for the field %s at %s", m.meter, row.ExchangeField(),
					time.Unix(0, row.From).UTC().Format(time.RFC3339Nano))
			}
			continue
		}
		earlier, replaces := slices.BinarySearchFunc(old, row, compareExchanges)
		if m.history, old = append(m.history, old[:earlier]...), old[earlier:]; replaces {
			old = old[1:]
		}
		switch withdraws := len(row.Values[exchangeFinal]) == 0; {
		case !withdraws:
			m.history = append(m.history, row)
			m.Declared++
		case replaces:
			m.Withdrawn++
		default:
			m.Unmatched++
		}
	}
	return append(m.history, old...), nil
}
