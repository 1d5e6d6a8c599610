// Package query is the read path.
package query

import "github.com/veltra-grid/wattshed/internal/rpc"

// Serve answers a request for one page.
func Serve(Source, []byte) ([]byte, error) {
	return nil, rpc.Errorf(rpc.Unavailable, "this store cannot read")
}
