package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// LoanPrefix follows a folder in the name of a loan.
const LoanPrefix = "/loan-"

func PutLoan(source bucket.Bucket, folder string, until int64, borrower string, loan *catalog.Loan) error {
	data := loan.Encode()
	return source.Put(fmt.Sprintf("%s%s%d-%s", folder, LoanPrefix, until, borrower), bytes.NewReader(data), int64(len(data)))
}

// Lent is what the loans in a folder keep.
type Lent struct {
	Owners map[string]bool
	all    bool // a loan is damaged
}

func (l Lent) Keeps(o Object) bool { return !o.Manifest && (l.all || l.Owners[o.Owner]) }

// LentFrom reads a folder's loans, and removes those that have lapsed by a time.
func (t *Store) LentFrom(folder string, now int64) (Lent, error) {
	kept := Lent{Owners: map[string]bool{}}
	var lapsed []string
	err := t.Bucket.List(folder+LoanPrefix, func(name string, size int64) error {
		digits, _, _ := strings.Cut(strings.TrimPrefix(name, folder+LoanPrefix), "-")
		until, err := strconv.ParseInt(digits, 10, 64)
		if err == nil && until <= now {
			lapsed = append(lapsed, name)
			return nil
		}
		loan, err := ReadWhole(t, name, size, catalog.DecodeLoan)
		if errors.Is(err, ErrDamaged) {
			kept.all = true
			return nil
		}
		for i := 0; err == nil && i < len(loan.Objects); i++ {
			kept.Owners[loan.Objects[i]] = true
		}
		return err
	})
	for i := 0; err == nil && i < len(lapsed); i++ {
		err = t.Bucket.Delete(lapsed[i])
	}
	if versioned, ok := t.Bucket.Bucket.(bucket.Versioned); ok && len(lapsed) > 0 {
		_ = versioned.Purge(folder+LoanPrefix, func(name string) bool { return slices.Contains(lapsed, name) }) // They hold no points.
	}
	return kept, err
}
