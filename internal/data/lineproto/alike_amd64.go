package lineproto

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// scanAlike returns how many lines it has read.
//
//go:noescape
func scanAlike(scan *vectorScan) int
