// Package labels stores what each meter belongs to, such as its feeder, and since when. One file holds one version of all the
// labels and facts, in order of meter, and another holds the exchanges of meters. docs/formats/labels.md describes it.
package labels

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/marks"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Limits on labels.
const (
	MaxLabels     = 8
	MaxNameBytes  = 64
	MaxValueBytes = 128
	// MaxRows bounds the history of one meter.
	MaxRows = 10_000
)

// Row is a meter's labels from a time on, until its next Row.
type Row struct {
	// From is 0 for labels that have always held.
	From int64
	// Values are at the Places of a file's Layout. An empty one stands for none.
	Values [maxColumns][]byte
	// Blank is set by a Scanner if all the labels are empty, those that it does not read included.
	Blank bool
}

func (r *Row) sameValues(other *Row) bool {
	return slices.EqualFunc(r.Values[:], other.Values[:], bytes.Equal)
}

func (r *Row) hasLabels() bool {
	return slices.ContainsFunc(r.Values[:MaxLabels], func(value []byte) bool { return len(value) > 0 })
}

// ErrInvalid marks an error that blames the labels that were given.
var ErrInvalid = errors.New("the labels were not imported")

// A Refusal blames the rows that were given, whether of labels or of exchanges.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func invalidf(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// Index returns the place of a label among some names, whatever its case, or -1.
func Index(names []string, name string) int {
	return slices.IndexFunc(names, func(known string) bool { return strings.EqualFold(known, name) })
}

// Header says what the columns of a table of labels are.
type Header struct {
	// Meter and From are the places of those columns. From is -1 if there is none.
	Meter, From int
	// Names are those of the labels and facts, and Columns their places.
	Names   []string
	Columns []int
}

// Other systems give these names to the dates between which a row holds. Taking one for a label would put energy on the wrong feeder.
var (
	startNames = regexp.MustCompile(`(?i)^(((valid|effective|date)[ _-]?)?(from|since|start|begin)([ _-]?(date|time))?|effective([ _-]?date)?|date|time|timestamp)$`)
	endNames   = regexp.MustCompile(`(?i)^((.*valid|.*effective|date)[ _-]?)?(to|until|through|end)([ _-]?(date|time))?$`)
)

// ParseHeader reads the first row of a table. Columns with no name are left out.
func ParseHeader(cells []string) (Header, error) {
	h := Header{Meter: Index(cells, "meter"), From: Index(cells, "from")}
	if h.Meter < 0 {
		return h, fmt.Errorf("the header has no column meter; it should be like meter,from,feeder,region, and is %.40q", cells[:min(len(cells), 12)])
	}
	for i, name := range cells {
		switch {
		case name == "":
		case Index(cells, name) < i:
			return h, fmt.Errorf("the header has the column %.70q twice", name)
		case len(name) > MaxNameBytes || !isText(name) || strings.ContainsAny(name, `:,;"\`):
			return h, fmt.Errorf(`the name %.70q must be at most %d bytes of UTF-8, with none of : , ; " \`, name, MaxNameBytes)
		case endNames.MatchString(name):
			return h, fmt.Errorf("the column %q would become a label, and end nothing; to end a meter's labels, add a row with that from and empty cells", name)
		case h.From < 0 && startNames.MatchString(name):
			return h, fmt.Errorf("the column %q would become a label, and each row would hold for all time; name it from if it says since when", name)
		case Index([]string{"time", "hour"}, name) >= 0 && h.From >= 0:
			return h, fmt.Errorf("the column %q would become a label; put the time of day in the cell of the from", name)
		case Index(factNames, name) >= 0:
			h.Names, h.Columns = append(h.Names, strings.ToLower(name)), append(h.Columns, i)
		case i != h.Meter && i != h.From:
			h.Names, h.Columns = append(h.Names, name), append(h.Columns, i)
		}
		if len(layoutOf(h.Names).Names) > MaxLabels {
			return h, fmt.Errorf("the header has more than the limit of %d labels", MaxLabels)
		}
	}
	if len(h.Names) == 0 {
		return h, errors.New("the header names no label; it should be like meter,from,feeder,region")
	}
	return h, nil
}

// Check returns what is wrong with a row's meter or values. The row must have as many cells as the header, or more.
func (h *Header) Check(cells []string) error {
	if err := checkMeter(cells[h.Meter]); err != nil {
		return err
	}
	for i, value := range cells {
		switch {
		case value == "" || i == h.Meter || i == h.From:
		case !slices.Contains(h.Columns, i):
			return fmt.Errorf("the value %.40q is in column %d, which has no name", value, i+1)
		case value == "?" || marks.IsSheetError(value):
			return fmt.Errorf("the %s is %.40s, which is no value; give one, or leave the cell empty to end the label", h.Names[slices.Index(h.Columns, i)], value)
		case len(value) > MaxValueBytes || !isText(value):
			return fmt.Errorf("the value %.40q must be at most %d bytes of UTF-8, on one line and with no control codes", value, MaxValueBytes)
		case Value(value) != "":
			if err := checkFact(h.Names[slices.Index(h.Columns, i)], value); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkMeter(meter string) error {
	if meter == "" || len(meter) > point.MaxMeterLen || !utf8.ValidString(meter) {
		return fmt.Errorf("the meter id %.40q is not 1 to %d bytes of UTF-8", meter, point.MaxMeterLen)
	}
	return nil
}

// Value returns the value that a cell gives its label. A mark such as NULL gives none.
func Value(cell string) string {
	if marks.IsNoText(cell) {
		return ""
	}
	return cell
}

func isText(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c == utf8.RuneError || unicode.IsControl(c) })
}

// Version says where one version of the labels lies. The zero Version is that of a cluster with none.
type Version struct {
	Number uint64 `json:"number"`
	Layout
	// Object, Bytes and Salt are those of its file. Source is the URL of the bucket that has it, unless that is the cluster's own.
	Object string `json:"object"`
	Bytes  int64  `json:"bytes"`
	Salt   uint32 `json:"salt,omitempty"`
	Source string `json:"source"`
	// LongestInterval is the longest that any row declares, or 0.
	LongestInterval time.Duration `json:"longest_interval,omitempty"`
	// Exchanges is set if the file is the one of exchanges.
	Exchanges bool `json:"exchanges,omitempty"`
}

// Group is the replica group whose catalog names the file.
const Group = 1
