package front

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsent bounds what waits in a socket for the client's window. Without it Linux lets a write go on only once a third
// of a buffer of megabytes has drained, so a client that reads slowly would look like one that has stopped.
const maxUnsent = 128 << 10

// Listen opens the port for a Server.
func Listen(address string) (net.Listener, error) {
	// Accepted sockets inherit the option, which older kernels lack for Multipath TCP.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		})
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}
