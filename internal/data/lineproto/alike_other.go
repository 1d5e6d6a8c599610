//go:build !amd64

package lineproto

func scanAlike(*vectorScan) int { return 0 }
