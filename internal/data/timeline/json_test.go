package timeline

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

type holder struct {
	Before  uint64
	Schemes []Scheme `json:",omitempty"`
	After   []string
}

func TestJSONInPartsIsThatOfTheWhole(t *testing.T) {
	begins := []Partition{{ID: 1, Keys: point.KeyRange{End: `"m<`}}, {ID: 2, Keys: point.KeyRange{Start: `"m<`, End: "p"}}, {ID: 3, Keys: point.KeyRange{Start: "x"}}}
	for _, schemes := range [][]Scheme{nil, {{Version: 1, Begins: begins}, {Version: 2, Ends: []PartitionID{1}, Reason: "]}"}}} {
		rest := holder{Before: 1<<64 - 1, After: []string{"a"}}
		whole := holder{rest.Before, schemes, rest.After}
		var written bytes.Buffer
		var got holder
		if err := WriteJSON(&written, rest, schemes); err != nil || written.Len() != JSONBytes(rest, schemes) {
			t.Fatalf("wrote %d bytes: %v", written.Len(), err)
		}
		if err := json.Unmarshal(written.Bytes(), &got); err != nil || !reflect.DeepEqual(got, whole) {
			t.Errorf("%s was read whole as %+v, %v", &written, got, err)
		}
		text, _ := json.Marshal(whole)
		got = holder{}
		if read, err := ReadJSON(bytes.NewReader(text), &got); err != nil || !reflect.DeepEqual(read, schemes) || !reflect.DeepEqual(got, rest) {
			t.Errorf("%s was read in parts as %+v and %+v, %v", text, got, read, err)
		}
		for end := range len(text) {
			if _, err := ReadJSON(strings.NewReader(string(text[:end])), &got); err == nil {
				t.Errorf("%s passed", text[:end])
			}
		}
	}
}
