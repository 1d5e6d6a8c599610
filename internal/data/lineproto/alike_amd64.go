package lineproto

// scanAlike returns how many lines it has read.
//
//go:noescape
func scanAlike(scan *vectorScan) int
