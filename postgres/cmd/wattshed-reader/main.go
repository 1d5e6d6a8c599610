// Command wattshed-reader answers the scans of one PostgreSQL session. The extension starts it.
package main

import (
	"log"
	"net"
	"os"
	"runtime"

	"github.com/veltra-grid/wattshed/postgres/reader"
)

func main() {
	// A session uses one core, and this process need only keep ahead of it.
	runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	connection, _ := net.FileConn(os.Stdin)
	backend, isSocket := connection.(*net.UnixConn)
	if !isSocket {
		log.Fatal("wattshed-reader is a part of the PostgreSQL extension wattshed, and only that can run it")
	}
	if err := reader.Serve(backend); err != nil {
		log.Fatalf("wattshed-reader: %v", err)
	}
}
