package rpc

import "time"

// A carried call travels inside other messages, together with more of its kind. To its caller and its handler it is a call like any other.

// CallCarried is CallWhile for a call that carry sends. Whoever gets its answer must call EndCarried.
func (e *Endpoint) CallCarried(addr string, kind Kind, timeout time.Duration, review Review, carry func(id uint64)) ([]byte, error) {
	return e.call(&call{peer: addr, kind: kind, carried: true}, timeout, review, carry)
}

// EndCarried ends a carried call to a peer, unless that has ended already. The carrier has checked who may answer.
func (e *Endpoint) EndCarried(id uint64, peer string, body []byte, err error) {
	e.mu.Lock()
	c := e.pending[id]
	e.mu.Unlock()
	if err != nil {
		body = nil
	}
	if c != nil && c.carried && c.peer == peer {
		e.finish(id, nil, body, err)
	}
}

// Unpack hands a call that the request carries to its handler, with the rights of the request's sender. reply gets the answer, or else
// the code and the detail of the error, and must not block.
func (r *Request) Unpack(from string, kind Kind, body []byte, reply func(Code, []byte)) {
	header := r.header
	header.Kind, header.Role, header.Named = kind, Question, false
	r.endpoint.deliver(&Request{From: from, Body: JoinBody(header, [][]byte{body}), header: header, carrier: r.From, reply: reply})
}

// Carrier returns the node whose message carried the request, or "" if it came by itself.
func (r *Request) Carrier() string { return r.carrier }
