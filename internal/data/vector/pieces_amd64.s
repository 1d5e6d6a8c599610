#include "textflag.h"
#include "lanes_amd64.h"

// PIECES follows LANES. It takes the next byte of starts from R10, and sets K2 to the rows that start a piece and K3 to the
// others, whose bits are then in BX and DX. COUNTED moves the firsts in R8 and the steps in R9 on by as many.
#define PIECES MOVBLZX (R10), AX; INCQ R10; ANDNL BX, AX, DX; ANDL AX, BX; KMOVB BX, K2; KMOVB DX, K3
#define COUNTED POPCNTL BX, AX; LEAQ (R8)(AX*8), R8; POPCNTL DX, AX; LEAQ (R9)(AX*8), R9

// func split(firsts, steps *uint64, values *point.Value, count int, starts *byte) (unlike point.Value, used uint64)
TEXT ·split(SB), NOSPLIT, $0-56
	MOVQ         firsts+0(FP), R8
	MOVQ         steps+8(FP), R9
	MOVQ         values+16(FP), SI
	MOVQ         count+24(FP), CX
	MOVQ         starts+32(FP), R10
	VPBROADCASTQ (SI), Z4
	VPXORQ       Z5, Z5, Z5 // unlike
	VPXORQ       Z6, Z6, Z6 // used
	VPXORQ       Z7, Z7, Z7 // the last eight mantissas

loop:
	LANES
	PIECES
	VMOVDQU64.Z   (SI), K1, Z0
	VPXORQ.Z      Z4, Z0, K1, Z1
	VPORQ         Z1, Z5, Z5
	VPSLLQ        $17, Z0, Z0
	VPSRAQ        $17, Z0, Z0
	VALIGNQ       $7, Z7, Z0, Z1
	VMOVDQA64     Z0, Z7
	VPSUBQ        Z1, Z0, Z1
	VPSRAQ        $63, Z1, Z2
	VPADDQ        Z1, Z1, Z1
	VPXORQ        Z2, Z1, Z1
	VPCOMPRESSQ.Z Z0, K2, Z0
	VPCOMPRESSQ.Z Z1, K3, Z1
	VPORQ         Z1, Z6, Z6
	VMOVDQU64     Z0, K1, (R8)
	VMOVDQU64     Z1, K1, (R9)
	COUNTED
	ADDQ          $64, SI
	NEXT(loop)
	FOLD(VPORQ, Z5)
	FOLD(VPORQ, Z6)
	VMOVQ X5, unlike+40(FP)
	VMOVQ X6, used+48(FP)
	VZEROUPPER
	RET

// ADDBACK adds to each lane the one so many before it, if the bits in AX say that no piece starts after that one.
#define ADDBACK(lanes) KMOVB AX, K4; VALIGNQ $(8-lanes), Z6, Z0, Z1; VPADDQ Z1, Z0, K4, Z0; MOVL AX, R11; SHLL $lanes, R11; ANDL R11, AX

// func join(rows *uint64, count int, firsts, steps *uint64, starts *byte, zero, mask uint64)
TEXT ·join(SB), NOSPLIT, $0-56
	MOVQ         rows+0(FP), DI
	MOVQ         count+8(FP), CX
	MOVQ         firsts+16(FP), R8
	MOVQ         steps+24(FP), R9
	MOVQ         starts+32(FP), R10
	VPBROADCASTQ zero+40(FP), Z4
	VPBROADCASTQ mask+48(FP), Z5
	VPXORQ       Z6, Z6, Z6
	VPXORQ       Z7, Z7, Z7 // the last sum
	EACH(7, Z8)

loop:
	LANES
	PIECES
	VMOVDQU64.Z (R9), K1, Z0
	VPSLLQ      $63, Z0, Z1
	VPSRAQ      $63, Z1, Z1
	VPSRLQ      $1, Z0, Z0
	VPXORQ      Z1, Z0, Z0
	VPEXPANDQ.Z Z0, K3, Z0
	VMOVDQU64.Z (R8), K1, Z1
	VPEXPANDQ   Z1, K2, Z0
	COUNTED
	MOVL        DX, AX
	ADDBACK(1)
	ADDBACK(2)
	ADDBACK(4)
	LEAL        1(DX), AX
	ANDNL       DX, AX, AX
	KMOVB       AX, K4 // the lanes before the first start
	VPADDQ      Z7, Z0, K4, Z0
	VPERMQ      Z0, Z8, Z7
	VPANDQ      Z5, Z0, Z0
	VPORQ       Z4, Z0, Z0
	VMOVDQU64   Z0, K1, (DI)
	ADDQ        $64, DI
	NEXT(loop)
	VZEROUPPER
	RET
