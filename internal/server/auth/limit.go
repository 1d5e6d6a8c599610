package auth

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// maxLimitBytes bounds a token's prefix and labels, which travel with every change of the view.
const maxLimitBytes = 2000

// A Limit narrows a token to the meters whose ids have a prefix, and to the time in which they have some labels.
type Limit struct {
	Prefix string `json:"prefix,omitempty"`
	// Labels are each a name, a colon and a value. The values of one name are alternatives, and different names must all match.
	Labels []string `json:"labels,omitempty"`
}

// IsZero reports whether the Limit narrows nothing.
func (l Limit) IsZero() bool { return l.Prefix == "" && len(l.Labels) == 0 }

// Check returns why a token of a scope cannot have the Limit, or nil.
func (l Limit) Check(scope Scope) error {
	var names []string
	for _, label := range l.Labels {
		name, value, _ := strings.Cut(label, ":")
		if name == "" || value == "" || len(value) > labels.MaxValueBytes || !utf8.ValidString(label) || strings.TrimSpace(name)+":"+strings.TrimSpace(value) != label {
			return fmt.Errorf("the label %.80q is not a name, a colon and a value of 1 to %d bytes, such as retailer:R1", label, labels.MaxValueBytes)
		}
		if labels.Index(names, name) < 0 {
			names = append(names, name)
		}
	}
	switch {
	case len(l.Labels) > 0 && scope != Read:
		return errors.New("only a read token can be limited by a label")
	case l.Prefix != "" && scope != Read && scope != Write && scope != Edit:
		return errors.New("only a read, write or edit token can be limited by a prefix")
	case len(l.Prefix) > point.MaxMeterLen || !utf8.ValidString(l.Prefix):
		return fmt.Errorf("a prefix is at most %d bytes of UTF-8", point.MaxMeterLen)
	case len(names) > labels.MaxLabels || len(l.Prefix)+len(strings.Join(l.Labels, "")) > maxLimitBytes:
		return fmt.Errorf("a token's limit has at most %d labels' names, and %d bytes in all", labels.MaxLabels, maxLimitBytes)
	}
	return nil
}

// Rights are a scope and a Limit in one text, such as "read?label=retailer%3AR1". The cluster keeps that in the place of a scope. So
// no program can drop the limit and keep the scope, and one that knows no limits sees a scope which allows nothing.
type Rights string

// RightsOf spells a scope and a Limit. Equal ones have one spelling.
func RightsOf(scope Scope, l Limit) Rights {
	if l.IsZero() {
		return Rights(scope)
	}
	values := url.Values{"label": slices.Compact(slices.Sorted(slices.Values(l.Labels)))}
	if l.Prefix != "" {
		values.Set("prefix", l.Prefix)
	}
	return Rights(string(scope) + "?" + values.Encode())
}

// Scope returns the scope, within which the Limit holds.
func (r Rights) Scope() Scope {
	scope, _, _ := strings.Cut(string(r), "?")
	return Scope(scope)
}

// IsLimited reports whether there is a Limit.
func (r Rights) IsLimited() bool { return len(r) > len(r.Scope()) }

// Limit returns false if there is one that this program does not know how to keep, as a later program's may be.
func (r Rights) Limit() (l Limit, known bool) {
	_, text, limited := strings.Cut(string(r), "?")
	if !limited {
		return l, true
	}
	values, err := url.ParseQuery(text)
	l = Limit{Prefix: values.Get("prefix"), Labels: values["label"]}
	return l, err == nil && RightsOf(r.Scope(), l) == r && l.Check(r.Scope()) == nil
}
