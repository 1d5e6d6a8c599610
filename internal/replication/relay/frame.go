package relay

import (
	"encoding/binary"
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// docs/formats/batch.md describes a frame.

const frameVersion = 1

// A leg is one of the four hops of a call and its answer.
type leg uint8

const (
	toRelay leg = iota
	toStore
	fromStore
	fromRelay
	legs
)

// senders has the role that may send each leg.
var senders = [legs]rpc.Roles{toRelay: rpc.Router, toStore: rpc.Router, fromStore: rpc.Store, fromRelay: rpc.Router}

// bounced is the code of a relay's own answer, which says that the store's will not come.
const bounced rpc.Code = 255

// An item is a call or an answer in a frame.
type item struct {
	leg leg
	id  uint64 // the caller's
	// other is the end that the frame's two nodes are not: the store on the legs at the caller, and the caller on those at the store.
	other string
	code  rpc.Code
	body  [][]byte // in one part, once it has been read
}

func (it item) err() error {
	switch it.code {
	case 0:
		return nil
	case bounced:
		return ErrLost
	}
	return &rpc.Error{Code: it.code, Detail: string(it.body[0])}
}

func (it item) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(it.leg))
	dst = binary.AppendUvarint(dst, uint64(it.code))
	dst = binary.AppendUvarint(dst, it.id)
	dst = append(binary.AppendUvarint(dst, uint64(len(it.other))), it.other...)
	dst = binary.AppendUvarint(dst, uint64(rpc.BodySize(it.body)))
	for _, part := range it.body {
		dst = append(dst, part...)
	}
	return dst
}

// flags are what a frame says of its sender.
type flags uint8

const (
	wantsReceipt flags = 1 << iota
	isRobbed
	flagsLimit
)

func headOf(f flags) []byte { return []byte{frameVersion, byte(f)} }

var errMalformed = errors.New("a relayed frame is malformed")

// readFrame returns items whose bodies are parts of the frame.
func readFrame(frame []byte) (f flags, items []item, _ error) {
	r := varint.Reader{Rest: frame}
	if r.Uint() != frameVersion {
		r.Fail()
	}
	f = flags(r.Below(int(flagsLimit)))
	for len(r.Rest) > 0 {
		var it item
		it.leg = leg(r.Below(int(legs)))
		it.code = rpc.Code(r.Below(int(bounced) + 1))
		it.id = r.Uint()
		it.other = string(r.Bytes())
		it.body = [][]byte{r.Bytes()}
		items = append(items, it)
	}
	if r.Bad {
		return 0, nil, errMalformed
	}
	return f, items, nil
}
