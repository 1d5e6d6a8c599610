package api

import (
	"slices"
	"strings"
	"testing"
)

func TestAQuotedIDInATableKeepsItsSpaces(t *testing.T) {
	table := newPlainTable(strings.NewReader("\ufeff\"F1 \",\"a \"\r\n\n\n F1 , b \n\"F\n1\",  \" c \"\n , \nF1,d \nF1,\"e\"\" \""))
	table.exact = 1
	var got []string
	for cells, err := table.read(); err == nil; cells, err = table.read() {
		got = append(got, cells...)
	}
	if want := []string{"F1", "a ", "F1", "b", "F\n1", " c ", "F1", "d", "F1", `e" `}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
