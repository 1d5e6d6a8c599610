// Package ports finds loopback addresses for servers that start later, or stop and start again.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

const (
	// Ports come from below the range that the kernel hands out, so that no connection or listener is given one while its server is down.
	firstPort, lastPort = 10000, 32767
	maxDraws            = 1000
)

// reserved keeps the reservations from being collected.
var reserved sync.Map

// Reserve returns a free TCP address. It holds the UDP port of the same number until this program ends, which
// keeps every other call, in any program, from returning that address.
func Reserve() (string, error) {
	for range maxDraws {
		address := fmt.Sprint("127.0.0.1:", firstPort+rand.IntN(lastPort-firstPort))
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if reserved.Store(address, socket); CheckFree(address) == nil {
			return address, nil
		}
	}
	return "", errors.New("found no free port on 127.0.0.1")
}

// CheckFree returns an error unless a server could listen on a TCP address.
func CheckFree(address string) error {
	// A child forked meanwhile would hold the socket until it runs its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
