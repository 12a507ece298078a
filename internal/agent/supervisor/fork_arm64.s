#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 220

// The child keeps the program in R19, the step in R20 and its first argument in R21. It never touches the stack, which is its parent's.
TEXT ·cloneAndInterpret(SB), NOSPLIT|NOFRAME, $0-24
	MOVD flags+0(FP), R0
	MOVD program+8(FP), R19
	MOVD ZR, R1
	ADD  $childProgram_pidfd, R19, R2
	MOVD ZR, R3
	ADD  $childProgram_usesMemory, R19, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	MOVD $const_entryIndex, R20

seek:
	MOVD $childStep__size, R1
	MUL  R1, R20
	MOVD childProgram_steps(R19), R1
	ADD  R1, R20

load:
	MOVD childStep_arguments(R20), R21

call:
	MOVD childStep_number(R20), R8
	CMP  $const_checkPermit, R8
	BEQ  check
	MOVD R21, R0
	MOVD childStep_arguments+8(R20), R1
	MOVD childStep_arguments+16(R20), R2
	MOVD childStep_arguments+24(R20), R3
	SVC

judge:
	MOVD childStep_minResult(R20), R1
	CMP  R1, R0
	BLT  fail
	ADD  $1, R21
	MOVD childStep_lastArgument(R20), R1
	CMP  R1, R21
	BLS  call
	ADD  $childStep__size, R20
	B    load

check:
	MOVD childProgram_now(R19), R1
	MOVD $1000000000, R2
	MUL  R2, R1
	MOVD childProgram_now+8(R19), R2
	ADD  R2, R1
	MOVD childProgram_permit(R19), R0
	SUB  R1, R0
	B    judge

fail:
	NEG  R0, R0
	MOVW R0, childProgram_failure+childMessage_Errno(R19)
	MOVW childStep_stage(R20), R0
	MOVW R0, childProgram_failure+childMessage_Stage(R19)
	MOVD childStep_failureIndex(R20), R20
	B    seek
