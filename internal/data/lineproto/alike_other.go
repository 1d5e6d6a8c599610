//go:build !amd64

package lineproto

const hasVectors = false

func scanAlike(*vectorScan) int { return 0 }
