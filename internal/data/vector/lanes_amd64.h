// Every loop counts its numbers down in CX. LANES sets K1 to the lanes of the next eight that there are, so no loop has a
// second part for the last few, and none touches memory beyond them.
#define LANES MOVL $8, AX; CMPQ CX, AX; CMOVQLT CX, AX; MOVL $0xff, BX; BZHIL AX, BX, BX; KMOVB BX, K1
#define NEXT(label) SUBQ $8, CX; JGT label
#define EACH(value, vector) MOVQ $value, AX; VPBROADCASTQ AX, vector
#define LOWBITS(count, register) MOVQ $-1, register; BZHIQ count, register, register
#define IOTA(vector) MOVQ $0x0706050403020100, AX; VMOVQ AX, X15; VPMOVZXBQ X15, vector

// FOLD leaves in the first lane what an operation makes of all eight. It uses Z15.
#define FOLD(OP, vector) VALIGNQ $4, vector, vector, Z15; OP Z15, vector, vector; VALIGNQ $2, vector, vector, Z15; OP Z15, vector, vector; VALIGNQ $1, vector, vector, Z15; OP Z15, vector, vector

// A point.Value that is a decimal has 0xfff0 plus its scale above 47 bits of mantissa. DECIMALS sets the
// constants that PARTS and the others need: Z30 to the bits above the mantissa at scale 0, and Z31 to Missing.
#define DECIMALS EACH(0xfff0, Z30); VPTERNLOGQ $0xff, Z31, Z31, Z31
#define PARTS(value, mantissa, scale) VPSRLQ $47, value, scale; VPSUBQ Z30, scale, scale; VPSLLQ $17, value, mantissa; VPSRAQ $17, mantissa, mantissa
#define VALUE(mantissa, scale, value) VPSLLQ $17, mantissa, value; VPADDQ Z30, scale, Z15; VPSHRDQ $17, Z15, value, value

// STRIDED sets Z29 to the places of eight values at a stride, and turns the register that holds that into bytes.
#define STRIDED(stride) IOTA(Z29); VPBROADCASTQ stride, Z15; VPMULUDQ Z15, Z29, Z29; SHLQ $3, stride

// GATHER follows LANES. It sets Z0 to the values at SI that lie DX bytes apart, and moves SI on. Single loads are quicker than
// the instruction for it, which only the last few take.
#define PAIR(vector) VMOVQ (SI), vector; VPINSRQ $1, (SI)(DX*1), vector, vector; LEAQ (SI)(DX*2), SI
#define GATHER \
	CMPQ CX, $8; JGE eight; KMOVB K1, K7; VPXORQ Z0, Z0, Z0; VPGATHERQQ (SI)(Z29*8), K7, Z0; JMP gathered; \
eight: \
	PAIR(X0); PAIR(X12); PAIR(X13); PAIR(X14); VINSERTI128 $1, X12, Y0, Y0; VINSERTI128 $1, X14, Y13, Y13; VINSERTI64X4 $1, Y13, Z0, Z0; \
gathered:

// SCATTER is the reverse of GATHER, to DI.
#define UNPAIR(vector) VMOVQ vector, (DI); VPEXTRQ $1, vector, (DI)(DX*1); LEAQ (DI)(DX*2), DI
#define SCATTER \
	CMPQ CX, $8; JGE eight; VPSCATTERQQ Z0, K1, (DI)(Z29*8); JMP scattered; \
eight: \
	VEXTRACTI32X4 $1, Z0, X12; VEXTRACTI32X4 $2, Z0, X13; VEXTRACTI32X4 $3, Z0, X14; UNPAIR(X0); UNPAIR(X12); UNPAIR(X13); UNPAIR(X14); \
scattered:

// TENTHS sets Z27 and Z28 for TENTH, which sets quotient to a tenth of a magnitude, and keeps in a mask the lanes where that is exact.
#define TENTHS EACH(0xcccccccccccccccd, Z27); EACH(0x1999999999999999, Z28)
#define TENTH(magnitude, quotient, mask) VPMULLQ Z27, magnitude, quotient; VPRORQ $1, quotient, quotient; VPCMPUQ $2, Z28, quotient, mask, mask
