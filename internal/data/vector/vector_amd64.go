package vector

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Wide reports whether the processor has the instructions that this project's assembly uses. Only a test changes it.
var Wide = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

func first[T ~int64 | ~uint64](numbers []T) *uint64 { return (*uint64)(unsafe.Pointer(&numbers[0])) }

//go:noescape
func extremes(numbers *uint64, count int) (least, greatest int64)

//go:noescape
func unpack(numbers *uint64, count int, packed *byte, bit, width uint, base uint64)

//go:noescape
func packBits(packed *byte, numbers *uint64, count int, width uint, base uint64)

//go:noescape
func packBytes(packed *byte, numbers *uint64, count int, bytes uint, base uint64, places *[64]byte)

//go:noescape
func above(places, numbers *uint64, count int, base, limit uint64) int
