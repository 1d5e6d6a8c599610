package cluster

import (
	"math/rand"
	"reflect"
	"strconv"
	"testing"
	"testing/quick"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// randomReport fills every field, so a field that is added to a Report and not to its layout fails the test.
func randomReport(seed int64) *Report {
	value, _ := quick.Value(reflect.TypeFor[Report](), rand.New(rand.NewSource(seed)))
	report := value.Interface().(Report)
	report.Pledge.Fences, report.Pledge.VouchedAt = nil, 0
	return &report
}

func TestReportsSurviveEncodingAndNoPartOfOnePasses(t *testing.T) {
	for seed := range int64(20) {
		sent := randomReport(seed)
		data := sent.Encode(NewestFormat)
		got, err := DecodeReport(data)
		if diff := cmp.Diff(sent, got, cmpopts.EquateEmpty()); err != nil || diff != "" {
			t.Fatalf("seed %d: %v\n%s", seed, err, diff)
		}
		for end := 0; end < len(data); end += 1 + end/8 {
			if _, err := DecodeReport(data[:end]); err == nil {
				t.Fatalf("seed %d: the first %d of %d bytes passed for a report", seed, end, len(data))
			}
		}
		data[0]++
		if _, err := DecodeReport(data); err == nil {
			t.Fatal("an unknown version passed")
		}
	}
}

func TestAClusterOfTheBaseFormatGetsReportsThatItsProgramsKnow(t *testing.T) {
	sent := randomReport(1)
	data := sent.Encode(BaseFormat)
	sent.Usage.Stolen, sent.Usage.Meters, sent.Usage.Work = 0, 0, Work{}
	sent.Lines.Requests, sent.Lines.Scattered, sent.Unchecked, sent.RanOld, sent.OldBoots = 0, 0, false, 0, nil
	for _, replica := range sent.Replicas {
		if replica.Load != nil {
			replica.Load.Applying = 0
		}
	}
	got, err := DecodeReport(data)
	if diff := cmp.Diff(sent, got, cmpopts.EquateEmpty()); data[0] != 4 || err != nil || diff != "" {
		t.Fatalf("version %d: %v\n%s", data[0], err, diff)
	}
}

func TestLargeClustersSendFewerSamples(t *testing.T) {
	for groups, want := range map[int]int{6: MaxSamples, 512: 64, 1000: minSamples} {
		var load Load
		for i := range MaxSamples {
			load.Samples = append(load.Samples, strconv.Itoa(i))
		}
		load.Thin(groups)
		if len(load.Samples) != want || load.Samples[want/2] != strconv.Itoa(MaxSamples/2) {
			t.Errorf("%d groups: want %d evenly spread samples, got %v", groups, want, load.Samples)
		}
	}
}

func FuzzDecodeReport(f *testing.F) {
	f.Add((&Report{Replicas: []ReplicaReport{{Load: &Load{Samples: []string{"m"}}}}}).Encode(NewestFormat))
	f.Fuzz(func(t *testing.T, data []byte) {
		if report, err := DecodeReport(data); err == nil {
			if _, err := DecodeReport(report.Encode(NewestFormat)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestBundlesSurviveEncodingAndACutOneIsRefused(t *testing.T) {
	sent := [][]byte{randomReport(1).Encode(NewestFormat), randomReport(2).Encode(NewestFormat)}
	data := EncodeBundle(sent)
	if got, err := DecodeBundle(data); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %d reports, %v", len(got), err)
	}
	for _, bad := range [][]byte{nil, data[:len(data)-1], append([]byte{bundleVersion + 1}, data[1:]...)} {
		if _, err := DecodeBundle(bad); err == nil {
			t.Errorf("%d bad bytes passed for a bundle", len(bad))
		}
	}
}
