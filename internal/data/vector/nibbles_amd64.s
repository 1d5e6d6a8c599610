#include "textflag.h"
#include "lanes_amd64.h"

// BYTES sets AX to as many of the bytes that CX counts as a vector takes, and K1 to their bits.
#define BYTES(most) MOVL $most, AX; CMPQ CX, AX; CMOVQLT CX, AX; LOWBITS(AX, BX); KMOVQ BX, K1

// func nibbles(packed, text *byte, length int, places *[256]byte) bool
TEXT ·nibbles(SB), NOSPLIT, $0-33
	MOVQ   packed+0(FP), DI
	MOVQ   text+8(FP), SI
	MOVQ   length+16(FP), CX
	MOVQ   places+24(FP), DX
	EACH(0x1001100110011001, Z3)
	VPXORQ Z4, Z4, Z4 // the bits of all places

loop:
	BYTES(64)
	VMOVDQU8.Z (SI), K1, Z0
	VMOVDQU8   (DX), Z1
	VPERMT2B.Z 64(DX), Z0, K1, Z1
	VPMOVB2M   Z0, K2
	VMOVDQU8   128(DX), Z2
	VPERMT2B   192(DX), Z0, Z2
	VMOVDQU8   Z2, K2, Z1
	VPORQ      Z1, Z4, Z4
	VPMADDUBSW Z3, Z1, Z1
	VPMOVWB    Z1, Y1
	INCL       AX
	SHRL       $1, AX
	LOWBITS(AX, BX)
	KMOVQ      BX, K1
	VMOVDQU8   Y1, K1, (DI)
	ADDQ       $64, SI
	ADDQ       $32, DI
	SUBQ       $64, CX
	JGT        loop
	EACH(0xf0f0f0f0f0f0f0f0, Z3)
	VPTESTMQ   Z3, Z4, K1
	KORTESTB   K1, K1
	SETEQ      ret+32(FP)
	VZEROUPPER
	RET

// func fromNibbles(text, packed *byte, length int, letters *[16]byte)
TEXT ·fromNibbles(SB), NOSPLIT, $0-32
	MOVQ            text+0(FP), DI
	MOVQ            packed+8(FP), SI
	MOVQ            length+16(FP), CX
	MOVQ            letters+24(FP), AX
	VBROADCASTI32X4 (AX), Z2
	EACH(0x0f0f0f0f0f0f0f0f, Z3)

loop:
	BYTES(32)
	VPMOVZXBW.Z (SI), K1, Z0
	VPSLLW      $4, Z0, Z1
	VPORQ       Z1, Z0, Z0
	VPANDQ      Z3, Z0, Z0
	VPSHUFB     Z0, Z2, Z0
	VMOVDQU16   Z0, K1, (DI)
	ADDQ        $32, SI
	ADDQ        $64, DI
	SUBQ        $32, CX
	JGT         loop
	VZEROUPPER
	RET
