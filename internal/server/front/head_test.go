package front

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/test/breadth"
)

// oddTexts hold letters whose other case has another length or is ASCII, bytes that are no UTF-8, and decoys.
var oddTexts = []string{"\xe4", "\xff\xfe", "İ", "İİ", "Ⱥ", "K", "ſ", "ẞ", "é", "\t", " ", "0", "17", "x", "Content-Length: 7", "content-length", "chunked"}

// randomHead returns a head in which %[1]d stands for the body's length.
func randomHead(rng *rand.Rand) string {
	pick := func(texts ...string) string { return texts[rng.IntN(len(texts))] }
	odd := func() (text string) {
		for range rng.IntN(3) {
			text += pick(oddTexts[:len(oddTexts)-3*min(1, rng.IntN(8))]...)
		}
		return text
	}
	framing := pick("Content-Length: %[1]d", "content-length: %[1]d", "CONTENT-LENGTH: %[1]d", "Transfer-Encoding: chunked\r\nX: %[1]d")
	if rng.IntN(4) == 0 {
		framing = pick("Content-Length:%[1]d", "Content-Length:  %[1]d", "Content-Length: 0%[1]d ", "Content-Length: \r\n %[1]d", "Content-Length: %[1]d\r\n 0",
			"X: y\r\n Content-Length: %[1]d", "X: y\nContent-Length: %[1]d", "Content-Length: %[1]d\n", "Content-Length: %[1]d\r\nContent-Length: %[1]d",
			"Content-Length: %[1]d\r\nTransfer-Encoding: chunked", "Content-Length: %[1]d"+odd(), odd()+"Content-Length: %[1]d")
	}
	lines := []string{"Host: localhost", framing}
	for i := range rng.IntN(4) {
		lines = slices.Insert(lines, rng.IntN(len(lines)+1), fmt.Sprintf("X-%d: %s", i, odd()))
	}
	return "POST /write" + pick("", "?db="+odd()) + " HTTP/1.1\r\n" + strings.Join(lines, "\r\n") + "\r\n\r\n"
}

func TestTheLoopFramesEveryHeadThatItTakesAsNetHTTPDoes(t *testing.T) {
	heads, taken, rng := breadth.Of(100_000, 1_000_000), 0, rand.New(rand.NewPCG(5, 6))
	for range heads {
		pattern := randomHead(rng)
		var known head
		// The first is learnt, and the second only recognised.
		for i := range 2 {
			text := fmt.Sprintf(pattern, rng.IntN(1+rng.IntN(2000))) + "body"
			if i == 0 {
				known = learn([]byte(text), func(*http.Request) *Plain { return new(Plain) })
			}
			length, start, ok := known.match([]byte(text))
			if !ok {
				continue
			}
			taken++
			reader := bufio.NewReaderSize(strings.NewReader(text), len(text))
			r, err := http.ReadRequest(reader)
			if err != nil {
				t.Fatalf("the loop takes %q, and net/http says: %v", text, err)
			}
			if want := len(text) - reader.Buffered(); r.ContentLength != int64(length) || start != want {
				t.Fatalf("%q has a body of %d bytes at %d, and the loop reads one of %d at %d", text, r.ContentLength, want, length, start)
			}
		}
	}
	if taken < heads/2 {
		t.Errorf("the loop took only %d of %d heads", taken, 2*heads)
	}
}
