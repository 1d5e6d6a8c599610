#include "go_asm.h"
#include "textflag.h"

#define BYTES(value, vector) MOVQ $value, AX; VPBROADCASTB AX, vector
#define LANES(value, vector) MOVQ $value, AX; VPBROADCASTQ AX, vector
// LOWBITS sets a mask to as many bits as a field of the scan says.
#define LOWBITS(field, mask) MOVQ $-1, AX; MOVQ field(DI), BX; BZHIQ BX, AX, AX; KMOVQ AX, mask

// func scanAlike(scan *vectorScan) int
TEXT ·scanAlike(SB), NOSPLIT, $64-16
	MOVQ scan+0(FP), DI
	BYTES(0x0a, Z16) // a newline
	BYTES(0x2c, Z17) // a comma
	BYTES(0x3d, Z18) // an equals sign
	BYTES(0x5c, Z19) // a backslash
	BYTES(0x30, Z20) // a zero
	BYTES(9, Z21)
	LANES(0x010a010a010a010a, Z22)
	LANES(0x0001006400010064, Z23)
	LANES(10000, Z24)
	LANES(0x78, Z25)
	LANES(0x7fffffffffff, Z26) // a Value's mantissa
	VPXORQ Z27, Z27, Z27
	LOWBITS(vectorScan_headLen, K5)
	LOWBITS(vectorScan_footLen, K6)
	LOWBITS(vectorScan_fields, K7)
	MOVQ vectorScan_head(DI), AX
	VMOVDQU8.Z (AX), K5, Z28
	MOVQ vectorScan_foot(DI), AX
	VMOVDQU8.Z (AX), K6, Z29
	MOVQ vectorScan_text(DI), SI     // the line
	MOVQ vectorScan_last(DI), R13
	ADDQ SI, R13
	MOVQ vectorScan_idBytes(DI), R12
	MOVQ vectorScan_values(DI), R11
	XORQ R9, R9
	XORQ R10, R10                    // the lines so far

line:
	CMPQ R10, vectorScan_room(DI)
	JGE  done
	CMPQ SI, R13
	JHI  done
	PREFETCHT0 1024(SI)
	PREFETCHT0 1088(SI)

	// The head, an id of plain bytes as in plainEnd, and the foot. R9 is the id's length, and R8 the tail.
	VPCMPB   $4, (SI), Z28, K5, K1
	MOVQ     vectorScan_headLen(DI), R8
	ADDQ     SI, R8
	VMOVDQU8 (R8), Z0
	VPCMPB   $2, Z17, Z0, K2
	VPCMPEQB Z18, Z0, K3
	VPCMPEQB Z19, Z0, K4
	KORQ     K3, K4, K3
	KORQ     K2, K3, K2
	KMOVQ    K2, AX
	TZCNTQ   AX, AX
	JLS      done // the id is empty, or fills the vector
	CMPQ     AX, R9
	JEQ      foot // a branch, so that the processor goes on with the last id's length while it works this one out
	MOVQ     AX, R9

foot:
	ADDQ     R9, R8
	VPCMPB   $4, (R8), Z29, K6, K2
	KORTESTQ K1, K2
	JNE      done
	ADDQ     vectorScan_footLen(DI), R8

	// AX and BX become the bits of the tail up to its newline, and R8 the next line.
	VMOVDQU8 (R8), Z1
	VMOVDQU8 64(R8), Z2
	VPCMPEQB Z16, Z1, K1
	VPCMPEQB Z16, Z2, K2
	KMOVQ    K1, AX
	KMOVQ    K2, BX
	MOVQ     AX, CX
	MOVQ     BX, DX
	SUBQ     $1, CX
	SBBQ     $0, DX
	XORQ     CX, AX
	XORQ     DX, BX
	POPCNTQ  AX, CX
	POPCNTQ  BX, DX
	ADDQ     DX, CX
	ADDQ     CX, R8

	// The slot, as in vectorShape.learn. BX becomes the shape.
	VPSUBB  Z20, Z1, Z3
	VPSUBB  Z20, Z2, Z4
	VPCMPUB $2, Z21, Z3, K1
	VPCMPUB $2, Z21, Z4, K2
	KMOVQ   K1, DX
	ANDQ    DX, AX
	KMOVQ   K2, DX
	ANDQ    DX, BX
	MOVQ    $const_golden, DX
	IMULQ   DX, AX
	ADDQ    CX, BX
	ADDQ    BX, AX
	IMULQ   DX, AX
	SHRQ    $(64-const_shapeBits), AX
	MOVQ    vectorScan_shapes(DI), BX
	MOVQ    (BX)(AX*8), BX
	TESTQ   BX, BX
	JEQ     done

	VPSUBB   vectorShape_lowest(BX), Z1, Z1
	VPSUBB   (vectorShape_lowest+64)(BX), Z2, Z2
	VPCMPUB  $6, vectorShape_span(BX), Z1, K1
	VPCMPUB  $6, (vectorShape_span+64)(BX), Z2, K2
	KORTESTQ K1, K2
	JNE      done

	// Each lane takes its digits, and drops the zeros that end a fraction. Z4 becomes eight times its scale.
	KMOVQ      vectorShape_placed(BX), K1
	VMOVDQU8   vectorShape_places(BX), Z3
	VPERMI2B.Z Z2, Z1, K1, Z3
	VMOVDQU64  vectorShape_fractionBits(BX), Z4
	VPLZCNTQ   Z3, Z5
	VPANDQ     Z25, Z5, Z5
	VPMINUQ    Z4, Z5, Z5
	VPSLLVQ    Z5, Z3, Z3
	VPSUBQ     Z5, Z4, Z4

	// As in eightDigits.
	VPMADDUBSW Z22, Z3, Z3
	VPMADDWD   Z23, Z3, Z3
	VPSRLQ     $32, Z3, Z5
	VPMULUDQ   Z24, Z3, Z3
	VPADDQ     Z5, Z3, Z3
	VMOVDQU64  Z3, (SP)

	KMOVQ     vectorShape_negative(BX), K1
	VPTESTNMQ Z3, Z3, K1, K2
	KORTESTW  K2, K2
	JNE       done // a negative zero is no decimal
	VPSUBQ    Z3, Z27, K1, Z3
	VPANDQ    Z26, Z3, Z3
	VPSLLQ    $(47-3), Z4, Z4
	VPORQ     Z4, Z3, Z3
	VPORQ     vectorShape_blanks(BX), Z3, Z3

	IMUL3Q $100000000, (8*const_vectorFields+16)(SP), AX
	ADDQ   (8*const_vectorFields+8)(SP), AX
	IMUL3Q $100000000, AX, AX
	ADDQ   (8*const_vectorFields)(SP), AX
	CMPQ   AX, vectorScan_maxCount(DI)
	JHI    done

	MOVQ      vectorScan_counts(DI), BX
	MOVQ      AX, (BX)(R10*8)
	VMOVDQU64 Z3, K7, (R11)
	MOVQ      vectorScan_fields(DI), BX
	LEAQ      (R11)(BX*8), R11
	MOVQ      vectorScan_ids(DI), BX
	VMOVDQU8  Z0, (BX)(R12*1)
	ADDQ      R9, R12
	MOVQ      vectorScan_idEnds(DI), BX
	MOVL      R12, (BX)(R10*4)
	INCQ      R10
	MOVQ      R8, SI
	JMP       line

done:
	SUBQ vectorScan_text(DI), SI
	MOVQ SI, vectorScan_read(DI)
	MOVQ R10, ret+8(FP)
	VZEROUPPER
	RET
