package auth

import (
	"reflect"
	"testing"
)

func TestRightsKeepTheirLimitOrAllowNothing(t *testing.T) {
	want := Limit{Prefix: "a&label=b:c?é ", Labels: []string{"region:north & south", "retailer:R1:x"}}
	rights := RightsOf(Read, Limit{want.Prefix, []string{want.Labels[1], want.Labels[0], want.Labels[1]}})
	if got, known := rights.Limit(); !known || !reflect.DeepEqual(got, want) || rights.Scope() != Read || !rights.IsLimited() {
		t.Errorf("%s has the limit %+v", rights, got)
	}
	// Earlier programs take the whole text for the scope.
	for _, needed := range TokenScopes {
		if Scope(rights).Allows(needed) {
			t.Errorf("as a scope, %s allows %s", rights, needed)
		}
	}
	for _, later := range []Rights{"read?field=load", "read?prefix=a&prefix=b", "read?", "read?prefix=%", "write?label=a%3Ab", "admin?prefix=a"} {
		if _, known := later.Limit(); known || !later.IsLimited() {
			t.Errorf("%s passes for a limit that is kept", later)
		}
	}
}
