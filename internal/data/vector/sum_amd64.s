#include "go_asm.h"
#include "textflag.h"

// ADD takes the rows that K1 names of the next eight. R8 counts those that pass, and R9 their numbers.
#define ADD \
	VMOVDQU64.Z (SI), K1, Z3; VPSUBQ Z8, Z3, Z3; VPCMPUQ $1, Z9, Z3, K1, K2; \
	VMOVDQU64.Z (DI), K1, Z3; VPXORQ Z10, Z3, Z4; VPTESTNMQ Z11, Z4, K2, K3; \
	VPSLLVQ Z12, Z3, Z3; VPSRAVQ Z12, Z3, Z3; \
	VPMINSQ Z3, Z0, K3, Z0; VPMAXSQ Z3, Z1, K3, Z1; VPADDQ Z3, Z2, K3, Z2; \
	KMOVB K2, AX; POPCNTL AX, AX; ADDQ AX, R8; KMOVB K3, AX; POPCNTL AX, AX; ADDQ AX, R9

#define FOLD(lanes) \
	VALIGNQ $lanes, Z0, Z0, Z3; VPMINSQ Z3, Z0, Z0; \
	VALIGNQ $lanes, Z1, Z1, Z3; VPMAXSQ Z3, Z1, Z1; \
	VALIGNQ $lanes, Z2, Z2, Z3; VPADDQ Z3, Z2, Z2

// func sumWhere(keys, numbers *uint64, count int, sieve *Sieve, sum *Sum) (rows int)
TEXT ·sumWhere(SB), NOSPLIT, $0-48
	MOVQ         keys+0(FP), SI
	MOVQ         numbers+8(FP), DI
	MOVQ         count+16(FP), CX
	MOVQ         sieve+24(FP), BX
	MOVQ         sum+32(FP), DX
	VPBROADCASTQ Sum_Least(DX), Z0
	VPBROADCASTQ Sum_Greatest(DX), Z1
	VPXORQ       Z2, Z2, Z2
	VPBROADCASTQ Sieve_Low(BX), Z8
	VPBROADCASTQ Sieve_Length(BX), Z9
	VPBROADCASTQ Sieve_Like(BX), Z10

	// Z11 has the bits above a number's, and Z12 their count.
	VPTERNLOGQ   $0xff, Z11, Z11, Z11
	VPSLLVQ.BCST Sieve_Bits(BX), Z11, Z11
	MOVQ         $64, AX
	SUBQ         Sieve_Bits(BX), AX
	VPBROADCASTQ AX, Z12
	XORL         R8, R8
	XORL         R9, R9
	KXNORB       K1, K1, K1
	JMP          choose

whole:
	ADD
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $8, CX

choose:
	CMPQ CX, $8
	JGT  whole

	MOVL  $0xff, AX
	BZHIL CX, AX, AX
	KMOVB AX, K1
	ADD
	FOLD(4)
	FOLD(2)
	FOLD(1)
	MOVQ  R9, Sum_Count(DX)
	VMOVQ X0, Sum_Least(DX)
	VMOVQ X1, Sum_Greatest(DX)
	VMOVQ X2, Sum_Total(DX)
	MOVQ  R8, rows+40(FP)
	VZEROUPPER
	RET
