package sqlserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/veltra-grid/wattshed/client"
)

const (
	loginTimeout = 30 * time.Second
	// clusterRetry rides out an election, and still tells a person soon that the cluster is away.
	clusterRetry = 5 * time.Second
	// maxPasswordBytes is far above the length of a token.
	maxPasswordBytes = 10_000
	bufferBytes      = 64 << 10
)

// PostgreSQL's codes for what the front refuses or ends.
const (
	codeViolation    = "08P01"
	codeUnavailable  = "57P03"
	codeNotAllowed   = "28000"
	codeBadPassword  = "28P01"
	codeNoDatabase   = "3D000"
	codeFull         = "53300"
	codeTimeout      = "57014"
	codeShuttingDown = "57P01"
)

// A farewell is an error that the client is told before its connection ends.
type farewell struct{ code, message string }

func (f farewell) Error() string { return f.message }

func (f farewell) spell() []byte {
	message := &pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: f.code, Message: f.message}
	text, _ := message.Encode(nil) // It fails only beyond a GiB.
	return text
}

// A guest is a client's connection, from its first byte on.
type guest struct {
	conn net.Conn
	in   *bufio.Reader
	// talk reads no byte beyond a message, since what follows the login is passed on from in.
	talk *pgproto3.Backend

	token, name string
	cluster     *client.Client
}

type byteByByte struct{ io.Reader }

func (b byteByByte) Read(p []byte) (int, error) { return b.Reader.Read(p[:min(1, len(p))]) }

// use drops whatever has been read of an earlier connection, so that no plain text passes for a part of the TLS that follows it.
func (g *guest) use(conn net.Conn) {
	g.conn, g.in = conn, bufio.NewReader(conn)
	g.talk = pgproto3.NewBackend(byteByByte{g.in}, conn)
	g.talk.SetMaxBodyLen(maxPasswordBytes)
}

func (g *guest) isLocal() bool {
	address, isTCP := g.conn.RemoteAddr().(*net.TCPAddr)
	return isTCP && address.IP.IsLoopback()
}

func (g *guest) isEncrypted() bool {
	_, is := g.conn.(*tls.Conn)
	return is
}

// handle serves one connection, until it or the context ends.
func (s *server) handle(ctx context.Context, conn net.Conn) {
	g := new(guest)
	g.use(conn)
	defer func() {
		if _ = g.conn.Close(); g.cluster != nil {
			g.cluster.Close()
		}
	}()
	loginCtx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	untie := context.AfterFunc(loginCtx, func() { _ = conn.Close() })
	backend, err := s.login(loginCtx, g)
	if told, some := errors.AsType[farewell](err); some {
		s.Log.Info("refused a connection", "client", conn.RemoteAddr().String(), "error", err)
		_, _ = g.conn.Write(told.spell()) // The connection ends either way.
	}
	if backend == nil {
		return
	}
	defer s.seats.leave(g.name)
	if untie(); err == nil {
		s.Log.Debug("a reader has connected", "client", conn.RemoteAddr().String(), "token", g.name)
		s.relay(ctx, g, backend)
	}
	_ = backend.Conn.Close()
}

// login returns the guest's session with PostgreSQL, for which it has a seat. It returns none if the guest only came to cancel a statement.
func (s *server) login(ctx context.Context, g *guest) (*pgconn.HijackedConn, error) {
	startup, err := s.greet(ctx, g)
	switch {
	case startup == nil:
		return nil, err
	case !g.isEncrypted() && !g.isLocal() && !s.Insecure:
		return nil, farewell{codeNotAllowed, "the password is a token, so other machines must use TLS; connect with sslmode=require or verify-full"}
	case startup.Parameters["database"] != database:
		return nil, farewell{codeNoDatabase, fmt.Sprintf("the only database here is %q", database)}
	}
	settings := g.negotiate(startup)
	if err := s.authenticate(ctx, g); err != nil {
		return nil, err
	}
	if err := s.tables.prepare(ctx, g); err != nil {
		return nil, farewell{codeUnavailable, fmt.Sprintf("the cluster's fields and labels cannot be read: %v", err)}
	}
	if !s.seats.take(g.name) {
		return nil, farewell{codeFull, fmt.Sprintf("there is room for %d connections, and for three quarters of those with one token", s.Connections)}
	}
	settings[tokenSetting] = g.token
	backend, err := s.openSession(ctx, settings)
	if err != nil {
		s.seats.leave(g.name)
		return nil, err
	}
	g.talk.Send(&pgproto3.AuthenticationOk{})
	for _, name := range slices.Sorted(maps.Keys(backend.ParameterStatuses)) {
		g.talk.Send(&pgproto3.ParameterStatus{Name: name, Value: backend.ParameterStatuses[name]})
	}
	g.talk.Send(&pgproto3.BackendKeyData{ProcessID: backend.PID, SecretKey: backend.SecretKey})
	g.talk.Send(&pgproto3.ReadyForQuery{TxStatus: backend.TxStatus})
	return backend, g.talk.Flush()
}

func (s *server) openSession(ctx context.Context, settings map[string]string) (*pgconn.HijackedConn, error) {
	conn, err := s.postgres.connect(ctx, reader, database, settings)
	if refusal, refused := errors.AsType[*pgconn.PgError](err); refused {
		return nil, farewell{refusal.Code, refusal.Message}
	} else if err != nil {
		return nil, farewell{codeUnavailable, "PostgreSQL does not answer; connect again"}
	}
	return conn.Hijack()
}

// greet answers the requests that come before a login.
func (s *server) greet(ctx context.Context, g *guest) (*pgproto3.StartupMessage, error) {
	// A client may ask for GSSAPI, and then for TLS.
	for range 3 {
		message, err := g.talk.ReceiveStartupMessage()
		switch message := message.(type) {
		case *pgproto3.StartupMessage:
			return message, nil
		case *pgproto3.CancelRequest:
			return nil, s.passCancel(ctx, message)
		case *pgproto3.GSSEncRequest:
			_, err = g.conn.Write([]byte{'N'})
		case *pgproto3.SSLRequest:
			if g.isEncrypted() {
				return nil, farewell{codeViolation, "the connection has TLS already"}
			}
			_, err = g.conn.Write([]byte{'S'})
			g.use(tls.Server(g.conn, s.tls))
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, farewell{codeViolation, "the client did not log in"}
}

// passCancel leaves it to PostgreSQL to check the request's secret. Clients take the end of the connection as the sign that it has acted.
func (s *server) passCancel(ctx context.Context, request *pgproto3.CancelRequest) error {
	conn, err := s.postgres.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	text, err := request.Encode(nil)
	if err == nil {
		_, err = conn.Write(text)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	return err
}

// negotiate settles on version 3.0 of the protocol with no extensions, and returns those of the client's settings that it may choose.
func (g *guest) negotiate(startup *pgproto3.StartupMessage) map[string]string {
	settings, extensions := map[string]string{}, []string(nil)
	for name, value := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		} else if !slices.Contains([]string{"user", "database", "replication", tokenSetting}, strings.ToLower(name)) {
			settings[name] = value
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		g.talk.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	return settings
}

// authenticate asks for a password only if the cluster asks for a token.
func (s *server) authenticate(ctx context.Context, g *guest) error {
	err := g.present(ctx, s.Cluster, "")
	if err == nil && !g.isLocal() && !s.Insecure {
		return farewell{codeNotAllowed, "the cluster has no tokens, so `wattshed sql` serves other machines only with --insecure"}
	}
	if !isRefusal(err) {
		return explain(err)
	}
	g.talk.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := errors.Join(g.talk.SetAuthType(pgproto3.AuthTypeCleartextPassword), g.talk.Flush()); err != nil {
		return err
	}
	message, err := g.talk.Receive()
	if err != nil {
		return err
	}
	password, is := message.(*pgproto3.PasswordMessage)
	if !is || password.Password == "" || strings.ContainsFunc(password.Password, unicode.IsControl) {
		return farewell{codeBadPassword, "the password must be a token that may read; `wattshed token create NAME --scope read` makes one"}
	}
	return explain(g.present(ctx, s.Cluster, password.Password))
}

// present makes a token the guest's, and asks the cluster whether it may read.
func (g *guest) present(ctx context.Context, config client.Config, token string) (err error) {
	if g.cluster != nil {
		g.cluster.Close()
	}
	config.Token, config.RetryFor = token, clusterRetry
	if g.cluster, err = client.New(config); err != nil {
		return err
	}
	access, err := g.cluster.Access(ctx)
	g.token, g.name = token, access.Name
	return err
}

func isRefusal(err error) bool {
	answer, is := errors.AsType[*client.Error](err)
	return is && (answer.Status == http.StatusUnauthorized || answer.Status == http.StatusForbidden)
}

// explain turns the outcome of presenting a token into that of the login.
func explain(err error) error {
	switch {
	case err == nil:
		return nil
	case isRefusal(err):
		return farewell{codeBadPassword, fmt.Sprintf("the password must be a token that may read: %v", err)}
	}
	return farewell{codeUnavailable, fmt.Sprintf("the cluster cannot be reached: %v", err)}
}
