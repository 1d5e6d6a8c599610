package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestAHostThatLeadsControlIsRevokedWithoutSeeingTheNewToken(t *testing.T) {
	t.Parallel()
	s := secured{t, localtest.Start(t, local.Config{Controls: 3, Stores: 1, Routers: 1, Secure: true})}
	s.run("token", "create", "stolen", "--scope", "admin")
	var leaked string
	localtest.Eventually(t, func() error {
		status, err := localtest.Client(t, s.Cluster).Status(t.Context())
		if err != nil || slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.State != "up" }) {
			return errors.Join(err, errors.New("not all nodes are up"))
		}
		leaked = status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.ControlLeader })].Name
		return nil
	})

	must(t, os.Remove(filepath.Join(s.CredentialsDir(), auth.AdminTokenFile)))
	honest := slices.DeleteFunc(s.Processes(), func(p *local.Process) bool { return p.Name == leaked })
	for _, p := range honest {
		s.run("credentials", "--out", s.CredentialsDir(), p.Name+",127.0.0.1")
	}
	for _, p := range honest {
		s.awaitLog(p.Name, "took up new credentials")
	}
	token, err := auth.ReadSecret(s.CredentialsDir(), auth.AdminTokenFile)
	must(t, err)

	must(t, localtest.Contains(s.run("revoke", leaked, "--tokens-since", "3d", "--token", token), leaked+" is cut off"))
	if listed := s.run("token", "list", "--token", token); strings.Contains(listed, "stolen") {
		t.Errorf("the tokens are %s", listed)
	}
	if log, err := os.ReadFile(s.Process(leaked).LogFile()); err != nil || strings.Contains(string(log), "refused an order") {
		t.Errorf("the leaked host was sent the new token (%v):\n%s", err, log)
	}
}

func TestRevokingRetiresNoStoreWhoseGroupHasNoMajorityLeft(t *testing.T) {
	t.Parallel()
	s := secured{t, localtest.Start(t, local.Config{Controls: 1, Stores: 6, Routers: 1, Secure: true})}
	api := localtest.Client(t, s.Cluster)
	var partitions struct{ Partitions []struct{ Replicas []string } }
	must(t, api.Call(t.Context(), "GET", "/v1/partitions", nil, &partitions))
	hosts := partitions.Partitions[0].Replicas
	said := s.run(append([]string{"revoke", "mistyped"}, hosts...)...)
	must(t, localtest.Contains(said, "The certificates of mistyped are revoked, but no node has joined with one"))
	for _, host := range hosts {
		must(t, localtest.Contains(said, fmt.Sprintf("Node %s is cut off. Keep its folder", host)))
	}
}

func TestALateRevocationIsJudgedByItsTicketAndNotByWhatIsLeftOfControl(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 3, Stores: 1, Routers: 1, Secure: true})
	api := localtest.Client(t, c)
	localtest.AwaitAllUp(t, c)
	ticket := func() string {
		var got struct{ Ticket string }
		must(t, api.Call(t.Context(), "GET", "/v1/ticket", nil, &got))
		return got.Ticket
	}
	// The hosts' present certificates stay good.
	revoke := func(host, ticket string) answer {
		return send(t, c, "POST", c.RouterURLs()[0]+"/v1/revoke", `{"hosts":["`+host+`"],"issued_before":"2001-01-01T00:00:00Z"}`,
			"Wattshed-Ticket", ticket, "Authorization", "Bearer "+c.ClientConfig().Token)
	}
	held, kept, first := ticket(), map[string]string{}, map[string]string{}
	status, err := api.Status(t.Context())
	must(t, err)
	leader := status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.ControlLeader })].Name
	others := slices.DeleteFunc([]string{"c1", "c2", "c3"}, func(host string) bool { return host == leader })
	for _, host := range others {
		localtest.Eventually(t, func() error {
			kept[host] = ticket()
			first[host] = revoke(host, kept[host]).body
			return localtest.Contains(first[host], `"nodes":["`+host)
		})
		must(t, api.Reinstate(t.Context(), host))
	}
	// One of the others now leads control, and is not asked about its own revocation.
	c.Process(leader).Kill()
	localtest.AwaitStates(t, api, "down", leader)
	must(t, api.Reinstate(t.Context(), "s1")) // It brings the router's view up to date.
	expectStatus(t, "a new revocation", revoke(others[0], ticket()), http.StatusConflict)
	for host, ticket := range kept {
		if again := revoke(host, ticket); again.body != first[host] {
			t.Errorf("revoking %s got %s, and its repeat %s", host, first[host], again.body)
		}
		expectStatus(t, "an overtaken revocation of "+host, revoke(host, held), http.StatusPreconditionFailed)
	}
}

func TestARefusedColdURLIsKeptOnNoNode(t *testing.T) {
	t.Parallel()
	const key = "notforthenodes"
	config := local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, Settings: []string{"--cold-url", "http://id:" + key + "@127.0.0.1:1/cold"}}
	c, err := local.Start(t.Context(), config)
	if err == nil {
		c.Close()
	}
	must(t, localtest.Contains(fmt.Sprint(err), "must hold no credentials"))
	folder := os.DirFS(filepath.Join(config.Dir, "s1"))
	must(t, fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, err error) error {
		if text, _ := fs.ReadFile(folder, name); strings.Contains(string(text), key) {
			t.Errorf("the key is in %s", name)
		}
		return err
	}))
}

func TestStoresSendNothingToARevokedColdStore(t *testing.T) {
	t.Parallel()
	s := secured{t, localtest.Start(t, local.Config{Stores: 1, Secure: true})}
	awaitStatus := func(part string) {
		localtest.Eventually(t, func() error {
			status, _ := s.try("status", "--json")
			return localtest.Contains(status, part)
		})
	}
	s.run("revoke", local.ColdStore)
	awaitStatus("the certificate of cold is revoked")
	s.run("credentials", "--out", s.CredentialsDir(), local.ColdStore+",localhost,127.0.0.1")
	awaitStatus(`"ok"`)
}

func TestOnlyARevocationThatIsStillWantedUnseatsControlsLeader(t *testing.T) {
	t.Parallel()
	for name, issuedBefore := range map[string]string{"present certificate": "", "older certificates": `,"issued_before":"2001-01-01T00:00:00Z"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, local.Config{Controls: 3, Stores: 1, Routers: 1, Secure: true})
			api := localtest.Client(t, c)
			localtest.AwaitAllUp(t, c)
			ticket := func(query string) string {
				var got struct{ Ticket string }
				must(t, api.Call(t.Context(), "GET", "/v1/ticket"+query, nil, &got))
				return got.Ticket
			}
			status, err := api.Status(t.Context())
			must(t, err)
			leader := status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.ControlLeader })].Name
			revoke := func(ticket string) answer {
				return send(t, c, "POST", c.RouterURLs()[0]+"/v1/revoke", `{"hosts":["`+leader+`"]`+issuedBefore+`}`,
					"Wattshed-Ticket", ticket, "Authorization", "Bearer "+c.ClientConfig().Token)
			}
			overtake := func() {
				must(t, api.Reinstate(t.Context(), "s1"))
				time.Sleep(2 * time.Second) // The other members learn of it.
			}
			shutOut := func() bool {
				return slices.ContainsFunc(c.Processes(), func(p *local.Process) bool {
					log, err := os.ReadFile(p.LogFile())
					must(t, err)
					return strings.Contains(string(log), "shuts it out")
				})
			}

			held := ticket("")
			overtake()
			expectStatus(t, "an overtaken revocation", revoke(held), http.StatusPreconditionFailed)
			if shutOut() {
				t.Error("an overtaken revocation has shut out the leader's host")
			}

			// A leader that overtakes every ticket does not stay.
			held = ticket("?renew=" + held)
			overtake()
			if got := revoke(held); got.status == http.StatusOK || !shutOut() {
				t.Errorf("the leader overtook a renewed ticket and stayed: %d %s", got.status, got.body)
			}
			localtest.Eventually(t, func() error {
				held = ticket("?renew=" + held)
				return localtest.Contains(revoke(held).body, `"nodes":["`+leader)
			})
			if issuedBefore != "" {
				// Its certificate is still good, so it returns once the order is committed.
				began := time.Now()
				must(t, api.Reinstate(t.Context(), leader))
				localtest.AwaitAllUp(t, c)
				if took := time.Since(began); took > 20*time.Second {
					t.Errorf("the host stayed out for %v", took)
				}
			}
		})
	}
}
