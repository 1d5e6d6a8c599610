package api

import (
	"context"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// CSV and Parquet have no place for what a JSON answer says of itself. This file gives them one, and makes sure that
// a cut answer does not pass for a whole one.

// setExtentHeaders says for which range the answer is exact.
func setExtentHeaders(header http.Header, form *readForm, answer *query.Answer) {
	set := func(name string, t int64) { header.Set(name, string(form.precision.appendBareTime(nil, t))) }
	set("Wattshed-From", answer.From)
	set("Wattshed-To", answer.To)
	if answer.RetainedFrom != 0 {
		set("Wattshed-Retained-From", answer.RetainedFrom)
	}
	for _, warning := range warningsOf(answer) {
		header.Add("Wattshed-Warning", warning)
	}
}

// markedFormat follows an answer with the caller's mark and a JSON answer that has no rows. That is proof of its end,
// whatever a proxy does to the connection.
type markedFormat struct {
	rowFormat
	ending jsonFormat
}

func (m *markedFormat) appendRows(dst []byte, rows *query.Rows) []byte {
	m.ending.meter = append(m.ending.meter[:0], rows.Meter...)
	return m.rowFormat.appendRows(dst, rows)
}

func (m *markedFormat) end(dst []byte, err error) []byte {
	dst = append(m.rowFormat.end(dst, err), m.ending.form.endMark...)
	return m.ending.end(append(dst, `{"rows":[`...), err)
}

type connKey struct{}

// WithConn lets the requests of a connection reach its socket. It is for http.Server's ConnContext.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return context.WithValue(ctx, connKey{}, conn)
		}
		conn = wrapper.NetConn()
	}
}

// closingSocket returns the socket of a request whose answer ends when its connection does, and otherwise nil. That
// is so in HTTP/1.0, which nginx speaks to its upstream by default. Only a reset then says that an answer is cut.
func closingSocket(r *http.Request) net.Conn {
	if r.ProtoAtLeast(1, 1) {
		return nil
	}
	socket, _ := r.Context().Value(connKey{}).(net.Conn)
	return socket
}

// resetOnClose chooses how a connection ends, even if the process is killed. The socket may be nil.
func resetOnClose(socket net.Conn, reset bool) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	// These fail only on a connection that has ended.
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
	}
}

// breakOff ends the connection without ending the answer. It does not return.
func breakOff(w http.ResponseWriter, socket net.Conn) {
	_ = http.NewResponseController(w).Flush()
	if socket != nil {
		// The server would first say goodbye in TLS, which a proxy takes for the answer's end.
		socket.Close()
	}
	panic(http.ErrAbortHandler)
}
