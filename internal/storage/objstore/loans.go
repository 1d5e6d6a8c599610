package objstore

import (
	"errors"
	"regexp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A restored cluster reads from its source until it has copied all, while the source's own cluster may sweep or prune there. A loan
// in a group's folder names what must stay. No clock ends it: it lasts until its borrower or an operator releases it.

// LoanPrefix follows a folder in the name of a loan.
const LoanPrefix = "/loan-"

// LoanName names the loan of a folder to a cluster. Cluster format 2 wrote a date in the place of "for", and would end a loan by it.
func LoanName(folder, borrower string) string { return folder + LoanPrefix + "for-" + borrower }

var loanName = regexp.MustCompile(LoanPrefix + `[^/.]*-([[:alnum:]]+)$`)

// BorrowerOf returns the cluster that an object lends to, or "" if the object is no loan.
func BorrowerOf(name string) string {
	if match := loanName.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return ""
}

// Lent is what the loans in a folder keep.
type Lent struct {
	// Borrowers are the ids of their clusters, in order.
	Borrowers []string
	owners    map[string]bool
	all       bool // a loan is damaged
}

// Keeps reports whether an object must stay.
func (l Lent) Keeps(o Object) bool { return l.all || l.owners[o.Owner] }

// LentFrom reads a folder's loans.
func (t *Store) LentFrom(folder string) (Lent, error) {
	kept := Lent{owners: map[string]bool{}}
	err := t.Bucket.List(folder+LoanPrefix, func(name string, size int64) error {
		borrower := BorrowerOf(name)
		if borrower == "" {
			return nil
		}
		kept.Borrowers = append(kept.Borrowers, borrower)
		loan, err := ReadWhole(t, name, size, catalog.DecodeLoan)
		if errors.Is(err, ErrDamaged) {
			kept.all = true
			return nil
		}
		for i := 0; err == nil && i < len(loan.Objects); i++ {
			kept.owners[loan.Objects[i]] = true
		}
		return err
	})
	slices.Sort(kept.Borrowers)
	kept.Borrowers = slices.Compact(kept.Borrowers)
	return kept, err
}
