package cold

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A restored group borrows objects from a bucket whose own cluster may run again, and then deletes what it no longer needs. So a
// group that sees that cluster at work leaves a loan in its folder, which names what must stay. The loan lapses unless it is
// renewed, since the restored cluster may be thrown away. A cluster's own bucket in which nothing stirs is only read.

const (
	loanPrefix = "/loan-"
	// A loan outlasts a day's silence of its borrower.
	loanRenewal = 6 * time.Hour
	loanTerm    = day + loanRenewal
)

// Loans is a restored group's side of that. It is for one task.
type Loans struct {
	Tier  *Tier
	Group Group

	folders map[[2]string]*lender // by URL and folder
}

type lender struct {
	manifests []object // at the last look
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
	rt := l.Tier.rt
	if rt.Elapsed() < from.due {
		return nil
	}
	from.due = rt.Elapsed() + agesOf(l.Group.Settings()).beat
	source, err := l.Tier.other(url)
	if err != nil {
		return err
	}
	if !from.stirs {
		listed, err := NewTier(rt, source, 0).listManifests(folder)
		if err != nil {
			return err
		}
		// A cluster on older disks writes manifests that are not the last by their names.
		from.stirs = len(listed) > 0 && (listed[len(listed)-1].name != manifest || from.manifests != nil && !slices.Equal(listed, from.manifests))
		from.manifests = listed
	}
	if !from.stirs {
		return nil
	}
	borrower, _ := l.Group.ID()
	until := max(l.Group.Aged(), l.Group.Receipt().Clock) + int64(loanTerm)
	if err := putLoan(source, folder, until, borrower, &catalog.Loan{Objects: names}); err != nil {
		return err
	}
	from.due = rt.Elapsed() + loanRenewal
	return nil
}

func putLoan(source bucket.Bucket, folder string, until int64, borrower string, loan *catalog.Loan) error {
	data := loan.Encode()
	return source.Put(fmt.Sprintf("%s%s%d-%s", folder, loanPrefix, until, borrower), bytes.NewReader(data), int64(len(data)))
}

// ErrPruned refuses a restore of a backup that is being deleted.
var ErrPruned = errors.New("a later backup has just pruned that one; run the command again, with a later --as-of or none")

// Borrow keeps a backup from being pruned before the restored groups have opened, which may take any time. Each loan names a manifest,
// which keeps all that it needs.
func (t *Tier) Borrow(p *Plan, now int64) error {
	if !p.FromBackup {
		return nil
	}
	for _, group := range slices.Sorted(maps.Keys(p.Origins)) {
		manifest := p.Origins[group].Manifest
		borrower := fmt.Sprintf("%016x", t.rt.Rand()) // The cluster has no id yet.
		if err := putLoan(t.bucket, path.Dir(manifest), now+int64(loanTerm), borrower, &catalog.Loan{Objects: []string{manifest}}); err != nil {
			return err
		}
	}
	if p.record == "" {
		return nil
	}
	// Pruning deletes the record before it reads the loans.
	there, err := has(t.bucket, p.record)
	if err == nil && !there {
		err = ErrPruned
	}
	return err
}

// lent is what the loans in a folder keep.
type lent struct {
	owners map[string]bool
	all    bool // a loan is damaged
}

func (l lent) keeps(o object) bool { return !o.manifest && (l.all || l.owners[o.owner]) }

// lentFrom reads a folder's loans, and removes those that have lapsed by a time.
func (t *Tier) lentFrom(folder string, now int64) (lent, error) {
	kept := lent{owners: map[string]bool{}}
	var lapsed []string
	err := t.bucket.List(folder+loanPrefix, func(name string, size int64) error {
		digits, _, _ := strings.Cut(strings.TrimPrefix(name, folder+loanPrefix), "-")
		until, err := strconv.ParseInt(digits, 10, 64)
		if err == nil && until <= now {
			lapsed = append(lapsed, name)
			return nil
		}
		loan, err := readWhole(t, name, size, catalog.DecodeLoan)
		if errors.Is(err, ErrDamaged) {
			kept.all = true
			return nil
		}
		for i := 0; err == nil && i < len(loan.Objects); i++ {
			kept.owners[loan.Objects[i]] = true
		}
		return err
	})
	for i := 0; err == nil && i < len(lapsed); i++ {
		err = t.bucket.Delete(lapsed[i])
	}
	if versioned, ok := t.bucket.Bucket.(bucket.Versioned); ok && len(lapsed) > 0 {
		_ = versioned.Purge(folder+loanPrefix, func(name string) bool { return slices.Contains(lapsed, name) }) // They hold no points.
	}
	return kept, err
}
