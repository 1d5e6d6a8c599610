package cluster

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestKnownLossesKeepTheirStoredEncoding(t *testing.T) {
	for text, want := range map[string]KnownLoss{
		`{"ID":10,"From":5,"Until":9,"Needed":-1}`:                          Strays(5, 9, 0),
		`{"ID":3,"From":1,"Until":2,"Shown":{"Reign":7,"Index":8}}`:         {ID: 3, From: 1, Until: 2, Shown: Stamp{7, 8}},
		`{"ID":3,"From":1,"Until":2,"GivenUp":[4],"Needed":1,"Awaits":[6]}`: {ID: 3, From: 1, Until: 2, GivenUp: []uint64{4}, Needed: 1, Awaits: []uint64{6}},
	} {
		var got KnownLoss
		if err := json.Unmarshal([]byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s is read as %+v (%v)", text, got, err)
		}
		if data, err := json.Marshal(want); err != nil || string(data) != text {
			t.Errorf("%s is written as %s (%v)", text, data, err)
		}
	}
}
