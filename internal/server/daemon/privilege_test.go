package daemon

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/rpc/tcp"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const callPatience = 30 * time.Second

// secured is a cluster with credentials, and its operator.
type secured struct {
	*testing.T
	*local.Cluster
}

// try runs a command as the admin.
func (s secured) try(args ...string) (string, error) {
	cmd := exec.CommandContext(s.Context(), localtest.Binary(s.T), args...)
	cmd.Env = append(os.Environ(), "WATTSHED_URL="+s.RouterURLs()[0], "WATTSHED_TOKEN="+s.ClientConfig().Token,
		"WATTSHED_CA="+filepath.Join(s.CredentialsDir(), auth.AuthorityFile))
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("wattshed %v: %w: %s", args, err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (s secured) run(args ...string) string {
	s.Helper()
	output, err := s.try(args...)
	must(s.T, err)
	return output
}

func (s secured) awaitLog(process string, parts ...string) {
	s.Helper()
	localtest.Eventually(s.T, func() error {
		log, err := os.ReadFile(s.Process(process).LogFile())
		return errors.Join(err, localtest.Contains(string(log), parts...))
	})
}

// peer returns an endpoint with a new host's certificate, which advertises the given address or else its own.
func (s secured) peer(host, role, advertise string) *rpc.Endpoint {
	dir, err := auth.Issue(s.CredentialsDir(), []string{host, "127.0.0.1"}, role)
	must(s.T, err)
	credentials, err := auth.Load(dir)
	must(s.T, err)
	network, err := tcp.Listen("127.0.0.1:0", advertise, credentials.PeerTLS())
	must(s.T, err)
	s.Cleanup(func() { _ = network.Close() })
	var tier api.ColdTier
	must(s.T, localtest.Client(s.T, s.Cluster).Call(s.Context(), "GET", "/v1/cold", nil, &tier))
	endpoint := rpc.NewEndpoint(sched.Real{}, network)
	endpoint.Join(xxhash.Sum64String(tier.Cluster) | 1)
	return endpoint
}

func (s secured) view(e *rpc.Endpoint) (*cluster.View, error) {
	d, err := rpc.CallJSON[member.Delivery](e, s.Process("c1").Listen, rpc.KindFreshView, callPatience, cluster.Position{})
	if err != nil {
		return nil, err
	}
	return cluster.EmptyView().With(d.Update)
}

func TestACertificateAllowsOnlyItsRoles(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 1, Routers: 1, Secure: true})
	for name, check := range map[string]func(secured){
		"a router makes no call of a replica":       checkRouterCalls,
		"a store has no say in control":             checkStoreVotes,
		"an order needs an admin's token":           checkOrdersNeedTokens,
		"a router joins as nothing else":            checkRouterReports,
		"a router's view is not believed":           checkRouterViews,
		"the cold store's host is no peer":          checkColdHost,
		"only stores have the bucket's key":         checkColdKey,
		"a certificate is renewed with no restart":  checkRenewal,
		"a node needs its roles in its certificate": checkOwnRoles,
	} {
		t.Run(name, func(t *testing.T) { check(secured{t, c}) })
	}
}

func checkRouterCalls(s secured) {
	router := s.peer("in1", "router", "")
	for _, kind := range []rpc.Kind{
		rpc.KindRaft, rpc.KindMark, rpc.KindImage, rpc.KindFile, rpc.KindState, rpc.KindSalvage, rpc.KindFence, rpc.KindFound, rpc.KindReports,
	} {
		for _, name := range []string{"c1", "s1"} {
			if _, err := router.Call(s.Process(name).Listen, kind, callPatience, []byte("{}")); rpc.CodeOf(err) != rpc.Denied {
				s.Errorf("%s answered kind %d with %v", name, kind, err)
			}
		}
	}
	elsewhere := s.peer("in2", "router", "db1.example:7086")
	if _, err := s.view(elsewhere); err == nil {
		s.Error("a peer spoke for an address that its certificate lacks")
	}
}

// checkStoreVotes sends control a call for votes, as docs/formats/consensus.md draws it. Only a control host's is answered.
func checkStoreVotes(s secured) {
	const version, vote, term, urgent, emptyRemark = 6, 5, 1000, "\x10CampaignTransfer", "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	control, answered := s.Process("c1").Listen, map[string]*atomic.Bool{"store": {}, "control": {}}
	for _, role := range []string{"store", "control"} {
		peer := s.peer("new-"+role, role, "")
		peer.Handle(rpc.KindRaft, func(*rpc.Request) { answered[role].Store(true) })
		view, err := s.view(peer)
		must(s.T, err)
		var frame []byte
		for _, n := range [16]uint64{0: version, 6: vote, 7: view.Groups[cluster.ControlGroup].Members[0].Replica, 8: 7, 9: term, 10: term} {
			frame = binary.AppendUvarint(frame, n)
		}
		peer.Send(control, rpc.KindRaft, frame, []byte(urgent+emptyRemark))
	}
	localtest.Eventually(s.T, func() error { return localtest.Contains(fmt.Sprint(answered["control"].Load()), "true") })
	s.run("token", "create", "elected", "--scope", "read") // which needs a leader again
	if answered["store"].Load() {
		s.Error("control let a store stand for election")
	}
}

func checkOrdersNeedTokens(s secured) {
	router, control := s.peer("in3", "router", ""), s.Process("c1").Listen
	request := cluster.TokenRequest{Token: cluster.Token{Name: "made", Scope: "admin", Hash: auth.HashToken("secret")}}
	hash, _ := auth.HashToken(s.ClientConfig().Token).MarshalText()
	for _, token := range []string{"", "wst_wrong", string(hash), grant(s.T, s.Cluster, "reader", auth.Read)} {
		for kind, addr := range map[rpc.Kind]string{
			rpc.KindToken: control, rpc.KindConfigure: control, rpc.KindChange: control, rpc.KindRetire: control, rpc.KindRecover: control,
			rpc.KindInit: control, rpc.KindRevoke: control, rpc.KindMaintain: control, rpc.KindAcceptClocks: control, rpc.KindOvertake: control,
			rpc.KindWithdraw: control,
			rpc.KindBucket:   s.Process("s1").Listen, rpc.KindBackup: s.Process("s1").Listen, rpc.KindColdHistory: s.Process("s1").Listen,
			rpc.KindExport: s.Process("s1").Listen, rpc.KindBackupNews: control,
		} {
			if _, err := rpc.OrderJSON[struct{}](router, addr, kind, callPatience, request, token); rpc.CodeOf(err) != rpc.Denied {
				s.Errorf("kind %d with the token %q: %v", kind, token, err)
			}
		}
	}
	ops := s.run("token", "create", "ops", "--scope", "admin")
	s.run("settings", "--max-future", "2m", "--token", ops)
	s.run("backup", "--to", s.Process(local.ColdStore).URL()+"/backups", "--token", ops)
	s.awaitLog("r1", `token=ops`, `action="PATCH /v1/settings" status=200`, `token="built-in admin"`)
	s.awaitLog("c1", `token=ops through=r1`, "refused an order")
}

func checkRouterReports(s secured) {
	router := s.peer("in4", "router", "")
	view, err := s.view(router)
	must(s.T, err)
	routes := []cluster.Role{cluster.Router}
	for what, claim := range map[string]cluster.Identity{
		"a voter": {Name: "x", Roles: []cluster.Role{cluster.Control}, Host: "in4"}, "a store's name": {Name: "s1", Roles: routes, Host: "in4"},
		"a disk": {Name: "x", Roles: routes, Host: "in4", Disk: 1}, "another host": {Name: "x", Roles: routes, Host: "r1"},
	} {
		claim.Addr, claim.Format = router.Addr(), cluster.NewestFormat
		report := cluster.Report{Identity: claim, Position: view.Position(), Hash: view.Timeline.Hash()}
		for kind, name := range map[rpc.Kind]string{rpc.KindReport: "c1", rpc.KindPassReport: "s1"} {
			if _, err := router.Call(s.Process(name).Listen, kind, callPatience, report.Encode(cluster.NewestFormat)); err == nil || !strings.Contains(err.Error(), "certificate") {
				s.Errorf("claiming %s to %s: %v", what, name, err)
			}
		}
	}
}

// checkRouterViews has a router claim a newer view, as after a rollback of control, with a token of its own in it.
func checkRouterViews(s secured) {
	router := s.peer("in5", "router", "")
	view, err := s.view(router)
	must(s.T, err)
	forged := *view
	forged.Revision += 1000
	forged.Tokens = []cluster.Token{{Name: "forged", Scope: "admin", Hash: auth.HashToken("secret")}}
	rpc.HandleJSON(router, rpc.KindView, func(string, struct{}) (member.Delivery, error) {
		return member.Deliver(&forged, cluster.Position{}), nil
	})
	identity := cluster.Identity{Name: "in5", Host: "in5", Roles: []cluster.Role{cluster.Router}, Addr: router.Addr(), Format: cluster.NewestFormat}
	report := cluster.Report{Identity: identity, Position: forged.Position(), Hash: view.Timeline.Hash()}
	_, err = router.Call(s.Process("c1").Listen, rpc.KindReport, callPatience, report.Encode(cluster.NewestFormat))
	must(s.T, err)
	localtest.Eventually(s.T, func() error {
		after, err := s.view(router)
		if err == nil && after.Incarnation == view.Incarnation {
			return errors.New("control has not gone on")
		}
		return err
	})
	s.run("token", "create", "after", "--scope", "read")
	if list := s.run("token", "list"); strings.Contains(list, "forged") {
		s.Errorf("control took a router's tokens:\n%s", list)
	}
}

func checkColdHost(s secured) {
	if _, err := s.view(s.peer("cold2", auth.ColdStoreRole, "")); err == nil {
		s.Error("it was given the view")
	}
}

func checkColdKey(s secured) {
	for _, p := range s.Processes() {
		_, err := os.Stat(filepath.Join(p.CredentialsDir(), auth.ColdKeyFile))
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", p.PID()))
		needs := p.Name == "s1" || p.Name == local.ColdStore
		if (err == nil) != needs || strings.Contains(string(environment), "AWS_ACCESS_KEY_ID=wattshed") != needs {
			s.Errorf("%s needs the key: %v; its file: %v", p.Name, needs, err)
		}
	}
}

func checkRenewal(s secured) {
	for _, name := range []string{"r1", local.ColdStore} {
		s.run("credentials", "--out", s.CredentialsDir(), name+",127.0.0.1,balancer.example")
	}
	for _, name := range []string{"r1", local.ColdStore} {
		localtest.Eventually(s.T, func() error {
			conn, err := tls.Dial("tcp", s.Process(name).HTTP, &tls.Config{RootCAs: s.ClientConfig().TLS.RootCAs, ServerName: "balancer.example"})
			if err != nil {
				return err
			}
			if roles := (auth.Holder{Certificate: conn.ConnectionState().PeerCertificates[0]}).Roles(); len(roles) != 1 {
				s.Errorf("a renewal gave %s the roles %v", name, roles)
			}
			return conn.Close()
		})
	}
}

func checkOwnRoles(s secured) {
	r1 := s.Process("r1")
	_, err := s.try("node", "--name", "x", "--roles", "control", "--dir", s.TempDir(), "--credentials", r1.CredentialsDir(),
		"--listen", r1.Listen, "--http", r1.HTTP, "--control", s.Process("c1").Listen)
	must(s.T, localtest.Contains(fmt.Sprint(err), "lacks the role control"))
}

// export starts a read that is too long for the sockets' buffers, and leaves it unread.
func (s secured) export(router, token string) io.Reader { return s.ask(router, token).body }

type unread struct {
	status int
	body   io.Reader
}

func (s secured) ask(router, token string) unread {
	target := s.Process(router).URL() + "/v1/readings?prefix=&from=2000-01-01T00:00:00Z&to=2100-01-01T00:00:00Z&format=csv&end_mark=END&p=" + token
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, target, nil)
	must(s.T, err)
	response, err := (&http.Transport{TLSClientConfig: s.ClientConfig().TLS}).RoundTrip(request)
	must(s.T, err)
	s.Cleanup(func() { response.Body.Close() })
	return unread{response.StatusCode, response.Body}
}

// awaitQueries waits until the running queries are those of the tokens, and returns them.
func (s secured) awaitQueries(tokens ...string) []api.RunningQuery {
	s.Helper()
	var list api.QueryList
	localtest.Eventually(s.T, func() error {
		must(s.T, json.Unmarshal([]byte(s.run("queries", "--json")), &list))
		if !slices.EqualFunc(list.Queries, tokens, func(q api.RunningQuery, token string) bool { return q.Token == token }) {
			return fmt.Errorf("the queries are %+v, and should be those of %v", list, tokens)
		}
		return nil
	})
	return list.Queries
}

func (s secured) fill() {
	var lines strings.Builder
	for i, now := 0, time.Now().UnixMilli(); i < 150_000; i++ {
		fmt.Fprintf(&lines, "r,meter=%0120d voltage=1 %d\n", i%100, now-int64(i/100))
	}
	file := filepath.Join(s.TempDir(), "points.lp")
	must(s.T, os.WriteFile(file, []byte(lines.String()), 0o600))
	s.run("write", "--precision", "ms", file)
}

func TestOneTokensQueriesLeaveRoomForAnothers(t *testing.T) {
	t.Parallel()
	s := secured{t, localtest.Start(t, local.Config{Stores: 1, Secure: true})}
	s.fill()
	greedy, modest := s.run("token", "create", "greedy", "--scope", "read"), s.run("token", "create", "modest", "--scope", "read")
	for running := 0; s.ask("r1", greedy).status == http.StatusOK; running++ {
		if running == 1000 {
			t.Fatal("no export was refused")
		}
	}
	for range 2 {
		if status := s.ask("r1", modest).status; status != http.StatusOK {
			t.Errorf("another token's export got %d", status)
		}
	}
}

func TestTheCureForALeakEndsTokensQueriesAndMembership(t *testing.T) {
	t.Parallel()
	s := secured{t, localtest.Start(t, local.Config{Controls: 4, Stores: 1, Routers: 2, Secure: true})}
	s.fill()
	honest := s.run("token", "create", "honest", "--scope", "read")
	leakedAt := time.Now().Format(time.RFC3339Nano)
	stolen, brief := s.run("token", "create", "stolen", "--scope", "admin"), s.run("token", "create", "brief", "--scope", "read", "--expires", "4s")
	exports := []io.Reader{s.export("r2", honest), s.export("r2", stolen), s.export("r1", brief)}
	listed := s.awaitQueries("honest", "stolen")
	if query := listed[0].Query; !strings.HasPrefix(query, "/v1/readings?") || strings.Contains(query, "wst_") {
		t.Errorf("the query is listed as %s", query)
	}

	if _, err := s.try("revoke", "c1", "c2"); err == nil {
		t.Fatal("half of control was revoked")
	}
	must(t, localtest.Contains(s.run("revoke", "c2", "--tokens-since", leakedAt), "Token stolen is revoked", "c2 is cut off, and retiring"))
	s.awaitQueries("honest")
	s.run("queries", "--stop", listed[0].ID)
	s.awaitQueries()
	for i, export := range exports {
		if _, err := io.Copy(io.Discard, export); err == nil {
			t.Errorf("export %d ended as if whole", i)
		}
	}
	s.run("retire", "c2", "--wait", "1m")

	s.run("revoke", "r2")
	localtest.Eventually(t, func() error {
		status, _ := s.try("status")
		return localtest.Contains(status, "does not hear from node r2")
	})
	s.awaitLog("s1", "is revoked")
	s.run("credentials", "--out", s.CredentialsDir(), "r2,127.0.0.1")
	s.run("status", "--wait", "1m")
	localtest.Eventually(t, func() error {
		_, err := io.Copy(io.Discard, s.export("r2", honest))
		return errors.Join(err, localtest.Contains(s.run("status", "--json"), `"ok"`))
	})
}
