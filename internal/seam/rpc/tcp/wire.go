package tcp

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// docs/formats/wire.md draws these bytes.
const (
	magic       = "WSHD"
	wireVersion = 3
	helloBytes  = 8
	sumOffset   = 32
	headerBytes = sumOffset + 4
	namedBit    = 0x80 // in the byte of the role

	// A read buffer starts small and doubles each time that a read fills it, so only busy connections pay.
	minReadBytes = 1 << 10
	maxReadBytes = 64 << 10
	// copyBelowBytes is the size under which copying a part costs less than giving it a vector of its own.
	copyBelowBytes = 2 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian

	errChecksum     = errors.New("a frame fails its checksum")
	errOtherVersion = errors.New("stop all nodes, upgrade them, and start them again")
)

// hello is what each side of a connection sends first.
type hello struct {
	addr string
	bulk bool
}

func (h hello) encode() []byte {
	b := append([]byte(magic), wireVersion, 0)
	if h.bulk {
		b[5] = 1
	}
	return append(order.AppendUint16(b, uint16(len(h.addr))), h.addr...)
}

func readHello(r io.Reader) (hello, error) {
	var b [helloBytes]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return hello{}, fmt.Errorf("no greeting (do both nodes use the same TLS settings?): %w", err)
	}
	if string(b[:4]) != magic {
		return hello{}, errors.New("the other end is not a Wattshed node port")
	}
	if b[4] != wireVersion {
		return hello{}, fmt.Errorf("the other node speaks wire version %d, and this one speaks %d; %w", b[4], wireVersion, errOtherVersion)
	}
	addr := make([]byte, order.Uint16(b[6:]))
	_, err := io.ReadFull(r, addr)
	return hello{string(addr), b[5] == 1}, err
}

type frame struct {
	header rpc.Header
	body   [][]byte
}

// copies holds bodies of one part, for questions.
var copies = sync.Pool{New: func() any { return new([1][]byte) }}

// newFrame copies the body of a question, because its caller may time out and reuse it while it is still queued.
func newFrame(header rpc.Header, body [][]byte) frame {
	if header.Role != rpc.Question {
		return frame{header, slices.Clone(body)}
	}
	whole := copies.Get().(*[1][]byte)
	whole[0] = whole[0][:0]
	for _, part := range body {
		whole[0] = append(whole[0], part...)
	}
	return frame{header, whole[:]}
}

func (f frame) recycle() {
	if f.header.Role == rpc.Question {
		copies.Put((*[1][]byte)(f.body))
	}
}

// encoder lays frames out for one writev. Headers and small parts are copied together, and large parts are not.
type encoder struct {
	copied  []byte
	vectors net.Buffers
}

// encode returns the bytes of the frames, which are valid until its next call.
func (e *encoder) encode(frames []frame) net.Buffers {
	run := e.copied[:0]
	start := 0
	e.vectors = e.vectors[:0]
	for _, f := range frames {
		run = appendHeader(run, f)
		for _, part := range f.body {
			if len(part) < copyBelowBytes {
				run = append(run, part...)
				continue
			}
			if len(run) > start {
				e.vectors = append(e.vectors, run[start:])
			}
			e.vectors, start = append(e.vectors, part), len(run)
		}
	}
	if len(run) > start {
		e.vectors = append(e.vectors, run[start:])
	}
	e.copied = run
	return e.vectors
}

func appendHeader(b []byte, f frame) []byte {
	start := len(b)
	b = order.AppendUint32(b, uint32(rpc.BodySize(f.body)))
	role := byte(f.header.Role)
	if f.header.Named {
		role |= namedBit
	}
	b = append(b, byte(f.header.Kind), role, byte(f.header.Code), byte(f.header.Strike))
	b = order.AppendUint64(b, f.header.Call)
	b = order.AppendUint64(b, f.header.Cluster)
	b = order.AppendUint64(b, uint64(f.header.Beat))
	sum := crc32.Checksum(b[start:], castagnoli)
	for _, part := range f.body {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return order.AppendUint32(b, sum)
}

// decoder reads frames from a stream.
type decoder struct {
	source io.Reader
	// bodies, if set, takes the place of source within a frame.
	bodies io.Reader
	buffer []byte
	unread []byte
	filled bool
}

func (d *decoder) next() (rpc.Header, []byte, error) {
	if err := d.bufferHeader(); err != nil {
		return rpc.Header{}, nil, err
	}
	b := d.unread[:headerBytes]
	size := order.Uint32(b)
	header := rpc.Header{Kind: rpc.Kind(b[4]), Role: rpc.Role(b[5] &^ namedBit), Code: rpc.Code(b[6]), Call: order.Uint64(b[8:]), Cluster: order.Uint64(b[16:])}
	header.Named, header.Strike, header.Beat = b[5]&namedBit != 0, rpc.Strike(b[7]), time.Duration(order.Uint64(b[24:]))
	if size > rpc.MaxBodyBytes || header.Role < rpc.Message || header.Role > rpc.Answer {
		return rpc.Header{}, nil, fmt.Errorf("a frame has role %d and %d bytes", header.Role, size)
	}
	body := rpc.NewBody(header, int(size))
	n := copy(body, d.unread[headerBytes:])
	d.unread = d.unread[headerBytes+n:]
	if _, err := io.ReadFull(cmp.Or(d.bodies, d.source), body[n:]); err != nil {
		return rpc.Header{}, nil, err
	}
	if crc32.Update(crc32.Checksum(b[:sumOffset], castagnoli), castagnoli, body) != order.Uint32(b[sumOffset:]) {
		return rpc.Header{}, nil, errChecksum
	}
	return header, body, nil
}

// bufferHeader reads until a whole header is unread, and takes whatever else has arrived with it.
func (d *decoder) bufferHeader() error {
	if len(d.unread) >= headerBytes {
		return nil
	}
	if d.buffer == nil || d.filled && len(d.buffer) < maxReadBytes {
		d.buffer = make([]byte, max(minReadBytes, 2*len(d.buffer)))
	}
	kept := copy(d.buffer, d.unread)
	n, err := io.ReadAtLeast(d.source, d.buffer[kept:], headerBytes-kept)
	d.unread, d.filled = d.buffer[:kept+n], kept+n == len(d.buffer)
	return err
}
