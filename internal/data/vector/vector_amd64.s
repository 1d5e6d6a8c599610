#include "textflag.h"
#include "lanes_amd64.h"

// func extremes(numbers *uint64, count int) (least, greatest int64)
TEXT ·extremes(SB), NOSPLIT, $0-32
	MOVQ         numbers+0(FP), SI
	MOVQ         count+8(FP), CX
	VPBROADCASTQ (SI), Z0
	VMOVDQA64    Z0, Z1

loop:
	LANES
	VPMINSQ (SI), Z0, K1, Z0
	VPMAXSQ (SI), Z1, K1, Z1
	ADDQ    $64, SI
	NEXT(loop)

	FOLD(VPMINSQ, Z0)
	FOLD(VPMAXSQ, Z1)
	VMOVQ X0, least+16(FP)
	VMOVQ X1, greatest+24(FP)
	VZEROUPPER
	RET

// func unpack(numbers *uint64, count int, packed *byte, bit, width uint, base uint64)
TEXT ·unpack(SB), NOSPLIT, $0-48
	MOVQ         numbers+0(FP), DI
	MOVQ         count+8(FP), CX
	MOVQ         packed+16(FP), SI
	MOVQ         width+32(FP), DX
	VPBROADCASTQ base+40(FP), Z4
	LOWBITS(DX, AX)
	VPBROADCASTQ AX, Z5

	// Eight numbers take DX bytes. Z1 becomes the bytes that each lane needs of them, and Z2 its shift.
	IOTA(Z1)
	VPBROADCASTQ DX, Z2
	VPMULUDQ     Z2, Z1, Z1
	VPADDQ.BCST  bit+24(FP), Z1, Z1
	EACH(7, Z2)
	VPANDQ       Z1, Z2, Z2
	VPSRLQ       $3, Z1, Z1
	EACH(0x0101010101010101, Z3)
	VPMULLQ      Z3, Z1, Z1
	EACH(0x0706050403020100, Z3)
	VPADDQ       Z3, Z1, Z1

	// R8 is how many bytes are left.
	MOVQ  CX, R8
	IMULQ DX, R8
	ADDQ  bit+24(FP), R8
	ADDQ  $7, R8
	SHRQ  $3, R8
	JMP   choose

whole:
	VPERMB    (SI), Z1, Z0
	VPSRLVQ   Z2, Z0, Z0
	VPANDQ    Z5, Z0, Z0
	VPADDQ    Z4, Z0, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, DI
	ADDQ      DX, SI
	SUBQ      DX, R8
	SUBQ      $8, CX
	JLE       done

choose:
	CMPQ R8, $64
	JGE  whole

last:
	LANES
	LOWBITS(R8, AX)
	KMOVQ      AX, K2
	VMOVDQU8.Z (SI), K2, Z0
	VPERMB     Z0, Z1, Z0
	VPSRLVQ    Z2, Z0, Z0
	VPANDQ     Z5, Z0, Z0
	VPADDQ     Z4, Z0, Z0
	VMOVDQU64  Z0, K1, (DI)
	ADDQ       $64, DI
	ADDQ       DX, SI
	SUBQ       DX, R8
	NEXT(last)

done:
	VZEROUPPER
	RET

// func packBits(packed *byte, numbers *uint64, count int, width uint, base uint64)
TEXT ·packBits(SB), NOSPLIT, $0-40
	MOVQ         packed+0(FP), DI
	MOVQ         numbers+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVQ         width+24(FP), DX
	VPBROADCASTQ base+32(FP), Z1

	// R8 picks the low bits of four 16-bit numbers. The second four start at byte R9, after R10 bits, which lie R11 up in the first.
	LOWBITS(DX, R8)
	MOVQ  $0x0001000100010001, AX
	IMULQ AX, R8
	MOVQ  DX, R9
	SHRQ  $1, R9
	LEAQ  (DX*4), R10
	ANDQ  $7, R10
	LEAQ  (R9*8), R11

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z0
	VPSUBQ.Z    Z1, Z0, K1, Z0
	VPMOVQW     Z0, X0
	VMOVQ       X0, AX
	PEXTQ       R8, AX, AX
	MOVQ        AX, (DI)
	CMPQ        CX, $4
	JLE         done
	VPEXTRQ     $1, X0, BX
	PEXTQ       R8, BX, BX
	SHRXQ       R11, AX, AX
	SHLXQ       R10, BX, BX
	ORQ         BX, AX
	MOVQ        AX, (DI)(R9*1)
	ADDQ        $64, SI
	ADDQ        DX, DI
	NEXT(loop)

done:
	VZEROUPPER
	RET

// func packBytes(packed *byte, numbers *uint64, count int, bytes uint, base uint64, places *[64]byte)
TEXT ·packBytes(SB), NOSPLIT, $0-48
	MOVQ         packed+0(FP), DI
	MOVQ         numbers+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVQ         bytes+24(FP), DX
	VPBROADCASTQ base+32(FP), Z1
	MOVQ         places+40(FP), AX
	VMOVDQU8     (AX), Z2

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z0
	VPSUBQ      Z1, Z0, Z0
	VPERMB      Z0, Z2, Z0
	IMULQ       DX, AX
	LOWBITS(AX, BX)
	KMOVQ       BX, K2
	VMOVDQU8    Z0, K2, (DI)
	ADDQ        AX, DI
	ADDQ        $64, SI
	NEXT(loop)
	VZEROUPPER
	RET

// func above(places, numbers *uint64, count int, base, limit uint64) int
TEXT ·above(SB), NOSPLIT, $0-48
	MOVQ         places+0(FP), DI
	MOVQ         numbers+8(FP), SI
	MOVQ         count+16(FP), CX
	VPBROADCASTQ base+24(FP), Z1
	VPBROADCASTQ limit+32(FP), Z2
	IOTA(Z3)
	EACH(8, Z4)
	XORL         DX, DX

loop:
	LANES
	VMOVDQU64.Z   (SI), K1, Z0
	VPSUBQ        Z1, Z0, Z0
	VPCMPUQ       $6, Z2, Z0, K1, K2
	VPCOMPRESSQ.Z Z3, K2, Z0
	VMOVDQU64     Z0, K1, (DI)(DX*8)
	KMOVB         K2, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPADDQ        Z4, Z3, Z3
	ADDQ          $64, SI
	NEXT(loop)
	MOVQ DX, ret+40(FP)
	VZEROUPPER
	RET
