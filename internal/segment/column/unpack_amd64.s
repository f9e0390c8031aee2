#include "go_asm.h"
#include "textflag.h"

// UNPACK stores four numbers at target, from the pairs of residuals at the addresses low and high.
#define UNPACK(low, high, byteIndexes, shifts, target) \
	VMOVDQU     low, X7;             \
	VINSERTI128 $1, high, Y7, Y7;    \
	VPSHUFB     byteIndexes, Y7, Y7; \
	VPSRLVQ     shifts, Y7, Y7;      \
	VPAND       Y4, Y7, Y7;          \
	VPSRLQ      $32, Y7, Y8;         \
	VPMULUDQ    Y6, Y7, Y7;          \
	VPMULUDQ    Y6, Y8, Y8;          \
	VPSLLQ      $32, Y8, Y8;         \
	VPADDQ      Y5, Y7, Y7;          \
	VPADDQ      Y8, Y7, Y7;          \
	VMOVDQU     Y7, target

// func unpackAVX2(numbers []uint64, stored []byte, plan *unpackPlan, base, divisor uint64)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-72
	MOVQ         numbers_base+0(FP), DI
	MOVQ         numbers_len+8(FP), CX
	MOVQ         stored_base+24(FP), SI
	MOVQ         plan+48(FP), AX
	VMOVDQU      unpackPlan_byteIndexes(AX), Y0
	VMOVDQU      (unpackPlan_byteIndexes+32)(AX), Y1
	VMOVDQU      unpackPlan_shifts(AX), Y2
	VMOVDQU      (unpackPlan_shifts+32)(AX), Y3
	VPBROADCASTQ unpackPlan_mask(AX), Y4
	VPBROADCASTQ base+56(FP), Y5
	VPBROADCASTQ divisor+64(FP), Y6
	MOVQ         (unpackPlan_pairOffsets+8)(AX), R8
	MOVQ         (unpackPlan_pairOffsets+16)(AX), R9
	MOVQ         (unpackPlan_pairOffsets+24)(AX), R10
	MOVQ         unpackPlan_width(AX), DX

next:
	UNPACK((SI), (SI)(R8*1), Y0, Y2, (DI))
	UNPACK((SI)(R9*1), (SI)(R10*1), Y1, Y3, 32(DI))
	ADDQ DX, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JGT  next
	VZEROUPPER
	RET
