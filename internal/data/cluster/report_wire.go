package cluster

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Reports are binary because the control leader decodes one from every node each second. Their layout is in
// docs/formats/consensus.md.

// A cluster sends reports of reportVersion from FormatUnchecked on, of frontReportVersion from FormatFront on, and of baseReportVersion until then.
const baseReportVersion, frontReportVersion, reportVersion, bundleVersion = 4, 5, 6, 4

var errBadReport = errors.New("a report is malformed, or of a version that this program does not know")

// Encode returns the report as it is sent in a cluster of the given format.
func (r *Report) Encode(format Format) []byte {
	c := coder{version: reportVersion}
	if format < FormatFront {
		c.version = baseReportVersion
	} else if format < FormatUnchecked {
		c.version = frontReportVersion
	}
	c.data = append(make([]byte, 0, 1024), c.version)
	r.code(&c)
	return c.data
}

// DecodeReport reverses Encode.
func DecodeReport(data []byte) (*Report, error) {
	if len(data) == 0 || data[0] < baseReportVersion || data[0] > reportVersion {
		return nil, errBadReport
	}
	r, c := new(Report), coder{version: data[0], decoding: true, in: varint.Reader{Rest: data[1:]}}
	r.code(&c)
	if c.in.Bad || len(c.in.Rest) > 0 {
		return nil, errBadReport
	}
	return r, nil
}

// EncodeBundle joins encoded reports into one message.
func EncodeBundle(reports [][]byte) []byte {
	data := []byte{bundleVersion}
	for _, report := range reports {
		data = append(binary.AppendUvarint(data, uint64(len(report))), report...)
	}
	return data
}

// DecodeBundle reverses EncodeBundle.
func DecodeBundle(data []byte) (reports [][]byte, err error) {
	if len(data) == 0 || data[0] != bundleVersion {
		return nil, errBadReport
	}
	in := varint.Reader{Rest: data[1:]}
	for len(in.Rest) > 0 {
		reports = append(reports, in.Bytes())
	}
	if in.Bad {
		return nil, errBadReport
	}
	return reports, nil
}

func (r *Report) code(c *coder) {
	texts(c, &r.Name, &r.Zone, &r.Addr, &r.HTTP, &r.Host, &r.Position.Cluster)
	list(c, &r.Roles, func(role *Role) { texts(c, role) })
	numbers(c, &r.Disk, &r.Position.Revision, &r.Mark.Disk, &r.Mark.Boot, &r.Mark.Nonce, &r.Mark.Synced, &r.Pledge.Disk, &r.Pledge.Revision)
	numbers(c, &r.Position.Version)
	numbers(c, &r.Position.Incarnation)
	numbers(c, &r.Hash)
	numbers(c, &r.Horizon)
	numbers(c, &r.Format)
	numbers(c, &r.Clock, &r.Reckoned, &r.Pledge.Below, &r.PointsApplied, &r.Usage.MemoryBytes, &r.Usage.MemoryLimit, &r.Usage.DiskFree, &r.Usage.DiskTotal)
	c.float(&r.Usage.CPU)
	c.float(&r.Usage.Background)
	numbers(c, &r.Lines.Stored, &r.Lines.Refused)
	c.flag(&r.Ready)
	if slow := r.Silent; c.version == baseReportVersion { // That version looks for the silent stores only among the slow ones.
		list(c, &slow, func(addr *string) { texts(c, addr) })
	}
	list(c, &r.Silent, func(addr *string) { texts(c, addr) })
	list(c, &r.Problems, func(p *Problem) { texts(c, &p.Kind, &p.Message) })
	list(c, &r.Replicas, func(replica *ReplicaReport) { replica.code(c) })
	list(c, &r.Aside, func(aside *AsideReport) { aside.code(c) })
	numbers(c, &r.Uptime)
	numbers(c, &r.NotedScheme)
	c.flag(&r.Forgetful)
	if c.version > baseReportVersion {
		c.float(&r.Usage.Stolen)
		c.float(&r.Usage.Meters)
		numbers(c, &r.Lines.Requests, &r.Lines.Scattered)
		for kind := range r.Usage.Work {
			numbers(c, &r.Usage.Work[kind])
		}
	}
	if c.version > frontReportVersion {
		c.flag(&r.Unchecked)
		numbers(c, &r.RanOld)
		list(c, &r.OldBoots, func(nonce *uint64) { numbers(c, nonce) })
	}
}

func (a *AsideReport) code(c *coder) {
	numbers(c, &a.Group)
	numbers(c, &a.ID, &a.Replica, &a.Disk, &a.LastTerm, &a.LastIndex, &a.Commit, &a.Leadership, &a.HoleEnd, &a.End)
	numbers(c, &a.Floor, &a.Final)
	texts(c, &a.Reason)
	c.flag(&a.Sound)
	c.flag(&a.Whole)
	c.flag(new(bool)) // unused
	a.Surplus.code(c)
	a.Settled.code(c)
	list(c, &a.Closes, func(id *uint64) { numbers(c, id) })
}

// codeVoters has both sets in one list, parted by a 0, which is no replica's id.
func (r *ReplicaReport) codeVoters(c *coder) {
	both := r.Voters
	if len(r.Outgoing) > 0 {
		both = slices.Concat(r.Voters, []uint64{0}, r.Outgoing)
	}
	list(c, &both, func(id *uint64) { numbers(c, id) })
	if !c.decoding {
		return
	}
	r.Voters = both
	if i := slices.Index(both, 0); i > 0 && i < len(both)-1 {
		r.Voters, r.Outgoing = both[:i:i], both[i+1:]
	}
}

func (r *ReplicaReport) code(c *coder) {
	numbers(c, &r.Group)
	numbers(c, &r.Replica, &r.LastTerm, &r.LastIndex, &r.Commit, &r.Term, &r.ConfRevision, &r.Tally, &r.Disproves)
	r.codeLosses(c)
	numbers(c, &r.Floor, &r.Final, &r.Meters, &r.HotBytes)
	c.flag(&r.Votes)
	r.codeVoters(c)
	list(c, &r.Learners, func(id *uint64) { numbers(c, id) })
	numbers(c, &r.Leadership)
	c.flag(&r.CaughtUp)
	c.flag(&r.NoRoom)
	c.flag(&r.Leads)
	c.flag(&r.Witnessed)
	if c.version > baseReportVersion {
		c.flag(&r.Benched)
	}
	list(c, &r.Witnesses, func(name *string) { texts(c, name) })
	list(c, &r.Awaits, func(id *uint64) { numbers(c, id) })
	numbers(c, &r.Bucket)
	numbers(c, &r.Loans)
	list(c, &r.Conf, func(id *uint64) { numbers(c, id) })
	loaded := r.Load != nil
	c.flag(&loaded)
	if loaded {
		if c.decoding {
			r.Load = &Load{Points: map[timeline.PartitionID]int64{}}
		}
		r.Load.code(c)
	}
}

func (l *Load) code(c *coder) {
	numbers(c, &l.Period)
	if c.version > baseReportVersion {
		numbers(c, &l.Applying)
	}
	partitions := slices.Sorted(maps.Keys(l.Points))
	list(c, &partitions, func(id *timeline.PartitionID) {
		points := l.Points[*id]
		numbers(c, id)
		numbers(c, &points)
		if c.decoding {
			l.Points[*id] = points
		}
	})
	list(c, &l.Samples, func(id *string) { texts(c, id) })
}

// A coder either appends the values that it is shown to data, or fills them from in, so that one list of
// fields serves both ways.
type coder struct {
	version  byte
	decoding bool
	data     []byte
	in       varint.Reader
}

func numbers[N ~uint32 | ~uint64 | ~int64](c *coder, values ...*N) {
	for _, value := range values {
		if !c.decoding {
			c.data = binary.AppendUvarint(c.data, uint64(*value))
		} else if v := c.in.Uint(); uint64(N(v)) == v {
			*value = N(v)
		} else {
			c.in.Fail()
		}
	}
}

// length codes the size of something that takes at least a byte for each element.
func (c *coder) length(n int) int {
	if c.decoding {
		return c.in.Below(len(c.in.Rest))
	}
	c.data = binary.AppendUvarint(c.data, uint64(n))
	return n
}

func texts[T ~string](c *coder, values ...*T) {
	for _, value := range values {
		if n := c.length(len(*value)); c.decoding {
			*value = T(c.in.Take(n))
		} else {
			c.data = append(c.data, *value...)
		}
	}
}

func list[T any](c *coder, items *[]T, code func(*T)) {
	if n := c.length(len(*items)); c.decoding && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		code(&(*items)[i])
	}
}

func (c *coder) flag(value *bool) {
	var n uint64
	if *value {
		n = 1
	}
	numbers(c, &n)
	*value = n != 0
}

func (c *coder) float(value *float64) {
	bits := math.Float64bits(*value)
	numbers(c, &bits)
	*value = math.Float64frombits(bits)
}
