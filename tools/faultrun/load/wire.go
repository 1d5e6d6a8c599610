package load

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// converse sends writes on one connection, some of them before the last one's answer, and may cut the last one short.
func (c *Clients) converse(random *rand.Rand, router string, requests [][]record.Line) {
	conn, err := net.DialTimeout("tcp", strings.TrimPrefix(router, "http://"), callTimeout)
	if err != nil {
		return
	}
	defer conn.Close()
	answers := bufio.NewReader(conn)
	var pending []record.Write
	for i, lines := range requests {
		last, text := i == len(requests)-1, frame(random, spell(lines))
		write := record.Write{Lines: lines, CutOff: last && random.IntN(6) == 0}
		if write.CutOff {
			text = text[:random.IntN(len(text)-len(lastChunk))]
		}
		write.URL, write.Start = router, time.Now().UnixNano()
		_ = conn.SetDeadline(time.Now().Add(callTimeout))
		// If this fails, so does reading the answer.
		sendInPieces(random, conn, text)
		if write.CutOff {
			_ = conn.(*net.TCPConn).CloseWrite()
		}
		if pending = append(pending, write); !last && random.IntN(2) == 0 {
			continue
		}
		if !c.collect(conn, answers, pending) {
			return
		}
		pending = nil
	}
}

// collect records the answers to the writes, and reports whether the connection is still open.
func (c *Clients) collect(conn net.Conn, answers *bufio.Reader, writes []record.Write) (open bool) {
	open = true
	for _, write := range writes {
		// An answer is due only once the one before it has been read.
		write.Due, write.End, write.Dropped = time.Now().UnixNano(), time.Now().UnixNano(), !open
		if open {
			_ = conn.SetDeadline(time.Now().Add(callTimeout))
			open = readAnswer(conn, answers, &write)
		}
		c.Note(func(r *record.Record) { r.Writes = append(r.Writes, write) })
	}
	return open
}

func readAnswer(conn net.Conn, answers *bufio.Reader, write *record.Write) (open bool) {
	var text []byte
	response, err := http.ReadResponse(answers, nil)
	if err == nil {
		defer response.Body.Close()
		text, err = io.ReadAll(response.Body)
	}
	if err == nil {
		write.Own = int64(sinceLastData(conn))
	}
	write.End = time.Now().UnixNano()
	if err != nil {
		write.Error = err.Error()
		return false
	}
	var answer record.Write
	// An answer that is no JSON has no refusals, which the checker holds against any status but 204.
	_ = json.Unmarshal(text, &answer)
	write.Status, write.Accepted, write.Refused, write.Error = response.StatusCode, answer.Accepted, answer.Refused, fmt.Sprintf("%.300s", text)
	return !response.Close
}

const lastChunk = "\r\n0\r\n\r\n"

// frame makes a request of the body, compressed or not, and with a length or in chunks.
func frame(random *rand.Rand, lines string) []byte {
	body, request := []byte(lines), bytes.NewBufferString("POST /api/v2/write HTTP/1.1\r\nHost: localhost\r\n")
	if random.IntN(3) == 0 {
		var packed bytes.Buffer
		packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
		_, _ = packer.Write(body)
		_ = packer.Close()
		body = packed.Bytes()
		request.WriteString("Content-Encoding: gzip\r\n")
	}
	if random.IntN(3) > 0 {
		fmt.Fprintf(request, "Content-Length: %d\r\n\r\n%s", len(body), body)
		return request.Bytes()
	}
	request.WriteString("Transfer-Encoding: chunked\r\n")
	for len(body) > 0 {
		n := 1 + random.IntN(len(body))
		fmt.Fprintf(request, "\r\n%x\r\n%s", n, body[:n])
		body = body[n:]
	}
	request.WriteString(lastChunk)
	return request.Bytes()
}

// sendInPieces at times pauses at any byte, for long enough that the router reads the two sides apart.
func sendInPieces(random *rand.Rand, conn net.Conn, text []byte) {
	for len(text) > 0 && random.IntN(3) == 0 {
		n := random.IntN(len(text))
		_, _ = conn.Write(text[:n])
		text = text[n:]
		time.Sleep(8 * time.Millisecond)
	}
	_, _ = conn.Write(text)
}
