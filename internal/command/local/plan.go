package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
)

const (
	planFile    = "cluster.json"
	planVersion = 1
	loopback    = "127.0.0.1"
	// coldRole stands among a Spec's roles for the cold store, which is no node.
	coldRole cluster.Role = "cold-store"
)

// Spec is what stays the same about a process from one start to the next.
type Spec struct {
	Name   string
	Roles  []cluster.Role
	Listen string `json:",omitempty"`
	HTTP   string
}

// Has reports whether the process takes the role.
func (s *Spec) Has(role cluster.Role) bool { return slices.Contains(s.Roles, role) }

// plan is what a cluster's folder remembers, so that the cluster can resume.
type plan struct {
	Version      int
	Formed       bool
	Secure       bool
	Settings     []string
	RestoredFrom string `json:",omitempty"`
	Folder       string `json:",omitempty"` // in which it last ran
	Processes    []Spec
}

// loadPlan returns an empty plan for a folder that holds no cluster.
func loadPlan(dir string) (*plan, error) {
	path := filepath.Join(dir, planFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &plan{Version: planVersion}, nil
	}
	if err != nil {
		return nil, err
	}
	p := new(plan)
	if err := json.Unmarshal(text, p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.Version != planVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, p.Version, planVersion)
	}
	return p, nil
}

func (p *plan) save(dir string) error {
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(disk.OS(dir), planFile, text)
}

// count returns how many processes have the role as their first.
func (p *plan) count(role cluster.Role) int {
	n := 0
	for _, spec := range p.Processes {
		if spec.Roles[0] == role {
			n++
		}
	}
	return n
}

// add names a process after its first role (s1, r2, c3) and gives it free ports.
func (p *plan) add(roles ...cluster.Role) error {
	number := p.count(roles[0])
	p.Processes = append(p.Processes, Spec{Name: string(roles[0][:1]) + strconv.Itoa(number+1), Roles: roles})
	spec := &p.Processes[len(p.Processes)-1]
	if roles[0] == coldRole {
		spec.Name = ColdStore
		return p.drawAddress(&spec.HTTP)
	}
	return errors.Join(p.drawAddress(&spec.Listen), p.drawAddress(&spec.HTTP))
}

func (p *plan) drawAddress(into *string) error {
	for {
		address, err := ports.Reserve()
		if err != nil {
			return err
		}
		// An earlier run of the program may have planned it.
		if !slices.ContainsFunc(p.Processes, func(s Spec) bool { return s.Listen == address || s.HTTP == address }) {
			*into = address
			return nil
		}
	}
}

// settle gives the nodes new addresses if the folder has moved or is a copy. They are then on a site of their own, so neither
// cluster takes what the other has put in their bucket for a history that it has lost. The HTTP ports stay.
func (p *plan) settle(dir string) (err error) {
	former := p.Folder
	if p.Folder, err = filepath.Abs(dir); err != nil || former == "" || former == p.Folder {
		return err
	}
	for i := range p.Processes {
		if spec := &p.Processes[i]; spec.Listen != "" {
			err = errors.Join(err, p.drawAddress(&spec.Listen))
		}
	}
	return err
}

// extend adds the processes that the configuration asks for and the plan lacks. The control members
// are chosen once, with the first plan, and the cold store until the cluster is formed.
func (p *plan) extend(config Config) error {
	var wanted [][]cluster.Role
	sharedControls := 0
	if !p.Formed && p.count(coldRole) == 0 && !config.sets("--cold-url") {
		wanted = append(wanted, []cluster.Role{coldRole})
	}
	if len(p.Processes) == 0 {
		p.Secure = config.Secure
		wanted = append(wanted, slices.Repeat([][]cluster.Role{{cluster.Control}}, config.Controls)...)
		if config.Controls == 0 {
			sharedControls = min(config.Stores, 3)
		}
	}
	wanted = slices.Concat(wanted,
		slices.Repeat([][]cluster.Role{{cluster.Store, cluster.Control}}, sharedControls),
		slices.Repeat([][]cluster.Role{{cluster.Store}}, max(0, config.Stores-sharedControls-p.count(cluster.Store))),
		slices.Repeat([][]cluster.Role{{cluster.Router}}, max(0, config.Routers-p.count(cluster.Router))))
	for _, roles := range wanted {
		if err := p.add(roles...); err != nil {
			return err
		}
	}
	if config.RouterAddress != "" {
		p.Processes[slices.IndexFunc(p.Processes, func(s Spec) bool { return s.Has(cluster.Router) })].HTTP = config.RouterAddress
	}
	return nil
}
