package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A copy of a cluster's disks at the cluster's own addresses is the cluster, for all that the bucket shows. So an operator names it a drill,
// and it then changes no bucket outside a prefix of its own.

// drillFile holds the name of the drill in which a folder has run.
const drillFile = "drill"

// markDrill notes in a folder that it runs in a drill. It refuses one that has run in another, or that is now to run in none, since its
// catalogs name objects that only that drill sees.
func markDrill(dir, name string) error {
	file := filepath.Join(dir, drillFile)
	switch marked, err := os.ReadFile(file); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(marked) == 0:
	case err != nil:
		return err
	case string(marked) != name:
		return fmt.Errorf("%s has run in the drill %[2]q; give --drill %[2]s, or put the cluster's own folder back", dir, marked)
	}
	if name == "" {
		return nil
	}
	f, err := os.OpenFile(file, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(name)
	return errors.Join(err, f.Close())
}

// drillBucket is a bucket as a drill sees it. Its trials are made in the drill's own part.
type drillBucket struct {
	bucket.Overlay
	own *bucket.S3
}

func (d drillBucket) Create() error             { return d.own.Create() }
func (d drillBucket) Prove(caller string) error { return d.own.Prove(caller) }

func (p *process) openForDrill(url string) (service, error) {
	base, err := p.openS3(url)
	if err != nil {
		return nil, err
	}
	own, err := p.openS3(strings.TrimSuffix(url, "/") + "/" + bucket.DrillPrefix + p.drill)
	return drillBucket{bucket.Overlay{Base: base, Own: own}, own}, err
}
