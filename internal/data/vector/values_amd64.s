#include "go_asm.h"
#include "textflag.h"
#include "lanes_amd64.h"

// func toCodes(codes *int64, count int, values *point.Value, stride int) bool
TEXT ·toCodes(SB), NOSPLIT, $0-33
	MOVQ codes+0(FP), DI
	MOVQ count+8(FP), CX
	MOVQ values+16(FP), SI
	MOVQ stride+24(FP), DX
	DECIMALS
	STRIDED(DX)
	EACH(const_MissingCode, Z3)
	KXORB K4, K4, K4 // the lanes that have had another value

loop:
	LANES
	GATHER
	PARTS(Z0, Z1, Z2)
	VPSLLQ    $const_ScaleBits, Z1, Z1
	VPORQ     Z2, Z1, Z1
	VPCMPUQ   $5, Z3, Z2, K1, K2
	VMOVDQA64 Z3, K2, Z1
	VPCMPUQ   $4, Z31, Z0, K2, K2
	KORB      K2, K4, K4
	VMOVDQU64 Z1, K1, (DI)
	ADDQ      $64, DI
	NEXT(loop)
	KORTESTB K4, K4
	SETEQ    ret+32(FP)
	VZEROUPPER
	RET

// func fromCodes(values *point.Value, stride int, codes *int64, count int) bool
TEXT ·fromCodes(SB), NOSPLIT, $0-33
	MOVQ values+0(FP), DI
	MOVQ stride+8(FP), DX
	MOVQ codes+16(FP), SI
	MOVQ count+24(FP), CX
	DECIMALS
	TENTHS
	STRIDED(DX)
	EACH(const_MissingCode, Z3)
	VPXORQ Z4, Z4, Z4 // the bits of all magnitudes
	VPXORQ Z5, Z5, Z5 // the largest scale
	KXORB  K4, K4, K4 // the lanes that have had a zero at the end of a fraction

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z0
	VPSRAQ      $const_ScaleBits, Z0, Z1
	VPANDQ      Z3, Z0, Z2
	VPCMPEQQ    Z3, Z0, K2
	VALUE(Z1, Z2, Z0)
	VMOVDQA64   Z31, K2, Z0
	SCATTER
	VPABSQ      Z1, Z1
	VPORQ       Z1, Z4, Z4
	VPMAXUQ     Z2, Z5, Z5
	VPTESTMQ    Z2, Z2, K2
	TENTH(Z1, Z1, K2)
	KORB        K2, K4, K4
	ADDQ        $64, SI
	NEXT(loop)
	VPSRLQ   $46, Z4, Z4
	VPTESTMQ Z4, Z4, K2
	EACH(9, Z3) // point.MaxScale
	VPCMPUQ  $6, Z3, Z5, K3
	KORB     K2, K3, K2
	KORTESTB K2, K4
	SETEQ    ret+32(FP)
	VZEROUPPER
	RET

// func insert(words *uint64, misfit *bool, count int, values *point.Value, stride int, f *Field, s *Scaler)
TEXT ·insert(SB), NOSPLIT, $0-56
	MOVQ words+0(FP), DI
	MOVQ misfit+8(FP), R8
	MOVQ count+16(FP), CX
	MOVQ values+24(FP), SI
	MOVQ stride+32(FP), DX
	MOVQ f+40(FP), R9
	MOVQ s+48(FP), R10
	DECIMALS
	STRIDED(DX)
	EACH(16, Z8)
	EACH(0x0101010101010101, Z9)

loop:
	LANES
	GATHER
	PARTS(Z0, Z1, Z2)
	VPCMPUQ      $1, Z8, Z2, K1, K2 // K2 keeps the lanes that fit
	VMOVDQU64    Scaler_limits(R10), Z3
	VPERMT2Q     (Scaler_limits+64)(R10), Z2, Z3
	VPABSQ       Z1, Z4
	VPCMPUQ      $1, Z3, Z4, K2, K2
	VMOVDQU64    Scaler_factors(R10), Z3
	VPERMT2Q     (Scaler_factors+64)(R10), Z2, Z3
	VPMULLQ      Z3, Z1, Z1
	VPSUBQ.BCST  Field_Base(R9), Z1, Z1
	VPADDQ       Z31, Z1, Z3
	VPCMPUQ.BCST $1, Field_Mask(R9), Z3, K2, K2
	VPSLLVQ.BCST Field_Shift(R9), Z1, Z1
	VPORQ        (DI), Z1, K2, Z1
	VMOVDQU64    Z1, K2, (DI)
	KXORB        K1, K2, K2
	VPCMPUQ      $4, Z31, Z0, K2, K2
	VMOVDQU8     X9, K2, (R8)
	ADDQ         $64, DI
	ADDQ         $8, R8
	NEXT(loop)
	VZEROUPPER
	RET

// func extract(values *point.Value, count int, words *uint64, f *Field, zero point.Value)
TEXT ·extract(SB), NOSPLIT, $0-40
	MOVQ         values+0(FP), DI
	MOVQ         count+8(FP), CX
	MOVQ         words+16(FP), SI
	MOVQ         f+24(FP), R9
	VPBROADCASTQ zero+32(FP), Z1
	EACH(0x7fffffffffff, Z2)
	DECIMALS

loop:
	LANES
	VMOVDQU64.Z  (SI), K1, Z0
	VPSRLVQ.BCST Field_Shift(R9), Z0, Z0
	VPANDQ.BCST  Field_Mask(R9), Z0, Z0
	VPTESTNMQ    Z0, Z0, K2
	VPADDQ.BCST  Field_Base(R9), Z0, Z0
	VPANDQ       Z2, Z0, Z0
	VPORQ        Z1, Z0, Z0
	VMOVDQA64    Z31, K2, Z0
	VMOVDQU64    Z0, K1, (DI)
	ADDQ         $64, SI
	ADDQ         $64, DI
	NEXT(loop)
	VZEROUPPER
	RET

// func integers(list *int64, count int, values *point.Value, s *Scaler, f *Figures)
TEXT ·integers(SB), NOSPLIT, $0-40
	MOVQ list+0(FP), DI
	MOVQ count+8(FP), CX
	MOVQ values+16(FP), SI
	MOVQ s+24(FP), R10
	MOVQ f+32(FP), R9
	DECIMALS
	VPSRLQ $1, Z31, Z4
	VPSLLQ $63, Z31, Z5
	VPXORQ Z7, Z7, Z7

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z0
	PARTS(Z0, Z1, Z2)
	VMOVDQU64   Scaler_factors(R10), Z3
	VPERMT2Q    (Scaler_factors+64)(R10), Z2, Z3
	VPMULLQ     Z3, Z1, Z1
	VMOVDQU64   Z1, K1, (DI)
	VPMINSQ     Z1, Z4, K1, Z4
	VPMAXSQ     Z1, Z5, K1, Z5
	VPMAXUQ     Z2, Z7, K1, Z7
	ADDQ        $64, SI
	ADDQ        $64, DI
	NEXT(loop)
	FOLD(VPMINSQ, Z4)
	FOLD(VPMAXSQ, Z5)
	FOLD(VPMAXUQ, Z7)
	VMOVQ X4, Figures_Least(R9)
	VMOVQ X5, Figures_Greatest(R9)
	VMOVQ X7, Figures_Scale(R9)
	VZEROUPPER
	RET

// DROPZERO takes a zero from the end of the magnitudes in Z4, as far as the lanes of K2 have one and their scales in Z2 allow.
#define DROPZERO VPTESTMQ Z2, Z2, K2, K2; TENTH(Z4, Z3, K2); VMOVDQA64 Z3, K2, Z4; VPADDQ Z31, Z2, K2, Z2

// func reduce(values *point.Value, count int)
TEXT ·reduce(SB), NOSPLIT, $0-16
	MOVQ   values+0(FP), DI
	MOVQ   count+8(FP), CX
	DECIMALS
	TENTHS
	EACH(16, Z8)
	VPXORQ Z10, Z10, Z10

loop:
	LANES
	VMOVDQU64.Z (DI), K1, Z0
	PARTS(Z0, Z1, Z2)
	VPCMPUQ     $1, Z8, Z2, K3
	KMOVB       K3, K2
	VPABSQ      Z1, Z4
	DROPZERO
	DROPZERO

more:
	DROPZERO
	KORTESTB  K2, K2
	JNE       more
	VPMOVQ2M  Z1, K2
	VPSUBQ    Z4, Z10, K2, Z4
	VALUE(Z4, Z2, Z1)
	VMOVDQA64 Z1, K3, Z0
	VMOVDQU64 Z0, K1, (DI)
	ADDQ      $64, DI
	NEXT(loop)
	VZEROUPPER
	RET
