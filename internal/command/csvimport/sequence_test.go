package csvimport

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// autumnRows returns a fleet's rows in order of time, from so many steps before the clocks go back in Paris to as many after.
// Each row's load is its own Unix time.
func autumnRows(t *testing.T, meters, steps int, step time.Duration) (rows []string) {
	change := time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC).In(paris(t))
	for i := -steps; i < steps; i++ {
		at := change.Add(time.Duration(i) * step)
		rest := fmt.Sprintf(",%s,%d\n", at.Format(time.DateTime), at.Unix())
		for meter := range meters {
			rows = append(rows, fmt.Sprint("m", meter, rest))
		}
	}
	return rows
}

// countPlaced counts the rows that are read, and fails if one gets another instant than its load names.
func countPlaced(t *testing.T, rows []string) (placed int) {
	r, err := NewReader(strings.NewReader("meter,time,load\n"+strings.Join(rows, "")), Options{Fields: []string{"load"}, Zone: paris(t)})
	if err != nil {
		t.Fatal(err)
	}
	for {
		switch p, line, err := r.Next(); {
		case errors.Is(err, io.EOF):
			return placed
		case errors.As(err, new(*RowError)):
		case err != nil:
			t.Fatal(err)
		case float64(p.Time.Unix()) != p.Values[0].Value:
			t.Fatalf("the row %q was read as %v", rows[line-2], p.Time.UTC())
		default:
			placed++
		}
	}
}

func TestARepeatedHourMayHaveMoreRowsThanOtherQuestionsLookAhead(t *testing.T) {
	const rowsPerMeter = 8 // in the two passes
	rows := autumnRows(t, maxLookAhead/rowsPerMeter+1, 5, 15*time.Minute)
	if placed := countPlaced(t, rows); placed != len(rows) {
		t.Errorf("%d of %d rows were read", placed, len(rows))
	}
}

func TestShuffledRowsOfARepeatedHourAreNotPlacedByChance(t *testing.T) {
	const meters = 2000
	rows := autumnRows(t, meters, 3, time.Hour)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	if placed, want := countPlaced(t, rows), len(rows)-2*meters; placed != want {
		t.Errorf("%d rows were read, and %d lie outside the repeated hour", placed, want)
	}
}

func TestTheRowsOfARepeatedHourAreNotAllHeldInMemory(t *testing.T) {
	rows := autumnRows(t, maxLookAhead/100, 61, time.Minute)
	r, err := NewReader(strings.NewReader("meter,time,load\n"+strings.Join(rows[:len(rows)-1], "")), Options{Fields: []string{"load"}, Zone: paris(t)})
	read := 0
	for ; err == nil && len(r.ahead) <= maxLookAhead; read++ {
		_, _, err = r.Next()
	}
	if !errors.Is(err, io.EOF) || read != len(rows) {
		t.Errorf("it held %d rows after %d: %v", len(r.ahead), read, err)
	}
}
