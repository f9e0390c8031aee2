#include "textflag.h"

// MARK stores the 16 bits for the bytes from offset 16*index on.
#define MARK(index) \
	MOVOU    (16*index)(SI), X1; \
	PMAXUB   X0, X1;             \
	PCMPEQB  X0, X1;             \
	PMOVMSKB X1, AX;             \
	MOVW     AX, (2*index)(DI)

// func markChunks(marks, data []byte, limit byte)
TEXT ·markChunks(SB), NOSPLIT, $0-49
	MOVQ    marks_base+0(FP), DI
	MOVQ    data_base+24(FP), SI
	MOVQ    data_len+32(FP), CX
	MOVBLZX limit+48(FP), AX
	IMULL   $0x01010101, AX
	MOVD    AX, X0
	PSHUFD  $0, X0, X0

next:
	MARK(0)
	MARK(1)
	MARK(2)
	MARK(3)
	ADDQ $64, SI
	ADDQ $8, DI
	SUBQ $64, CX
	JGT  next
	RET
