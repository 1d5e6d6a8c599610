// Package conformance holds the public interface against running processes. It uses only the documented command
// lines and plain HTTP, as an outside program would.
package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/test/breadth"
)

const maxTakenPorts = 100

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

// site is a folder and a loopback host of a test's own, so that its ports are free.
type site struct {
	*testing.T
	dir, host string
	port      int
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return newLoneSite(t)
}

// newLoneSite is for a test that the package's other clusters must not slow down.
func newLoneSite(t *testing.T) *site {
	return &site{t, t.TempDir(), fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)), 2000 + rand.IntN(5000)}
}

// address passes over the ports of programs that listen on all of the machine's hosts, which would otherwise get
// the test's requests.
func (s *site) address() string {
	for range maxTakenPorts {
		s.port++
		address := fmt.Sprintf("%s:%d", s.host, s.port)
		if ports.CheckFree(address) == nil {
			return address
		}
	}
	s.Fatalf("%s has no free port", s.host)
	return ""
}

func (s *site) command(format string, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), localtest.Binary(s), strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// start runs a command line until the test ends, or until kill is called.
func (s *site) start(format string, args ...any) (kill func()) {
	cmd, log := s.command(format, args...), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = log, log
	localtest.Must(s, cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	s.Cleanup(func() {
		kill()
		if s.Failed() {
			s.Logf("%v ends with:\n%s", cmd.Args[1:], log.Bytes()[max(0, log.Len()-1500):])
		}
	})
	return kill
}

func (s *site) run(format string, args ...any) {
	s.Helper()
	if output, err := s.command(format, args...).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v\n%s", fmt.Sprintf(format, args...), err, output)
	}
}

// node is one process of the node command.
type node struct {
	*site
	name, roles, listen, http, flags string
	kill                             func()
}

// nodes starts n1, n2 and so on. Each is given as its roles, and any further flags.
func (s *site) nodes(specs ...string) (nodes []*node) {
	var control []string
	for i, spec := range specs {
		n := &node{site: s, name: fmt.Sprint("n", i+1), roles: spec, listen: s.address(), http: s.address()}
		nodes = append(nodes, n)
		if strings.Contains(spec, "control") {
			control = append(control, n.listen)
		}
	}
	for _, n := range nodes {
		n.flags = "--control " + strings.Join(control, ",")
		n.boot()
	}
	return nodes
}

func (n *node) boot() {
	n.kill = n.start("node --name %[1]s --roles %s --dir %[1]s --listen %[3]s --http %s %s", n.name, n.roles, n.listen, n.http, n.flags)
}

// single forms a cluster of one node.
func (s *site) single(settings string) *node {
	n := s.nodes("control,store,router")[0]
	s.run("init --url http://%s --stores 1 --replicas 1 %s", n.http, settings)
	return n
}

// coldStore starts one, and returns the setting that names it.
func (s *site) coldStore() string {
	cold := &node{site: s, http: s.address()}
	s.start("cold-store --dir cold --listen %s", cold.http)
	cold.awaitReady()
	return "--cold-url http://" + cold.http + "/history"
}

// spreadColdStore is coldStore with two parts, of which it can kill one.
func (s *site) spreadColdStore() (setting string, killPart func()) {
	first, a, b := &node{site: s, http: s.address()}, s.address(), s.address()
	s.start("cold-store --dir cold --listen %s --parts %s,%s", first.http, a, b)
	s.start("cold-store --dir cold-a --listen %s --part", a)
	killPart = s.start("cold-store --dir cold-b --listen %s --part", b)
	first.awaitReady()
	return "--cold-url http://" + first.http + "/history", killPart
}

func (s *site) file(name, content string) string {
	localtest.Must(s, os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600))
	return name
}

type answer struct {
	*testing.T
	asked  string
	status int
	header http.Header
	text   string
	body   object
}

type object = map[string]any

// decode keeps numbers as they were written, since timestamps do not fit a float64.
func decode(text string) (value any, err error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	return value, decoder.Decode(&value)
}

// send gives the status 0 if there was no answer. headers are names and values in turn.
func (n *node) send(method, path, body string, headers ...string) answer {
	a := answer{T: n.T, asked: fmt.Sprintf("%s %s %.200q", method, path, body)}
	request, err := http.NewRequestWithContext(n.Context(), method, "http://"+n.http+path, strings.NewReader(body))
	localtest.Must(n, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		a.text = err.Error()
		return a
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	value, _ := decode(string(text))
	a.status, a.header, a.text = response.StatusCode, response.Header, string(text)
	a.body, _ = value.(object)
	return a
}

// order is send with a new ticket.
func (n *node) order(method, path, body string) answer {
	ticket, _ := n.get("/v1/ticket").body["ticket"].(string)
	return n.send(method, path, body, "Wattshed-Ticket", ticket)
}

func (n *node) get(format string, args ...any) answer {
	return n.send(http.MethodGet, fmt.Sprintf(format, args...), "")
}

func (n *node) write(format string, args ...any) answer {
	return n.send(http.MethodPost, "/api/v2/write", fmt.Sprintf(format, args...))
}

func (n *node) change(format string, args ...any) answer {
	return n.send(http.MethodPost, "/v1/schemes?precision=ns", fmt.Sprintf(format, args...), "Content-Type", "application/json")
}

// readAll asks for a century, as a program does that wants everything.
func (n *node) readAll(meters string) answer {
	return n.get("/v1/readings?%s&precision=ns&from=0&to=4000000000000000000", meters)
}

func (n *node) awaitReady() { n.await("/ready", "") }

func (n *node) await(path, pattern string, args ...any) {
	n.Helper()
	localtest.Eventually(n, func() error { return n.get("%s", path).match(http.StatusOK, pattern, args...) })
}

// match holds the answer against a JSON pattern, if there is one. Objects may have more keys than the
// pattern, "*" matches anything that is there, and "-" only a key that is not.
func (a answer) match(status int, pattern string, args ...any) error {
	pattern = fmt.Sprintf(pattern, args...)
	want, err := decode(pattern)
	if a.status != status || pattern != "" && (err != nil || !matches(want, a.body)) {
		return fmt.Errorf("%s\n gave %d %.1500s\n want %d %.1500s", a.asked, a.status, a.text, status, pattern)
	}
	return nil
}

func (a answer) is(status int, pattern string, args ...any) answer {
	a.Helper()
	if err := a.match(status, pattern, args...); err != nil {
		a.Error(err)
	}
	return a
}

func matches(want, got any) bool {
	switch want := want.(type) {
	case object:
		got, ok := got.(object)
		for key, value := range want {
			if has, there := got[key]; there == (value == "-") || there && !matches(value, has) {
				return false
			}
		}
		return ok
	case []any:
		got, ok := got.([]any)
		ok = ok && len(got) == len(want)
		for i := range want {
			ok = ok && matches(want[i], got[i])
		}
		return ok
	case json.Number:
		got, ok := got.(json.Number)
		wantFloat, _ := want.Float64()
		gotFloat, _ := got.Float64()
		return ok && (want == got || strings.ContainsAny(string(want), ".e") && fmt.Sprint(wantFloat) == fmt.Sprint(gotFloat))
	}
	return want == "*" || reflect.DeepEqual(want, got)
}

func (a answer) list(key string) (objects []object) {
	values, _ := a.body[key].([]any)
	for _, value := range values {
		objects = append(objects, value.(object))
	}
	return objects
}

func integer(value any) int64 {
	number, _ := value.(json.Number)
	n, _ := number.Int64()
	return n
}

const second = int64(time.Second)

// thisSecond is a whole second that has just passed, in nanoseconds.
func thisSecond() int64 { return time.Now().Truncate(time.Second).UnixNano() }
