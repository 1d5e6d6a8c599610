package backup

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A restored group borrows objects from a bucket whose own cluster may run again, and then deletes what it no longer needs. So a
// group that sees that cluster at work leaves a loan in its folder, which names what must stay. The loan lapses unless it is
// renewed, since the restored cluster may be thrown away. A cluster's own bucket in which nothing stirs is only read.

const (
	// A loan outlasts a day's silence of its borrower.
	loanRenewal = 6 * time.Hour
	loanTerm    = 24*time.Hour + loanRenewal
)

// Loans is a restored group's side of that. It is for one task.
type Loans struct {
	Store *objstore.Store
	Group Group

	folders map[[2]string]*lender // by URL and folder
}

type lender struct {
	manifests []objstore.Object // at the last look
	stirs     bool
	due       time.Duration
}

// Renew does what is due for a catalog's borrowed segments, and for the copies that the replica borrows from a URL. The group was
// restored from the manifest of that name.
func (l *Loans) Renew(c *catalog.Catalog, url string, copies []catalog.Copy, manifest string) (err error) {
	borrowed := map[[2]string][]string{}
	add := func(url, name string) {
		key := [2]string{url, path.Dir(name)}
		borrowed[key] = append(borrowed[key], name)
	}
	for _, s := range c.Segments {
		if s.Source != "" && !s.Damaged {
			add(s.Source, s.Name)
		}
	}
	for _, copied := range copies {
		add(url, copied.Object)
	}
	if l.folders == nil {
		l.folders = map[[2]string]*lender{}
	}
	for _, key := range slices.SortedFunc(maps.Keys(borrowed), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		if l.folders[key] == nil {
			l.folders[key] = new(lender)
		}
		err = errors.Join(err, l.renew(l.folders[key], key[0], key[1], manifest, borrowed[key]))
	}
	return err
}

func (l *Loans) renew(from *lender, url, folder, manifest string, names []string) error {
	rt := l.Store.Runtime
	if rt.Elapsed() < from.due {
		return nil
	}
	from.due = rt.Elapsed() + objstore.Beat(l.Group.Settings())
	source, err := l.Store.OpenOther(url)
	if err != nil {
		return err
	}
	if !from.stirs {
		listed, err := NewArchive(rt, source).ListManifests(folder)
		if err != nil {
			return err
		}
		// A cluster on older disks writes manifests that are not the last by their names.
		from.stirs = len(listed) > 0 && (listed[len(listed)-1].Name != manifest || from.manifests != nil && !slices.Equal(listed, from.manifests))
		from.manifests = listed
	}
	if !from.stirs {
		return nil
	}
	borrower, _ := l.Group.ID()
	until := max(l.Group.Aged(), l.Group.Receipt().Clock) + int64(loanTerm)
	if err := objstore.PutLoan(source, folder, until, borrower, &catalog.Loan{Objects: names}); err != nil {
		return err
	}
	from.due = rt.Elapsed() + loanRenewal
	return nil
}

// ErrPruned refuses a restore of a backup that is being deleted.
var ErrPruned = errors.New("a later backup has just pruned that one; run the command again, with a later --as-of or none")

// Borrow keeps a backup from being pruned before the restored groups have opened, which may take any time. Each loan names a manifest,
// which keeps all that it needs.
func (t *Archive) Borrow(p *Plan, now int64) error {
	if !p.FromBackup {
		return nil
	}
	for _, group := range slices.Sorted(maps.Keys(p.Origins)) {
		manifest := p.Origins[group].Manifest
		borrower := fmt.Sprintf("%016x", t.Runtime.Rand()) // The cluster has no id yet.
		if err := objstore.PutLoan(t.Bucket, path.Dir(manifest), now+int64(loanTerm), borrower, &catalog.Loan{Objects: []string{manifest}}); err != nil {
			return err
		}
	}
	if p.record == "" {
		return nil
	}
	// Pruning deletes the record before it reads the loans.
	there, err := objstore.Has(t.Bucket, p.record)
	if err == nil && !there {
		err = ErrPruned
	}
	return err
}
