package objstore

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Each entry of the record of orders is one object: a checksum, a version and JSON. docs/formats/orders.md has the rules.

const (
	orderVersion, orderHead = 1, 5
	// maxOrderBytes is above a delete of the most meters, with every byte escaped.
	maxOrderBytes = 16 << 20
	// A page ends once it has so many entries or bytes.
	pageOrders, pageBytes = 64, 1 << 20
)

// ordersPrefix includes the site, so that a copy of the cluster keeps a record of its own.
func ordersPrefix(req *cluster.RecordRequest) string {
	return fmt.Sprintf("%s%x-", OrdersOf(req.Cluster), req.Site)
}

// OrdersOf returns how the names of a cluster's orders begin, at any site.
func OrdersOf(clusterID string) string { return "wattshed-orders-" + clusterID + "-" }

func orderName(req *cluster.RecordRequest, slot uint64) string {
	return fmt.Sprintf("%s%012d", ordersPrefix(req), slot)
}

func encodeOrder(o *cluster.Order) ([]byte, error) {
	text, err := json.Marshal(o)
	data := append([]byte{0, 0, 0, 0, orderVersion}, text...)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	return data, err
}

// decodeOrder returns a stand-in for an entry that it cannot read.
func decodeOrder(data []byte, slot uint64) (o cluster.Order) {
	intact := len(data) > orderHead && binary.LittleEndian.Uint32(data) == crc32.ChecksumIEEE(data[4:])
	if !intact || data[4] != orderVersion || json.Unmarshal(data[orderHead:], &o) != nil || o.Slot != slot {
		return cluster.Order{ID: slot, Slot: slot, Unknown: true}
	}
	return o
}

// ServeRecord answers a request about the record in a bucket, which must be the cluster's own.
func ServeRecord(rt sched.Runtime, b bucket.Bucket, req *cluster.RecordRequest) (cluster.RecordPage, error) {
	if err := Recognize(b, req.Cluster, req.Nonce); err != nil {
		return cluster.RecordPage{}, err
	}
	if req.Group != cluster.ControlGroup {
		return readPortraits(New(rt, b), req)
	}
	if req.Homes {
		homes, err := Homes(b, req.Cluster)
		return cluster.RecordPage{Homes: homes}, err
	}
	if req.Put == nil {
		return readOrders(rt, b, req, pageOrders)
	}
	data, err := encodeOrder(req.Put)
	if err == nil && req.LeftAt != 0 {
		err = noteDeparture(b, req.Cluster, req.LeftAt)
	}
	if err == nil {
		err = b.PutNew(orderName(req, req.Put.Slot), data)
	}
	if errors.Is(err, bucket.ErrExists) {
		return readOrders(rt, b, req, 1)
	}
	return cluster.RecordPage{Entries: []cluster.Order{*req.Put}}, err
}

func readOrders(rt sched.Runtime, b bucket.Bucket, req *cluster.RecordRequest, most int) (page cluster.RecordPage, _ error) {
	var sizes []int64
	var total int64
	prefix := ordersPrefix(req)
	err := bucket.ListAfter(b, prefix, orderName(req, max(req.After, 1)-1), func(name string, size int64) error {
		switch slot, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); {
		case err != nil:
		case slot <= req.After:
			page.Reached = true
		case len(sizes) == most || total >= pageBytes:
			return ErrFound
		default:
			page.Entries = append(page.Entries, cluster.Order{Slot: slot})
			sizes = append(sizes, min(size, maxOrderBytes))
			total += size
		}
		return nil
	})
	if page.More = errors.Is(err, ErrFound); err != nil && !page.More {
		return page, err
	}
	return page, sched.Parallel(rt, len(sizes), pageOrders, func(i int) error {
		entry, data := &page.Entries[i], make([]byte, sizes[i])
		for range 3 { // A read may be garbled.
			if err := b.ReadAt(orderName(req, entry.Slot), data, 0); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
				return err
			}
			if *entry = decodeOrder(data, entry.Slot); !entry.Unknown {
				break
			}
		}
		return nil
	})
}

// readPortraits reads the last manifest of each of a group's latest leaders. One that is gone or damaged shows nothing.
func readPortraits(t *Store, req *cluster.RecordRequest) (page cluster.RecordPage, _ error) {
	const mostLeaders = 8
	manifests, err := t.ListManifests(Folder(req.Cluster, req.Group))
	var newest []Object
	for _, o := range slices.Backward(manifests) {
		if len(newest) < mostLeaders && !slices.ContainsFunc(newest, func(later Object) bool { return later.Writer == o.Writer }) {
			newest = append(newest, o)
		}
	}
	read := make([]*catalog.Manifest, len(newest))
	err = cmp.Or(err, sched.Parallel(t.Runtime, len(newest), mostLeaders, func(i int) (err error) {
		if read[i], err = t.ReadManifest(newest[i]); errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	}))
	for _, m := range read {
		if m != nil && m.Cluster != nil && m.Cluster.Revision > req.After {
			p := m.Cluster
			orders := cluster.Portrait{Revision: p.Revision, Settings: p.Settings, Revoked: p.Revoked, Edits: p.Edits}
			page.Portraits = append(page.Portraits, cluster.SitePortrait{Site: m.Receipt.Site, Portrait: orders})
		}
	}
	return page, err
}
