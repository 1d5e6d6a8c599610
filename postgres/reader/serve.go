// Package reader answers the requests of the PostgreSQL extension through the public client. An answer has just the rows of its table
// that the filters choose, or ends in a failure.
package reader

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"runtime/debug"
	"syscall"
)

// Serve answers a request on each socket that the backend passes, until the backend ends.
func Serve(backend *net.UnixConn) error {
	var known clusters
	for {
		socket, err := receiveSocket(backend)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		go answer(socket, &known)
	}
}

func receiveSocket(backend *net.UnixConn) (*os.File, error) {
	rights := make([]byte, syscall.CmsgSpace(4))
	_, size, _, _, err := backend.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(rights[:size])
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(errors.New("the backend passed no socket"), err)
	}
	files, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(files[0]), "scan"), nil
}

// A scan is one request that is being answered.
type scan struct {
	request
	*cluster
	ctx context.Context
	out *wire
	// from and to bound the time that the query asks for.
	from, to int64
	// basis joins those of its answers so far.
	basis map[string]string
}

func answer(socket io.ReadWriteCloser, known *clusters) {
	defer socket.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := &scan{ctx: ctx, out: newWire(socket), basis: map[string]string{}}
	err := json.NewDecoder(socket).Decode(&s.request)
	if err == nil {
		go func() {
			_, _ = socket.Read(make([]byte, 1)) // Nothing more comes, so this returns when either side closes the socket.
			cancel()
		}()
		err = s.run(known)
	}
	s.out.end(err)
}

func (s *scan) run(known *clusters) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			log.Printf("wattshed-reader: %v\n%s", cause, debug.Stack())
			err = &failure{state: internalError, message: fmt.Sprintf("wattshed-reader has a bug: %v", cause)}
		}
	}()
	if s.cluster, err = known.get(s.Access); err != nil {
		return err
	}
	if s.Table == "columns" {
		return s.listColumns()
	}
	chosen, err := choose(s.Filters)
	if err != nil || chosen.isEmpty() {
		return err
	}
	switch s.from, s.to = chosen.from, chosen.to; s.Table {
	case "readings":
		return s.readings(chosen)
	case "summaries":
		return s.summaries(chosen)
	case "energy":
		return s.energy(chosen)
	case "latest":
		return s.latest(chosen)
	case "labels":
		return s.labels(chosen)
	}
	return fmt.Errorf("there is no table %q", s.Table)
}
