package vector

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/veltra-grid/wattshed/internal/data/point"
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

//go:noescape
func toCodes(codes *int64, count int, values *point.Value, stride int) bool

//go:noescape
func fromCodes(values *point.Value, stride int, codes *int64, count int) bool

//go:noescape
func insert(words *uint64, misfit *bool, count int, values *point.Value, stride int, f *Field, s *Scaler)

//go:noescape
func extract(values *point.Value, count int, words *uint64, f *Field, zero point.Value)

//go:noescape
func integers(list *int64, count int, values *point.Value, s *Scaler, f *Figures)

//go:noescape
func reduce(values *point.Value, count int)

//go:noescape
func nibbles(packed, text *byte, length int, places *[256]byte) bool

//go:noescape
func fromNibbles(text, packed *byte, length int, letters *[16]byte)

//go:noescape
func split(firsts, steps *uint64, values *point.Value, count int, starts *byte) (unlike point.Value, used uint64)

//go:noescape
func join(rows *uint64, count int, firsts, steps *uint64, starts *byte, zero, mask uint64)
