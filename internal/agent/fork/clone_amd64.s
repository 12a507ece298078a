#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56

// The child keeps the program in R12 and the step in R13. It never touches the stack, which is its parent's.
TEXT ·cloneAndInterpret(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ flags+0(FP), DI
	MOVQ program+8(FP), R12
	XORL SI, SI
	LEAQ Program_pidfd(R12), DX
	LEAQ Program_usesMemory(R12), R10
	XORL R8, R8 // also the fifth argument of every call of the child
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   child
	MOVQ  AX, ret+16(FP)
	RET

child:
	MOVQ $const_entryIndex, R13

seek:
	IMULQ $step__size, R13
	ADDQ  Program_steps(R12), R13

load:
	MOVQ step_arguments(R13), DI

call:
	MOVQ step_number(R13), AX
	CMPQ AX, $const_checkPermit
	JEQ  check
	MOVQ step_arguments+8(R13), SI
	MOVQ step_arguments+16(R13), DX
	MOVQ step_arguments+24(R13), R10
	SYSCALL

judge:
	CMPQ AX, step_minResult(R13)
	JLT  fail
	INCQ DI
	CMPQ DI, step_lastArgument(R13)
	JLS  call
	ADDQ $step__size, R13
	JMP  load

check:
	IMUL3Q $1000000000, Program_now(R12), CX
	ADDQ   Program_now+8(R12), CX
	MOVQ   Program_permit(R12), AX
	SUBQ   CX, AX
	JMP    judge

fail:
	NEGL AX
	MOVL AX, Program_failure+Message_Errno(R12)
	MOVL step_stage(R13), AX
	MOVL AX, Program_failure+Message_Stage(R12)
	MOVQ step_failureIndex(R13), R13
	JMP  seek
