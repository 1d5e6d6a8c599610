// Package local runs a whole cluster on this machine, one process for each node, with real sockets
// and disks. The processes end with the program that started them.
package local

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/dirlock"
)

const (
	// ColdStore is the name of the cold store's process.
	ColdStore = "cold"
	// startTimeout leaves time for a store to replay a long log.
	startTimeout = 2 * time.Minute
	// closeTimeout is short because, when every node stops, none has anyone to hand over to.
	closeTimeout = time.Second
)

// Config describes a local cluster. Only Dir is required.
type Config struct {
	// Binary is the wattshed program to run. The default is this program.
	Binary string
	// Dir holds a folder and a log for each process. A cluster that is already there resumes.
	Dir string
	// Stores and Routers default to 3 and 1 for a new cluster. They are named s1, r1 and so on.
	Stores, Routers int
	// Controls is how many nodes, c1 and so on, take the control role alone. With none, the first
	// three stores take it.
	Controls int
	// RouterAddress is the HTTP address of r1. The default is a free port.
	RouterAddress string
	// Settings are flags for `wattshed init`. With --cold-url among them, no cold store is started.
	Settings []string
	// RestoreFrom has a new cluster formed by `wattshed restore`, from this URL. Said, if set, gets what that prints.
	RestoreFrom string
	Said        io.Writer
	// SourceCA is a file with the authority of that URL's service, if the system does not know it.
	SourceCA string
	// Check, if set, may refuse a new cluster of so many stores before the folder remembers anything of it.
	Check func(stores int) error
	// Environment holds further variables for the processes, as NAME=VALUE.
	Environment []string
	// CPUs, if set, are the only ones that the processes run on.
	CPUs []int
	// CPUEach gives each process one of the CPUs, in turn.
	CPUEach bool
	// RouterCPUs, if set, are shared by the routers, in place of CPUs.
	RouterCPUs []int
	// ColdDelay is added to each request to the cold store.
	ColdDelay time.Duration
	// ClockOffset shifts the wall clock of every node, and each is shifted further by a random part of ClockSpread.
	ClockOffset, ClockSpread time.Duration
	// Secure issues credentials to a new cluster, which then needs TLS and tokens everywhere.
	Secure bool
	// Advertise, if set, gives the address at which the other nodes reach a node, such as that of a
	// proxy. It must give the same answer each time.
	Advertise func(Spec) string
}

func (c *Config) advertised(spec Spec) string {
	if c.Advertise == nil {
		return spec.Listen
	}
	return c.Advertise(spec)
}

func (c *Config) sets(flag string) bool {
	return slices.ContainsFunc(c.Settings, func(s string) bool { return s == flag || strings.HasPrefix(s, flag+"=") })
}

// Cluster is a running local cluster.
type Cluster struct {
	config      Config
	lock        io.Closer
	secure      bool
	control     string
	coldKey     []string // the environment of those that use the bucket
	environment []string
	access      client.Config
	probe       *client.Client

	mu        sync.Mutex
	plan      *plan
	processes []*Process
}

// Start forms or resumes the cluster in config.Dir, and returns once every process is ready. The
// context bounds only the start; Close ends the cluster.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	lock, err := dirlock.Take(config.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, lock: lock}
	for _, step := range []func(context.Context) error{c.makePlan, c.prepareAccess, c.startFounders, c.form, c.startPlanned, c.WaitReady} {
		if err := step(ctx); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *Cluster) makePlan(context.Context) (err error) {
	if c.config.Binary == "" {
		c.config.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	c.plan, err = loadPlan(c.config.Dir)
	if err != nil {
		return err
	}
	if len(c.plan.Processes) == 0 {
		c.config.Stores, c.config.Routers = cmp.Or(c.config.Stores, 3), cmp.Or(c.config.Routers, 1)
		if c.config.Check != nil {
			if err := c.config.Check(c.config.Stores); err != nil {
				return err
			}
		}
	} else if c.config.Secure && !c.plan.Secure {
		return fmt.Errorf("the cluster in %s has no credentials; a secure one needs another --dir", c.config.Dir)
	}
	switch {
	case !c.plan.Formed && c.plan.RestoredFrom != "" && c.config.RestoreFrom == "":
		return fmt.Errorf("%s holds an unfinished restore; go on with --restore-from %s, or give another --dir", c.config.Dir, c.plan.RestoredFrom)
	case !c.plan.Formed:
		c.plan.Settings, c.plan.RestoredFrom = c.config.Settings, c.config.RestoreFrom
	case c.config.RestoreFrom != "" && c.config.RestoreFrom != c.plan.RestoredFrom:
		return fmt.Errorf("%s holds a cluster already, so nothing can be restored there; give another --dir, or leave out --restore-from to resume it", c.config.Dir)
	case len(c.config.Settings) > 0 && !slices.Equal(c.config.Settings, c.plan.Settings):
		return fmt.Errorf("the cluster in %s was formed with %s; leave the settings out to resume it, change it with `wattshed settings`, or give another --dir",
			c.config.Dir, cmp.Or(strings.Join(c.plan.Settings, " "), "the default settings"))
	}
	if err := errors.Join(c.plan.settle(c.config.Dir), c.plan.extend(c.config)); err != nil {
		return err
	}
	var control []string
	for _, spec := range c.plan.Processes {
		// A stranger on one of these addresses would otherwise answer for the process that failed to start.
		if err := ports.CheckFree(spec.HTTP); err != nil {
			return fmt.Errorf("%s cannot have its address; is another cluster running? %w", spec.Name, err)
		}
		if spec.Has(cluster.Control) {
			control = append(control, c.config.advertised(spec))
		}
	}
	c.secure, c.control = c.plan.Secure, strings.Join(control, ",")
	return nil
}

// prepareAccess sets up the children's environment and the clients' credentials. Children get
// none of this program's WATTSHED_ variables, which were meant for its own flags.
func (c *Cluster) prepareAccess(context.Context) (err error) {
	c.environment = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "WATTSHED_") })
	c.environment = append(c.environment, c.config.Environment...)
	c.access.URLs = []string{"http://" + c.plan.Processes[0].HTTP}
	if c.secure {
		if err := c.issueCredentials(); err != nil {
			return err
		}
	}
	if c.plan.RestoredFrom != "" {
		if err := c.reachSource(); err != nil {
			return err
		}
	}
	probe := c.access
	probe.RetryFor = -1
	c.probe, err = client.New(probe)
	return err
}

func (c *Cluster) issueCredentials() error {
	for _, spec := range c.plan.Processes {
		if err := c.issue(spec); err != nil {
			return err
		}
	}
	roots, rootsErr := auth.TrustedRoots(filepath.Join(c.CredentialsDir(), auth.AuthorityFile))
	token, tokenErr := auth.ReadSecret(c.CredentialsDir(), auth.AdminTokenFile)
	coldKey, keyErr := auth.ReadSecret(c.CredentialsDir(), auth.ColdKeyFile)
	if c.plan.count(coldRole) > 0 {
		c.coldKey = append(strings.Fields(coldKey), "AWS_SESSION_TOKEN=")
	}
	c.access = client.Config{URLs: []string{"https://" + c.plan.Processes[0].HTTP}, Token: token, TLS: &tls.Config{RootCAs: roots}}
	return errors.Join(rootsErr, tokenErr, keyErr)
}

// issue makes a process a host of its own name, with only its own roles.
func (c *Cluster) issue(spec Spec) error {
	var roles []string
	for _, role := range spec.Roles {
		roles = append(roles, string(role))
	}
	_, err := auth.Issue(c.CredentialsDir(), []string{spec.Name, "localhost", loopback}, roles...)
	return err
}

// startFounders starts all but the routers, so that no client meets a cluster that is not formed.
func (c *Cluster) startFounders(context.Context) error {
	return c.startBut(func(s Spec) bool { return s.Has(cluster.Router) })
}

func (c *Cluster) startPlanned(context.Context) error {
	return c.startBut(func(Spec) bool { return false })
}

// startBut saves the plan, and starts those of its processes that have never run, but for those that are to wait.
func (c *Cluster) startBut(waits func(Spec) bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.plan.save(c.config.Dir); err != nil {
		return err
	}
	for _, spec := range c.plan.Processes {
		if waits(spec) || slices.ContainsFunc(c.processes, func(p *Process) bool { return p.Name == spec.Name }) {
			continue
		}
		p := &Process{Spec: spec, cluster: c, cpus: c.config.CPUs}
		if spec.Has(cluster.Router) && len(c.config.RouterCPUs) > 0 {
			p.cpus = c.config.RouterCPUs
		} else if c.config.CPUEach && len(p.cpus) > 0 {
			p.cpus = []int{p.cpus[len(c.processes)%len(p.cpus)]}
		}
		if err := p.Start(); err != nil {
			return err
		}
		c.processes = append(c.processes, p)
	}
	return nil
}

// form runs `wattshed init` once in the life of the folder, and gives up if a process exits.
func (c *Cluster) form(ctx context.Context) error {
	if c.plan.Formed {
		if c.config.RestoreFrom != "" && c.config.Said != nil {
			fmt.Fprintln(c.config.Said, "This cluster was restored from there earlier, and resumes. To restore again, give another --dir.")
		}
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, p := range c.processes {
		go func() {
			select {
			case <-p.Exited():
				cancel(p.ExitError())
			case <-ctx.Done():
			}
		}()
	}
	cmd := exec.CommandContext(ctx, c.config.Binary, c.initArguments()...)
	var output bytes.Buffer
	cmd.Env, cmd.Stderr = append(slices.Clone(c.environment), "WATTSHED_TOKEN="+c.access.Token), &output
	if c.config.Said != nil { // A restore may take long, and says what it waits for.
		cmd.Stdout = io.MultiWriter(c.config.Said, &output)
		cmd.Stderr = cmd.Stdout
	}
	init, err := spawn(cmd, nil)
	if err != nil {
		return err
	}
	<-init.exited
	if !cmd.ProcessState.Success() {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("forming the cluster failed:\n%s", bytes.TrimSpace(output.Bytes())))
	}
	c.plan.Formed = true
	return c.plan.save(c.config.Dir)
}

func (c *Cluster) initArguments() []string {
	stores := c.plan.count(cluster.Store)
	args := []string{"init", "--timeout", startTimeout.String()}
	switch {
	case c.config.RestoreFrom != "":
		args = []string{"restore", "--from", c.config.RestoreFrom}
	case stores < cluster.DefaultSettings().Replicas:
		args = append(args, "--replicas", strconv.Itoa(stores))
	}
	args = append(args, "--url", c.WithRole(cluster.Control)[0].URL(), "--stores", strconv.Itoa(stores))
	if cold := c.Process(ColdStore); cold != nil {
		args = append(args, "--cold-url", cold.URL()+"/wattshed")
	}
	if c.secure {
		args = append(args, "--ca", filepath.Join(c.CredentialsDir(), auth.AuthorityFile))
	}
	return append(args, c.config.Settings...)
}

// WaitReady returns once every process is ready.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, p := range c.Processes() {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// AddStore starts one more store, and waits until it is ready.
func (c *Cluster) AddStore(ctx context.Context) (*Process, error) {
	c.mu.Lock()
	err := c.plan.add(cluster.Store)
	spec := c.plan.Processes[len(c.plan.Processes)-1]
	c.mu.Unlock()
	if err == nil && c.secure {
		err = c.issue(spec)
	}
	if err == nil {
		err = c.startPlanned(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c.Process(spec.Name), c.Process(spec.Name).WaitReady(ctx)
}

// Processes returns every process, running or not.
func (c *Cluster) Processes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.processes)
}

// Process returns the process of that name, or nil.
func (c *Cluster) Process(name string) *Process {
	for _, p := range c.Processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// RouterURLs returns the routers' URLs, that of r1 first.
func (c *Cluster) RouterURLs() []string {
	var urls []string
	for _, p := range c.WithRole(cluster.Router) {
		urls = append(urls, p.URL())
	}
	return urls
}

// ClientConfig reaches all the routers, as an admin if the cluster is secure.
func (c *Cluster) ClientConfig() client.Config {
	config := c.access
	config.URLs = c.RouterURLs()
	return config
}

// CredentialsDir is the operator's folder of a secure cluster.
func (c *Cluster) CredentialsDir() string { return filepath.Join(c.config.Dir, "credentials") }

// Close stops every process and releases the folder.
func (c *Cluster) Close() {
	var stopping sync.WaitGroup
	for _, p := range c.Processes() {
		stopping.Go(func() { p.stopWithin(closeTimeout) })
	}
	stopping.Wait()
	if c.probe != nil {
		c.probe.Close()
	}
	c.lock.Close()
}
