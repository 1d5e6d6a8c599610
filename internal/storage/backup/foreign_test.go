package backup

import (
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

var foreignEndings = []string{".1a2b3c4d.partial", ".bak", "~", ".1", " (copy)"}

func TestOtherProgramsFilesBesideTheObjectsChangeNoRestore(t *testing.T) {
	r := steadyRig(t)
	want := planOf(r)
	var names []string
	_ = r.Objects.List("", func(name string, _ int64) error { // The bucket is in memory.
		names = append(names, name)
		return nil
	})
	for _, name := range names {
		for _, ending := range foreignEndings {
			r.PutObject(name+ending, []byte("the start of a copy"))
		}
	}
	if got := planOf(r); len(want.Origins) == 0 || len(got.Lacks) > 0 || !reflect.DeepEqual(got.Restore, want.Restore) {
		t.Errorf("the plan is %+v and lacks %v, and was %+v", got.Restore, got.Lacks, want.Restore)
	}
	if occupant, err := objstore.Occupant(r.Objects, coldtest.ClusterID); occupant != "" || err != nil {
		t.Errorf("the bucket is taken for that of %q: %v", occupant, err)
	}
}

func TestOtherProgramsFilesAreNoRecordsLoansOrTimelines(t *testing.T) {
	record, loan := recordName("c", &catalog.Record{ID: "id", Number: 3, Began: 5}), objstore.LoanName("c/1", "0123456789abcdef")
	timeline := objstore.TimelineIn("c/1", catalog.Stamp{Revision: 1, Writer: 2}, 3, nil).Name + ".a"
	for _, ending := range append(foreignEndings, "") {
		_, isRecord := parseRank("c"+recordPrefix, record+ending)
		_, isTimeline := objstore.ParseTimeline(timeline + ending)
		if own, isLoan := ending == "", objstore.BorrowerOf(loan+ending) != ""; isRecord != own || isLoan != own || isTimeline != own {
			t.Errorf("with %q: a record %t, a loan %t, a timeline %t", ending, isRecord, isLoan, isTimeline)
		}
	}
}
