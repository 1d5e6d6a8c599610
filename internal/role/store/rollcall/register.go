// Package rollcall keeps the two sides of a recovery from both serving as if they were the whole cluster.
//
// The stores that a recovery gives up may still work beyond a network cut. So it first puts a call for each of them in the cold store,
// waits, and then puts a verdict beside each call. A store that finds a call puts the verdict itself, and only one of the two can.
// Either the store has shown that it works, and the recovery is refused, or it is dismissed and stops.
//
// A store that cannot reach the cold store learns neither. To stop it would stop a live majority whenever a node and the cold store
// are away together, so it goes on, and calls its answers unverified. model/rollcall.pml checks this.
package rollcall

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

const (
	// Prefix begins the names of the objects.
	Prefix                    = "wattshed-roll-"
	callFolder, verdictFolder = "call/", "verdict/"
)

// verdict is the size of the object that holds it, plus one, so a listing shows it.
type verdict int64

const (
	undecided verdict = iota
	dismissed
	works
)

// call is the question of one recovery to one store.
type call struct {
	cluster.Occasion
	nonce   uint64
	addr    uint64 // a hash of the address of By
	verdict verdict
}

const callNumbers = "%x.%x.%t.%x.%x"

func (c call) name() string {
	return fmt.Sprintf(callNumbers+"-%s", uint64(c.At.Incarnation), c.At.Revision, c.OfControl, c.nonce, c.addr, c.By)
}

// addrOf returns the addr that a node's calls have, or 0 if the view lacks the node.
func addrOf(view *cluster.View, node string) uint64 {
	if n := view.Node(node); n != nil {
		return xxhash.Sum64String(n.Addr)
	}
	return 0
}

func parseCall(name string) (c call, ok bool) {
	var numbers string
	numbers, c.By, _ = strings.Cut(name, "-")
	_, err := fmt.Sscanf(numbers, callNumbers, &c.At.Incarnation, &c.At.Revision, &c.OfControl, &c.nonce, &c.addr)
	return c, err == nil && c.name() == name
}

// register is one store's calls and verdicts. Its folder includes the site, so that a copy of the cluster keeps its own.
type register struct {
	bucket bucket.Bucket
	folder string
}

func registerOf(b bucket.Bucket, view *cluster.View, site uint64, store string) register {
	return register{b, fmt.Sprintf("%s%s-%x/%s/", Prefix, view.Cluster, site, store)}
}

// read returns the calls with their verdicts. A verdict counts without its call, so a listing need not be atomic.
func (r register) read() (calls []call, err error) {
	places := map[string]int{}
	err = r.bucket.List(r.folder, func(object string, size int64) error {
		folder, name, _ := strings.Cut(strings.TrimPrefix(object, r.folder), "/")
		c, ok := parseCall(name)
		if !ok {
			return nil
		}
		if _, known := places[name]; !known {
			places[name], calls = len(calls), append(calls, c)
		}
		if folder+"/" == verdictFolder {
			calls[places[name]].verdict = min(verdict(size)+1, works)
		}
		return nil
	})
	return calls, err
}

func (r register) put(c call) error {
	return r.bucket.Put(r.folder+callFolder+c.name(), strings.NewReader(""), 0)
}

// decide offers a verdict, and returns the one that stands.
func (r register) decide(c call, offer verdict) (verdict, error) {
	err := r.bucket.PutNew(r.folder+verdictFolder+c.name(), make([]byte, offer-1))
	if !errors.Is(err, bucket.ErrExists) {
		return offer, err
	}
	calls, err := r.read()
	for _, other := range calls {
		if other.nonce == c.nonce && other.verdict != undecided {
			return other.verdict, err
		}
	}
	return undecided, errors.Join(err, errors.New("the listing lacks a verdict that is there"))
}

func (r register) remove(c call) error {
	if err := r.bucket.Delete(r.folder + callFolder + c.name()); err != nil {
		return err
	}
	return r.bucket.Delete(r.folder + verdictFolder + c.name())
}
