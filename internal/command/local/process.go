package local

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"

	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a process may take over a SIGTERM before it is killed.
	stopTimeout  = 15 * time.Second
	pollInterval = 50 * time.Millisecond
	logTailLines = 12
)

// Process is one node of a local cluster, or its cold store. Its methods are safe for concurrent use.
type Process struct {
	Spec
	cluster *Cluster
	cpus    []int

	mu  sync.Mutex
	run *run
}

// run is one life of a process.
type run struct {
	os     *os.Process
	exited chan struct{}
}

// URL is where the process serves HTTP.
func (p *Process) URL() string {
	if p.cluster.secure {
		return "https://" + p.HTTP
	}
	return "http://" + p.HTTP
}

// Dir is the process's own folder.
func (p *Process) Dir() string { return filepath.Join(p.cluster.config.Dir, p.Name) }

// CredentialsDir is the process's host folder in a secure cluster.
func (p *Process) CredentialsDir() string {
	return filepath.Join(p.cluster.CredentialsDir(), auth.HostsDir, p.Name)
}

// LogFile holds the output of all the process's runs.
func (p *Process) LogFile() string { return p.Dir() + ".log" }

// PID identifies the latest run.
func (p *Process) PID() int { return p.latest().os.Pid }

// Exited is closed when the latest run ends.
func (p *Process) Exited() <-chan struct{} { return p.latest().exited }

// Running reports whether the latest run has yet to end. A paused process is running.
func (p *Process) Running() bool {
	select {
	case <-p.Exited():
		return false
	default:
		return true
	}
}

func (p *Process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

func (p *Process) arguments() []string {
	args := []string{"cold-store", "--listen", p.HTTP, "--delay", p.cluster.config.ColdDelay.String()}
	if !p.Has(coldRole) {
		args = []string{"node", "--name", p.Name, "--listen", p.Listen, "--http", p.HTTP, "--control", p.cluster.control}
		offset := p.cluster.config.ClockOffset + rand.N(p.cluster.config.ClockSpread+1)
		args = append(args, "--advertise", p.cluster.config.advertised(p.Spec), "--clock-offset", offset.String())
		for _, role := range p.Roles {
			args = append(args, "--roles", string(role))
		}
	}
	if p.cluster.secure {
		args = append(args, "--credentials", p.CredentialsDir())
	}
	return append(args, "--dir", p.Dir())
}

// Start runs the process again on its folder and addresses, with any further flags, such as
// --clock-offset. It does not wait for the process to be ready.
func (p *Process) Start(flags ...string) error {
	log, err := os.OpenFile(p.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.cluster.config.Binary, slices.Concat(p.arguments(), flags)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = p.cluster.environment, log, log
	if p.Has(cluster.Store) || p.Has(coldRole) {
		cmd.Env = slices.Concat(cmd.Env, p.cluster.coldKey)
	}
	next, err := spawn(cmd, p.cpus)
	if err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.run = next
	return nil
}

// spawn starts a child that the kernel kills when this process ends, however it ends. That signal
// and the CPU set both belong to the thread that forks, so each child keeps a thread for its life.
// The child has its own process group, so that a Ctrl-C reaches only its parent.
func spawn(cmd *exec.Cmd, cpus []int) (*run, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread()
		err := pinThread(cpus)
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			// The exit status stays in cmd.ProcessState.
			_ = cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return &run{os: cmd.Process, exited: exited}, nil
}

func pinThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("pinning to CPUs %v: %w", cpus, err)
	}
	return nil
}

// signal does nothing to a run that has ended, which is the only way for it to fail.
func (r *run) signal(s syscall.Signal) { _ = r.os.Signal(s) }

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.latest().signal(syscall.SIGKILL)
	<-p.Exited()
}

// Stop asks the process to hand over its work, and waits until it is gone.
func (p *Process) Stop() { p.stopWithin(stopTimeout) }

func (p *Process) stopWithin(timeout time.Duration) {
	p.latest().signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.Exited():
	case <-time.After(timeout):
		p.Kill()
	}
}

// Pause freezes the process with its connections open.
func (p *Process) Pause() { p.latest().signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p *Process) Resume() { p.latest().signal(syscall.SIGCONT) }

// WaitReady returns once the process can do its job, or says why it never came to.
func (p *Process) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var reason error
	for {
		body, err := p.cluster.probe.Node(p.HTTP).Get(ctx, "/ready")
		if err == nil {
			return body.Close()
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-p.Exited():
			return p.ExitError()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", p.Name, ctx.Err(), reason)
		case <-time.After(pollInterval):
		}
	}
}

// ExitError reports that the process ended, with its last words.
func (p *Process) ExitError() error {
	log, _ := os.ReadFile(p.LogFile())
	lines := strings.Split(string(bytes.TrimSpace(log)), "\n")
	return fmt.Errorf("%s exited; %s ends with:\n%s", p.Name, p.LogFile(), strings.Join(lines[max(0, len(lines)-logTailLines):], "\n"))
}

// WithRole returns the nodes that take the role, in the order in which they were added.
func (c *Cluster) WithRole(role cluster.Role) []*Process {
	return slices.DeleteFunc(c.Processes(), func(p *Process) bool { return !p.Has(role) })
}
