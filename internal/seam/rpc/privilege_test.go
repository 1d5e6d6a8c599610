package rpc

import "testing"

func TestEveryKindHasARule(t *testing.T) {
	for kind := KindRaft; kind < kindsEnd; kind++ {
		if rules[kind].callers == 0 || rules[kind].answerers == 0 {
			t.Errorf("kind %d has no rule, so a cluster with certificates refuses it", kind)
		}
	}
}
