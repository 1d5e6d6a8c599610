package conformance

import (
	"net/http"
	"testing"
)

func TestAFieldsKindIsSetAndChanged(t *testing.T) {
	s := newSite(t)
	n := s.single("")
	patch := func(kinds string) answer {
		return n.order(http.MethodPatch, "/v1/settings", `{"field_kinds":{`+kinds+`}}`)
	}
	for _, bad := range []string{
		`"current":"power"`, `"load":""`, `"load":null`, `"load":1`, `"load":"Power"`, `"load":"power:rate=1"`, `"load":"register:"`, `"load":"register:speed=1"`,
		`"load":"register:rate=1,rate=2"`, `"load":"register:rate=-1"`, `"load":"register:slack=NaN"`, `"load":"register:rate=Inf"`, `"load":"register:modulus=0"`,
	} {
		patch(bad).is(400, errorShape)
	}
	patch(``).is(200, `{"field_kinds":"-"}`)
	patch(`"load":"power"`).is(200, `{"field_kinds":{"load":"power"}}`)
	patch(`"load":"net:modulus=5"`).is(400, errorShape)
	patch(`"load":"power"`).is(200, `{"first_kinds":"-"}`)
	patch(`"load":"power_end"`).is(200, `{"field_kinds":{"load":"power_end"},"first_kinds":{"load":"power"}}`)
	patch(`"load":"counter:rate=7"`).is(200, `{"field_kinds":{"load":"counter:rate=7,slack=1"},"first_kinds":{"load":"power"}}`)
	n.order(http.MethodPatch, "/v1/settings", `{"first_kinds":{"load":"net"}}`).is(400, errorShape)
	// Scripts that are run again must do no harm.
	for range 2 {
		s.run("settings --url http://%s --add-fields kwh --field-kind load=power --field-kind kwh=register:modulus=1e5,slack=0.5", n.http)
	}
	s.run("init --url http://%s --stores 1 --replicas 1", n.http)
	patch(`"voltage":"power_end"`).is(200, `{"field_kinds":{"load":"power"}}`)
	n.await("/v1/settings", `{"field_kinds":{"load":"power","voltage":"power_end","kwh":"register:rate=100,slack=0.5,modulus=100000"}}`)
}
