package router

import (
	"testing"

	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	m.Run()
}
