package control

import (
	"strconv"
	"testing"
	"time"
)

func TestFewNodesThatAskOftenAreNoCrowd(t *testing.T) {
	var c crowd
	for i := range 1000 {
		if c.join(strconv.Itoa(i%crowdSize), time.Duration(i)*time.Millisecond) {
			t.Fatalf("request %d of %d nodes waits to share its round", i, crowdSize)
		}
	}
}

func TestManyNodesAreACrowdWhileTheyAsk(t *testing.T) {
	var c crowd
	for i := range 100 {
		if got := c.join(strconv.Itoa(i), 0); got != (i >= crowdSize) {
			t.Fatalf("node %d is in a crowd: %v", i, got)
		}
	}
	if c.join("0", 2*crowdTime) {
		t.Fatal("the crowd has outlasted its requests")
	}
}
