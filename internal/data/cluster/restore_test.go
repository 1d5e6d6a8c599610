package cluster

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestARestoredClusterCallsLostAllThatItsSourceDid(t *testing.T) {
	const second = int64(time.Second)
	line, err := new(timeline.Timeline).Append(
		timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}},
		timeline.Scheme{Version: 2, Effective: 20 * second, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{{ID: 2, Group: 2}}},
	)
	if err != nil {
		t.Fatal(err)
	}
	source := &View{Timeline: line, Groups: []Group{{}, {ID: 1, RebuiltAt: 10 * second, Losses: []KnownLoss{{ID: 7, From: second, Until: 30 * second}}}, {ID: 2}}}
	losses := source.Portrait().Losses
	heir := &View{Timeline: line, Groups: []Group{{}, {ID: 1, Losses: losses[1]}, {ID: 2, Losses: losses[2]}}}
	all := point.Selector{To: timeline.Open}
	if want, got := source.Lost(all), heir.Lost(all); want[0].Until != 30*second || !slices.Equal(got, want) {
		t.Errorf("the source calls %v lost, and the restored cluster %v", want, got)
	}
}

func TestEachFieldOfTheViewIsRestoredOrLeftForAReason(t *testing.T) {
	const own = "the new cluster has its own"
	left := map[string]string{
		"Cluster": own, "Incarnation": own, "Bequests": own, "Format": own, "Bucket": own, "BucketNonce": own, "FormerColdURL": own, "Nodes": own, "Present": own,
		"Record": own, "Backups": own, "Lulls": own, "Tokens": "a bucket holds no credentials",
	}
	portrayed := map[string]string{"Timeline": "Schemes", "Clock": "Horizon"}
	for field := range reflect.TypeFor[View]().Fields() {
		_, same := reflect.TypeFor[Portrait]().FieldByName(field.Name)
		_, renamed := reflect.TypeFor[Portrait]().FieldByName(portrayed[field.Name])
		if field.IsExported() && !same && !renamed && left[field.Name] == "" {
			t.Errorf("a restore forgets View.%s; put it into the Portrait, or say here why not", field.Name)
		}
	}
}
