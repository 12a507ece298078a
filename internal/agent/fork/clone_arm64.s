#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 220

// The child keeps the program in R19, the step in R20 and its first argument in R21. It never touches the stack, which is its parent's.
TEXT ·cloneAndInterpret(SB), NOSPLIT|NOFRAME, $0-24
	MOVD flags+0(FP), R0
	MOVD program+8(FP), R19
	MOVD ZR, R1
	ADD  $Program_pidfd, R19, R2
	MOVD ZR, R3
	ADD  $Program_usesMemory, R19, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	MOVD ZR, R4 // the fifth argument of every call
	MOVD $const_entryIndex, R20

seek:
	MOVD $step__size, R1
	MUL  R1, R20
	MOVD Program_steps(R19), R1
	ADD  R1, R20

load:
	MOVD step_arguments(R20), R21

call:
	MOVD step_number(R20), R8
	CMP  $const_checkPermit, R8
	BEQ  check
	MOVD R21, R0
	MOVD step_arguments+8(R20), R1
	MOVD step_arguments+16(R20), R2
	MOVD step_arguments+24(R20), R3
	SVC

judge:
	MOVD step_minResult(R20), R1
	CMP  R1, R0
	BLT  fail
	ADD  $1, R21
	MOVD step_lastArgument(R20), R1
	CMP  R1, R21
	BLS  call
	ADD  $step__size, R20
	B    load

check:
	MOVD Program_now(R19), R1
	MOVD $1000000000, R2
	MUL  R2, R1
	MOVD Program_now+8(R19), R2
	ADD  R2, R1
	MOVD Program_permit(R19), R0
	SUB  R1, R0
	B    judge

fail:
	NEG  R0, R0
	MOVW R0, Program_failure+Message_Errno(R19)
	MOVW step_stage(R20), R0
	MOVW R0, Program_failure+Message_Stage(R19)
	MOVD step_failureIndex(R20), R20
	B    seek
