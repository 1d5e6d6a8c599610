package daemon

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// A bulkyInput is a body of as many small items as its limit allows.
type bulkyInput struct{ kind, body string }

// bulky repeats an item, with its number for any #, between a beginning and an end.
func bulky(kind string, limit int, begin, item, end string) bulkyInput {
	body := []byte(begin)
	for i := 0; len(body) < limit-len(item)-len(end)-16; i++ {
		body = append(body, strings.ReplaceAll(item, "#", strconv.Itoa(i))...)
	}
	return bulkyInput{kind, string(body) + end}
}

const jsonLimit, formLimit = 4 << 20, 8 << 20

// bulkyJSON returns an input for each list in a schema, which lies between a beginning and an end.
func bulkyJSON(schema *openapi3.Schema, begin, end string) (inputs []bulkyInput) {
	if schema.Items != nil {
		least := "0"
		if item := schema.Items.Value; item.Type.Is("string") {
			least = `""`
		} else if !item.Type.Is("integer") {
			least, inputs = "{}", bulkyJSON(item, begin+"[", "]"+end)
		}
		return append(inputs, bulky("application/json", jsonLimit, begin+"[", least+",", least+"]"+end))
	}
	for _, name := range slices.Sorted(maps.Keys(schema.Properties)) {
		inputs = append(inputs, bulkyJSON(schema.Properties[name].Value, begin+`{"`+name+`":`, "}"+end)...)
	}
	for _, part := range slices.Concat(schema.AllOf, schema.OneOf) {
		inputs = append(inputs, bulkyJSON(part.Value, begin, end)...)
	}
	return inputs
}

func (o operation) bulkyForms() []bulkyInput {
	const kind = "application/x-www-form-urlencoded"
	switch {
	case strings.HasPrefix(o.Path, "/api/v1/query"):
		return []bulkyInput{bulky(kind, formLimit, "query=", "load-", "1"), bulky(kind, formLimit, `query=load{meter=~"`, "#|", `a"}`), bulky(kind, formLimit, `query=load{meter=~"`, "#.{999}|", `a"}`)}
	case strings.HasPrefix(o.Path, "/api/"):
		return []bulkyInput{bulky(kind, formLimit, "", `match[]=load{meter=~"(a|b.){999}#mmmmmmmmmmmm"}&`, "")}
	}
	return []bulkyInput{bulky(kind, formLimit, "", "meter=#"+strings.Repeat("m", 31)+"&", "")}
}

// largestInputs returns inputs for each kind of body that the operation takes, or one that it must refuse.
func (o operation) largestInputs(t *testing.T) (inputs []bulkyInput) {
	manyKeys := bulky("application/json", jsonLimit, "{", `"#":0,`, `"":0}`)
	if o.Operation.RequestBody == nil && o.Method == http.MethodPost && o.PathItem.Get != nil {
		return o.bulkyForms()
	} else if o.Operation.RequestBody == nil {
		return []bulkyInput{manyKeys}
	}
	for kind, content := range o.Operation.RequestBody.Value.Content {
		if o.Path == "/v1/write/json" {
			kind = "text/plain" // It arrives through the same queue as line protocol. A scenario sends the largest of both.
		}
		switch kind {
		case "application/json":
			inputs = append(append(inputs, manyKeys), bulkyJSON(content.Schema.Value, "", "")...)
			inputs = inputs[len(inputs)-1:] // Lists cost about the same, and more than keys.
		case "application/x-www-form-urlencoded":
			inputs = append(inputs, o.bulkyForms()...)
		case "text/plain":
			// Points are granted their memory as they arrive, so asking for a body grants nothing. Their queues have their own tests.
		case "text/csv":
			inputs = append(inputs, bulky(kind, jsonLimit, "meter,feeder\n", "#,#\n", ""))
		default:
			t.Errorf("%v takes %s, of which there is no largest input", o, kind)
		}
	}
	return inputs
}

// offer sends the head of a request whose body waits to be asked for.
func offer(t *testing.T, method string, target *url.URL, in bulkyInput) net.Conn {
	conn, err := net.Dial("tcp", target.Host)
	must(t, err)
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
		method, target.RequestURI(), target.Host, in.kind, len(in.body))
	must(t, err)
	return conn
}

func askedForBody(conn net.Conn) bool {
	status, _ := bufio.NewReader(conn).ReadString('\n')
	return strings.Contains(status, " 100 ")
}

// admitted returns how many such requests the server reads into memory at once. It looks no further than most. A body may wait in
// the server's folder before it is granted memory, so that is taken away meanwhile. If others have begun to arrive and must wait, so must
// one that arrives whole once the folder is back, for at least the patience.
func admitted(t *testing.T, dir, method string, target *url.URL, in bulkyInput, most int, patience time.Duration) int {
	must(t, os.Rename(dir, dir+".away"))
	// This is more than the sockets and a spool's first chunk hold.
	const begun = 512 << 10
	var asked, waiting atomic.Int64
	var all sync.WaitGroup
	// A request that has waited for 2 s may be read in order to be refused.
	deadline := time.Now().Add(time.Second)
	for range most {
		conn := offer(t, method, target, in)
		defer conn.Close()
		must(t, conn.SetDeadline(deadline))
		must(t, conn.(*net.TCPConn).SetWriteBuffer(64<<10))
		all.Go(func() {
			if !askedForBody(conn) {
				return
			}
			if _, err := io.WriteString(conn, in.body[:begun]); err == nil {
				asked.Add(1)
			} else {
				waiting.Add(1)
			}
		})
	}
	all.Wait()
	must(t, os.Rename(dir+".away", dir))
	if asked.Load() > 0 && waiting.Load() > 0 && servedWithin(t, offer(t, method, target, in), in, patience) {
		t.Errorf("%s %s serves a whole body beside %d that hold all its memory", method, target.Path, asked.Load())
	}
	return int(asked.Load())
}

// servedWithin sends an offered body if it is asked for, and reports whether the answer is any other than to ask again.
func servedWithin(t *testing.T, conn net.Conn, in bulkyInput, patience time.Duration) bool {
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	if !askedForBody(conn) {
		return false
	}
	_, _ = io.WriteString(conn, in.body) // It may be refused half-way.
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode != http.StatusServiceUnavailable && answer.StatusCode != http.StatusTooManyRequests
}

// What one request allocates, garbage included, times those that are granted memory at once, must fit in a router.
func TestNoRouteAdmitsMoreOfItsLargestInputThanFitsInMemory(t *testing.T) {
	breadth.FullOnly(t, "it sends a gigabyte")
	// A router allocates up to noise beside any request.
	const memory, noise = 2 << 30, 6 << 20
	dir := t.TempDir()
	c := localtest.Start(t, local.Config{Dir: dir, Stores: 1, Routers: 1})
	send(t, c, "POST", c.RouterURLs()[0]+"/v1/edits", `{"request_id":"first","kind":"import"}`)
	total := regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.*)$`)
	allocated := func(host string) int {
		bytes, err := strconv.ParseFloat(total.FindStringSubmatch(send(t, c, "GET", "http://"+host+"/metrics", "").body)[1], 64)
		must(t, err)
		return int(bytes)
	}
	for _, o := range describedOperations(t) {
		example, _ := o.example(t, c)
		target, err := url.Parse(example)
		must(t, err)
		for _, in := range o.largestInputs(t) {
			before, began, conn := allocated(target.Host), time.Now(), offer(t, o.Method, target, in)
			if askedForBody(conn) {
				_, _ = io.WriteString(conn, in.body) // It may be refused half-way.
			}
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
			if cost := allocated(target.Host) - before; cost > noise {
				n := admitted(t, filepath.Join(dir, "r1"), o.Method, target, in, memory/cost+1, min(2*time.Since(began), time.Second))
				if t.Logf("%v %.40q: %d MiB, %d at once", o, in.body, cost>>20, n); n*cost > memory {
					t.Errorf("%v allocates %d MiB for %.40q, and reads %d or more such requests at once", o, cost>>20, in.body, n)
				}
			}
		}
	}
}
