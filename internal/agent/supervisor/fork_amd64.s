#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56

// The child keeps the program in R12 and the step in R13. It never touches the stack, which is its parent's.
TEXT ·cloneAndInterpret(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ flags+0(FP), DI
	MOVQ program+8(FP), R12
	XORL SI, SI
	LEAQ childProgram_pidfd(R12), DX
	LEAQ childProgram_usesMemory(R12), R10
	XORL R8, R8
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   child
	MOVQ  AX, ret+16(FP)
	RET

child:
	MOVQ $const_entryIndex, R13

seek:
	IMULQ $childStep__size, R13
	ADDQ  childProgram_steps(R12), R13

load:
	MOVQ childStep_arguments(R13), DI

call:
	MOVQ childStep_number(R13), AX
	CMPQ AX, $const_checkPermit
	JEQ  check
	MOVQ childStep_arguments+8(R13), SI
	MOVQ childStep_arguments+16(R13), DX
	MOVQ childStep_arguments+24(R13), R10
	SYSCALL

judge:
	CMPQ AX, childStep_minResult(R13)
	JLT  fail
	INCQ DI
	CMPQ DI, childStep_lastArgument(R13)
	JLS  call
	ADDQ $childStep__size, R13
	JMP  load

check:
	IMUL3Q $1000000000, childProgram_now(R12), CX
	ADDQ   childProgram_now+8(R12), CX
	MOVQ   childProgram_permit(R12), AX
	SUBQ   CX, AX
	JMP    judge

fail:
	NEGL AX
	MOVL AX, childProgram_failure+childMessage_Errno(R12)
	MOVL childStep_stage(R13), AX
	MOVL AX, childProgram_failure+childMessage_Stage(R12)
	MOVQ childStep_failureIndex(R13), R13
	JMP  seek
