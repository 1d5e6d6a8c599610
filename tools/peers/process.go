package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltra-grid/wattshed/internal/command/bench"
)

const startTimeout = 30 * time.Second

var peerClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}

// peer is one server process that speaks HTTP on loopback.
type peer struct {
	cmd     *exec.Cmd
	address string
}

// launch writes the files into dir, runs the command there, and waits until /ping answers.
func (p *peer) launch(ctx context.Context, s setup, dir string, files map[string]string, command ...string) ([]int, error) {
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command("taskset", append([]string{"-c", s.cpuList}, command...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p.cmd = cmd
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && ctx.Err() == nil; bench.Sleep(ctx, 100*time.Millisecond) {
		if p.call(ctx, http.MethodGet, "/ping", nil, io.Discard) == nil {
			return []int{cmd.Process.Pid}, nil
		}
	}
	output, _ := os.ReadFile(log.Name())
	return nil, fmt.Errorf("%s did not start:\n%.2000s", command[0], output)
}

func (p *peer) stop() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
	}
}

func (p *peer) call(ctx context.Context, method, path string, body []byte, answer io.Writer) error {
	req, err := http.NewRequestWithContext(ctx, method, p.url()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := peerClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		text, _ := io.ReadAll(resp.Body)
		return fmt.Errorf("%s: %.300s", resp.Status, text)
	}
	_, err = io.Copy(answer, resp.Body)
	return err
}

func (p *peer) url() string { return "http://" + p.address }

// folderBytes passes over files that vanish while it counts.
func folderBytes(dir string) (total float64, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if path == dir {
			return err
		}
		if err != nil {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			// A sparse file takes less than its length, and a tiny one is not charged a whole block.
			total += float64(min(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks))
		}
		return nil
	})
	return total, err
}

// sumOver leaves out a process that has ended, whose trial then fails at its next request.
func sumOver(pids []int, measure func(procfs.Proc) float64) (total float64) {
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			total += measure(process)
		}
	}
	return total
}

func cpuSeconds(pids []int) float64 {
	return sumOver(pids, func(p procfs.Proc) float64 {
		stat, _ := p.Stat()
		return stat.CPUTime()
	})
}

func peakResident(pids []int) float64 {
	return sumOver(pids, func(p procfs.Proc) float64 {
		status, _ := p.NewStatus()
		return float64(status.VmHWM)
	})
}
