package api

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/server/front"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// converse sends the parts one after another on a connection that has made a plain write, and then ends its side. It
// returns the answers, less their dates.
func (r *writeRig) converse(parts []string) string {
	w := r.connect()
	defer w.Close()
	for i, part := range parts {
		if i > 0 {
			time.Sleep(200 * time.Microsecond) // so that it usually arrives by itself
		}
		// The server may have had its say, and closed.
		_, _ = io.WriteString(w, part)
	}
	w.closeWrite()
	var transcript strings.Builder
	for {
		answer, err := http.ReadResponse(w.answers, nil)
		if err != nil {
			return transcript.String()
		}
		body, _ := io.ReadAll(answer.Body)
		answer.Body.Close()
		_, dated := answer.Header["Date"]
		delete(answer.Header, "Date")
		fmt.Fprintf(&transcript, "%s %s close=%t dated=%t %v %s\n", answer.Proto, answer.Status, answer.Close, dated, answer.Header, body)
	}
}

// twins are a port with the loop and one without, in front of clusters with the same clock.
type twins struct{ loop, plain *writeRig }

func newTwins(t testing.TB, secure bool) twins {
	pair := twins{newWriteRig(t, portKind{true, secure}), newWriteRig(t, portKind{false, secure})}
	pair.plain.now = pair.loop.now
	return pair
}

func (pair twins) compare(t *testing.T, parts ...string) {
	var got string
	var both sync.WaitGroup
	both.Go(func() { got = pair.loop.converse(parts) })
	want := pair.plain.converse(parts)
	both.Wait()
	if got != want || pair.loop.cluster.Stored() != pair.plain.cluster.Stored() {
		t.Fatalf("%.2000q\nthe loop stored %d and said\n%.2000s\nnet/http stored %d and said\n%.2000s", parts, pair.loop.cluster.Stored(), got, pair.plain.cluster.Stored(), want)
	}
}

// randomRequest returns a write that is mostly plain, but often odd or broken in one way.
func (r *writeRig) randomRequest(rng *rand.Rand) string {
	mostly := func(usual string, odd ...string) string {
		if rng.IntN(8) > 0 {
			return usual
		}
		return odd[rng.IntN(len(odd))]
	}
	body := ""
	for range rng.IntN(1 + rng.IntN(1+rng.IntN(2000))) {
		body += r.line(fmt.Sprintf("%c%d", 'a'+rng.IntN(26), rng.Uint32()))
	}
	body += mostly("", "junk\n", "\r\n", "POST /write HTTP/1.1\r\n\r\n")
	encoding := mostly("", "gzip", "GZIP", "br", "zstd", "gzip\r\nContent-Encoding: gzip")
	if strings.EqualFold(encoding, "gzip") {
		body = gzipped(body)
	}
	n := len(body)
	framing := fmt.Sprintf(mostly("Content-Length: %d", "content-length:%d", "Content-Length: 00%d", "Content-Length: +%d", "Content-Length: %d ", "Content-Length : %d",
		"Content-Length: %d\r\nContent-Length: %[1]d", "Content-Length: %d\r\nContent-Length: 0", "X: y\r\n Content-Length: %d", "Content-Length: %d\r\n 0",
		"Content-Length: %d0", "Content-Length: -%d", "X-Content-Length: %d", "Content-Length: %d\r\nTransfer-Encoding: chunked", "Content-Length: 0000000%d"), n)
	if rng.IntN(3) == 0 {
		framing = mostly("Transfer-Encoding: chunked", "Transfer-Encoding: Chunked", "Transfer-Encoding: gzip, chunked", "Transfer-Encoding: identity", "Transfer-Encoding: chunked\r\nTrailer: X")
		body = strings.TrimSuffix(inChunks(body, 1+rng.IntN(1+rng.IntN(50000))), "0\r\n\r\n") + mostly("0\r\n\r\n", "0\r\nX: y\r\n\r\n", "0;x=y\r\n\r\n", "00\r\n\r\n", "0\n\n", "0 \r\n\r\n", "A\r\n#########\n\r\n0\r\n\r\n", "")
	}
	head := mostly("POST", "GET", "PUT", "post") + " " +
		mostly("/write?", "/api/v2/write", "/api/v3/write_lp", "/write?precision=x", "//write", "/%77rite", "/write/", "http://localhost/write", "/ping", "/write?p=writer", "/write?a=%zz") + " " +
		mostly("HTTP/1.1", "HTTP/1.0", "HTTP/1.2", "HTTP/2.0") + "\r\n" +
		mostly("Host: localhost\r\n", "", "Host: elsewhere\r\n", "Host: local host\r\n", "Host: localhost\r\nHost: localhost\r\n", "Host:\r\n", "Host: localhost\n") +
		mostly("Authorization: Token writer\r\n", "", "Authorization: Token reader\r\n", "Authorization: Bearer wrong\r\n") +
		mostly("", "Connection: close\r\n", "Connection: keep-alive\r\n", "Expect: 100-continue\r\n", "Expect: x\r\n", "Origin: http://elsewhere\r\n", "Sec-Fetch-Site: cross-site\r\n",
			"Bad Name: x\r\n", "X: \x01\r\n", "X: İ\xff\r\n", "\n", "X: "+strings.Repeat("y", 5000)+"\r\n") +
		"Content-Encoding: " + encoding + "\r\n" + framing + "\r\n\r\n"
	request := mostly("", "\r\n", "\n", " ") + head + body + mostly("", "\r\n", "x")
	if rng.IntN(8) == 0 {
		at := rng.IntN(min(len(request), len(head)+10))
		request = request[:at] + mostly("", "\r", "\n", "0", " ", ":") + request[at+rng.IntN(2):]
	}
	return request
}

func TestTheLoopAnswersAsNetHTTPDoes(t *testing.T) {
	for _, secure := range []bool{false, true} {
		conversations := breadth.Of(100, 300)
		pair, rng, answered := newTwins(t, secure), rand.New(rand.NewPCG(1, 2)), 0
		for range conversations {
			var parts []string
			for range 1 + rng.IntN(2) {
				request := pair.loop.randomRequest(rng)
				cut := len(request) - rng.IntN(2)*rng.IntN(len(request))
				parts = append(parts, request[:cut], request[cut:])
			}
			before := pair.loop.looped.Load()
			pair.compare(t, parts...)
			if pair.loop.looped.Load() > before+1 {
				answered++
			}
		}
		if answered < conversations/10 {
			t.Errorf("the loop answered in only %d of %d conversations", answered, conversations)
		}
	}
}

// stamps matches the present's timestamps, which a saved input must not depend on.
var stamps = regexp.MustCompile(`\d{19}`)

func FuzzTheLoopAnswersAsNetHTTPDoes(f *testing.F) {
	pair, rng := newTwins(f, false), rand.New(rand.NewPCG(3, 4))
	for seeds := 0; seeds < breadth.Of(10, 40); {
		if request := pair.loop.randomRequest(rng); len(request) < 500 {
			f.Add(request, uint16(rng.IntN(1000)))
			seeds++
		}
	}
	f.Fuzz(func(t *testing.T, text string, cut uint16) {
		text = stamps.ReplaceAllString(text, fmt.Sprint(pair.loop.now.UnixNano()))
		at := min(int(cut), len(text))
		pair.loop.t, pair.plain.t = t, t
		defer func() { pair.loop.t, pair.plain.t = f, f }()
		pair.compare(t, text[:at], text[at:])
	})
}

func TestAConnectionGoesToNetHTTPAndComesBack(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		w := r.connect()
		for i := range 3 {
			w.send("GET /ping HTTP/1.1\r\nHost: localhost\r\n\r\n")
			w.expect(http.StatusNoContent, "")
			for before := r.looped.Load(); r.loop && r.looped.Load() == before; {
				w.post("", "", r.line(fmt.Sprint(i)), http.StatusNoContent, "")
			}
		}
		r.revocations.Add(1)
		w.post("", "", r.line("revoked"), http.StatusUnauthorized, "revoked")
	})
}

func TestAnswersWaitForASenderThatDoesNotReadThem(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		const requests = 400
		w, body := r.connect(), strings.Repeat("x\n", 3000)
		request := writeHead("/write", fmt.Sprint("Content-Length: ", len(body))) + body
		go func() {
			for range requests {
				_, _ = io.WriteString(w, request)
				time.Sleep(500 * time.Microsecond)
			}
		}()
		time.Sleep(300 * time.Millisecond)
		for range requests {
			w.expect(http.StatusUnprocessableEntity, ",3000]}]}")
		}
	})
}

func TestAStoppingPortAnswersTheWritesThatItHas(t *testing.T) {
	eachPort(t, func(r *writeRig) {
		idle, busy, called, answer := r.connect(), r.connect(), make(chan struct{}), make(chan struct{})
		r.cluster.Before = func(timeline.GroupID, int, time.Duration) error {
			close(called)
			<-answer
			return nil
		}
		r.cluster.Pulse() // The router sees Before with the new view.
		closing := r.server.Closing()
		r.stop()
		r.await("the notice", func() bool {
			w := r.dial()
			defer w.Close()
			header, _ := w.post("", "", "", http.StatusNoContent, "")
			return header.Get(front.StoppingHeader) != ""
		})
		if closing.Err() != nil {
			r.t.Error("the port closes though writes still come")
		}
		body := r.line("a")
		busy.send(writeHead("/write", fmt.Sprint("Content-Length: ", len(body))) + body)
		<-called
		stopped := make(chan error)
		go func() { stopped <- r.server.Shutdown(t.Context()) }()
		if _, err := idle.answers.ReadByte(); err == nil {
			r.t.Error("an idle connection got an answer")
		}
		close(answer)
		if header, _, last := busy.expect(http.StatusNoContent, ""); !last || header.Get(front.StoppingHeader) == "" {
			r.t.Errorf("the last answer has %v", header)
		}
		r.must(<-stopped)
	})
}

func TestIdleAndStalledConnectionsGiveUpTheirPlaces(t *testing.T) {
	const places = 20
	r := newWriteRig(t, portKind{loop: true}, func(c *front.Config) { c.Places = places })
	for _, start := range []string{"", "POST /wri", writeHead("/write", "Content-Length: 100") + "r"} {
		old := r.connect()
		for range 3 * places {
			w := r.dial()
			defer w.Close()
			w.send(start)
		}
		r.connect().post("", "", r.line("new"), http.StatusNoContent, "")
		if all, _ := r.server.Connections(); all > places {
			t.Errorf("the port has %d connections", all)
		}
		if start == "" {
			old.post("", "", r.line("old"), http.StatusNoContent, "")
		}
	}
}

func TestStalledUploadsGiveUpTheirMemory(t *testing.T) {
	for _, kind := range portKinds[:2] {
		r := newWriteRig(t, kind)
		const size, uploads = 2 << 20, 140
		stalled := make([]*writer, uploads)
		for i := range stalled {
			stalled[i] = r.connect()
			stalled[i].send(writeHead("/write", fmt.Sprint("Content-Length: ", size)) + strings.Repeat("#", 70<<10))
			go io.WriteString(stalled[i], strings.Repeat("#", size/2)) //nolint:errcheck // the server may end the connection
		}
		r.await("memory to run out", func() bool { return r.server.Uploads.Granted() > 250<<20 })
		r.connect().post("", "", strings.Repeat(r.line("a"), 100_000), http.StatusNoContent, "")
		if granted := r.server.Uploads.Granted(); granted > 256<<20 {
			t.Errorf("uploads hold %d bytes", granted)
		}
	}
}

func TestStalledLongHeadsGiveUpTheirMemory(t *testing.T) {
	r := newWriteRig(t, portKind{loop: true})
	const stalled = 60
	long := "GET /ping?" + strings.Repeat("meter=m&", 20_000) + " HTTP/1.1\r\n" + strings.Repeat("X: y\r\n", 60_000)
	for range stalled {
		w := r.dial()
		defer w.Close()
		go io.WriteString(w, long) //nolint:errcheck // the server may end the connection
	}
	r.await("memory to run out", func() bool { return r.server.Heads.Granted() > 60<<20 })
	// While the port still reads these heads they have not stalled, and may take the memory of any other that waits.
	const settled = 3 * time.Second // longer than a head waits for memory
	granted, changedAt := 0, time.Now()
	r.await("some to be closed, and the rest to stall", func() bool {
		if now := r.server.Heads.Granted(); now != granted {
			granted, changedAt = now, time.Now()
		}
		all, _ := r.server.Connections()
		return all < stalled-20 && time.Since(changedAt) > settled
	})
	w := r.dial()
	w.send(long + "Host: localhost\r\n\r\n")
	w.expect(http.StatusNoContent, "")
}
