// Runs a command as the only service of an emulated machine, with its own PID namespace and boot ID.
// Usage: machine_init BOOT_ID_FILE NICE_INCREMENT COMMAND...
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static void require_success(int result, const char *operation) {
	if (result < 0) {
		perror(operation);
		exit(2);
	}
}

// With autogroups the kernel weighs sessions, and otherwise threads, so this sets both weights.
static void change_cpu_weight(int nice_increment) {
	require_success(setsid(), "setsid");
	require_success(setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment), "setpriority");
	int autogroup = open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC);
	if (autogroup >= 0) require_success(dprintf(autogroup, "%d", nice_increment), "write /proc/self/autogroup");
}

int main(int argument_count, char **arguments) {
	if (argument_count < 4) {
		fputs("usage: machine_init BOOT_ID_FILE NICE_INCREMENT COMMAND...\n", stderr);
		return 2;
	}
	sigset_t no_signals;
	sigemptyset(&no_signals);
	sigprocmask(SIG_SETMASK, &no_signals, NULL); // The host blocks those that stop it.
	require_success(unshare(CLONE_NEWPID | CLONE_NEWNS), "unshare");
	pid_t init = fork();
	require_success(init, "fork");
	if (init > 0) return waitpid(init, NULL, 0) < 0;
	prctl(PR_SET_PDEATHSIG, SIGKILL);
	require_success(mount("proc", "/proc", "proc", 0, NULL), "mount /proc");
	require_success(mount(arguments[1], "/proc/sys/kernel/random/boot_id", NULL, MS_BIND, NULL), "bind boot_id");
	if (atoi(arguments[2])) change_cpu_weight(atoi(arguments[2]));
	for (;; sleep(1)) { // Restart=always, as in the shipped units.
		pid_t service = fork();
		if (service == 0) require_success(execv(arguments[3], arguments + 3), "execv");
		int status = 0;
		while (service > 0 && wait(&status) != service) {}
		fprintf(stderr, "level=ERROR msg=\"service exited\" status=%d\n", status);
	}
}
