package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

var (
	// ErrPruned refuses a restore of a backup that is being deleted.
	ErrPruned = errors.New("a later backup has just pruned that one; run the command again, with a later --as-of or none")
	// ErrNoLoan refuses a restore whose source could delete what the new cluster has yet to copy.
	ErrNoLoan = errors.New("the source takes no loan")
)

// lend notes that the group which is restored from an origin needs an object of the bucket at a URL.
func (p *Plan) lend(origin *cluster.Origin, url, name string) {
	lender := cluster.Lender{URL: url, Folder: path.Dir(name)}
	if p.lent[lender] = append(p.lent[lender], name); !slices.Contains(origin.Lenders, lender) {
		origin.Lenders = append(origin.Lenders, lender)
	}
}

// lenders returns the folders that the plan reads from, in order.
func (p *Plan) lenders() (all []cluster.Lender) {
	for _, group := range slices.Sorted(maps.Keys(p.Origins)) {
		all = append(all, p.Origins[group].Lenders...)
	}
	return all
}

// withLenders runs a call on the bucket of each folder that a plan reads from.
func (t *Archive) withLenders(p *Plan, call func(bucket.Bucket, cluster.Lender) error) error {
	lenders := p.lenders()
	return sched.Parallel(t.Runtime, len(lenders), objstore.ReadsAtOnce, func(i int) (err error) {
		b := t.Bucket.Bucket
		if lenders[i].URL != p.url {
			if b, err = t.OpenOther(lenders[i].URL); err != nil {
				return err
			}
		}
		return call(b, lenders[i])
	})
}

// Borrow puts a loan to a cluster into each folder that a plan reads from. The note says when and where it was taken.
// After an error some of the loans may be there.
func (t *Archive) Borrow(p *Plan, borrower string, note catalog.Loan) error {
	err := t.withLenders(p, func(b bucket.Bucket, from cluster.Lender) error {
		loan := note
		loan.Objects = p.lent[from]
		data := loan.Encode()
		return b.Put(objstore.LoanName(from.Folder, borrower), bytes.NewReader(data), int64(len(data)))
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoLoan, err)
	}
	// Pruning deletes the record and the manifests before it last reads the loans, so a backup that still has them is safe.
	for _, name := range p.anchors() {
		if there, err := objstore.Has(t.Bucket, name); !there {
			return cmp.Or(err, ErrPruned)
		}
	}
	return nil
}

// anchors returns the objects that a pruning of the plan's backup would delete first.
func (p *Plan) anchors() (names []string) {
	switch {
	case p.record != "":
		return []string{p.record}
	case p.FromBackup:
		for _, group := range slices.Sorted(maps.Keys(p.Origins)) {
			names = append(names, p.Origins[group].Manifest)
		}
	}
	return names
}

// Return undoes Borrow, for a cluster that will not be formed from the plan.
func (t *Archive) Return(p *Plan, borrower string) error {
	return t.withLenders(p, func(b bucket.Bucket, from cluster.Lender) error {
		return Release(b, objstore.LoanName(from.Folder, borrower))
	})
}

// Release ends a loan. If there is none, it only reads.
func Release(b bucket.Bucket, loan string) error {
	if there, err := objstore.Has(b, loan); !there {
		return err
	}
	err := b.Delete(loan)
	if versioned, ok := b.(bucket.Versioned); ok && err == nil {
		_ = versioned.Purge(loan, func(name string) bool { return name == loan }) // Its versions hold no points.
	}
	return err
}

// A Borrower is a cluster with loans in a bucket.
type Borrower struct {
	Cluster string `json:"cluster"`
	// Taken and Router are those of a catalog.Loan. They are missing from one that is damaged or of an earlier release.
	Taken  int64  `json:"taken,omitempty"`
	Router string `json:"router,omitempty"`
	// Loans are the names of the objects.
	Loans []string `json:"loans"`
}

// Borrowers returns those of the bucket, in order of id.
func (t *Archive) Borrowers() ([]Borrower, error) {
	found := map[string]*Borrower{}
	err := t.Bucket.List("", func(name string, size int64) error {
		// Deeper folders are under the prefix of another cluster.
		id := objstore.BorrowerOf(name)
		if id == "" || strings.Count(name, "/") != 2 {
			return nil
		}
		if found[id] == nil {
			found[id] = &Borrower{Cluster: id}
			if loan, err := objstore.ReadWhole(t.Store, name, size, catalog.DecodeLoan); err == nil {
				found[id].Taken, found[id].Router = loan.Taken, loan.Router
			}
		}
		found[id].Loans = append(found[id].Loans, name)
		return nil
	})
	all := []Borrower{}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		all = append(all, *found[id])
	}
	return all, err
}
