package front

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// A lentConn is a connection as net/http gets it: first the bytes that the loop has read, then the rest of its stream.
type lentConn struct {
	net.Conn
	owner *conn
	seen  []byte
	early earlyAnswer
}

func (l *lentConn) Read(p []byte) (n int, err error) {
	if len(l.seen) > 0 {
		n = copy(p, l.seen)
		l.seen = l.seen[n:]
	} else {
		l.seen = nil
		n, err = l.Conn.Read(p)
	}
	if n > 0 {
		l.owner.longHead.count(l.owner, p[:n])
		// An error that came with the bytes comes again with the next read.
		return n, nil
	}
	if err != nil && !l.owner.longHead.finished() {
		// net/http would take what it has of a line for all of it, and answer 400, on which clients drop their batch.
		l.explainHandshake(err)
		l.Close()
	} else if errors.Is(err, io.EOF) && len(p) == 1 {
		// This is net/http watching for the caller to leave, on which it ends the request.
		err = l.awaitLeaving()
	}
	return 0, err
}

// explainHandshake does for a failed handshake what net/http does when it sees the TLS itself.
func (l *lentConn) explainHandshake(err error) {
	secure, ok := l.Conn.(*tls.Conn)
	if !ok || secure.ConnectionState().HandshakeComplete {
		return
	}
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		// Telegraf keeps its batch on a 403, and would drop it on a 400.
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 403 Forbidden\r\n\r\nThis port takes only HTTPS.\n")
	}
	if log := l.owner.server.HTTP.ErrorLog; log != nil {
		log.Printf("http: TLS handshake error from %s: %v", l.RemoteAddr(), err)
	}
}

func (l *lentConn) NetConn() net.Conn { return l.Conn }
func (l *lentConn) CloseWrite() error { return l.Conn.(interface{ CloseWrite() error }).CloseWrite() }
