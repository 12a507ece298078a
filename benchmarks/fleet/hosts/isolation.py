"""Namespaces and kernel settings. A host's processes and mounts end with it, and the last fleet to end restores kernel.pid_max."""

import contextlib
import ctypes
import fcntl
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

from common import EXIT_ERROR, RUN_DIRECTORY, run_command

CLONE_NEWNS, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x20000000, 0x40000000
PR_SET_PDEATHSIG = 1
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
PID_MAX_PATH, HIGHEST_PID_MAX = Path("/proc/sys/kernel/pid_max"), 4194304
LIBC = ctypes.CDLL(None, use_errno=True)


def unshare(flags: int) -> None:
    if LIBC.unshare(flags):
        raise OSError(ctypes.get_errno(), f"unshare with flags {flags:#x}: {os.strerror(ctypes.get_errno())}")


def set_parent_death_signal(signal_number: int) -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal_number)


def enter_private_network() -> None:
    unshare(CLONE_NEWNET)
    run_command("ip", "link", "set", "lo", "up")


@contextlib.contextmanager
def raise_pid_max() -> Iterator[None]:
    """Each user holds a shared lock on the file with the original value. A mutex orders their arrivals and departures."""
    original_path = Path("/run/lumen-fleet.pid_max")
    with open("/run/lumen-fleet.lock", "a") as mutex:
        fcntl.flock(mutex, fcntl.LOCK_EX)
        if not original_path.exists():
            original_path.write_text(PID_MAX_PATH.read_text())
        with open(original_path) as original:
            fcntl.flock(original, fcntl.LOCK_SH)
            try:
                PID_MAX_PATH.write_text(str(HIGHEST_PID_MAX))
                fcntl.flock(mutex, fcntl.LOCK_UN)
                yield
            finally:
                fcntl.flock(mutex, fcntl.LOCK_EX)
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(original, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    original_path.unlink()
                    if int(PID_MAX_PATH.read_text()) == HIGHEST_PID_MAX:  # Another program's later change stays.
                        PID_MAX_PATH.write_text(original.read())
                fcntl.flock(original, fcntl.LOCK_UN)
                fcntl.flock(mutex, fcntl.LOCK_UN)


def run_as_init(function: Callable[[], None]) -> int:
    """Runs function as PID 1 of a new namespace, with a private /run, and returns its exit status once all its processes have ended.

    STOP_SIGNALS are forwarded to function, where they are blocked: it must take them with signal.sigtimedwait.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS | {signal.SIGCHLD})
    unshare(CLONE_NEWPID)
    if pid := os.fork():
        while True:
            if signal.sigwait(STOP_SIGNALS | {signal.SIGCHLD}) in STOP_SIGNALS:
                os.kill(pid, signal.SIGTERM)
            elif (result := os.waitpid(pid, os.WNOHANG))[0]:
                return os.waitstatus_to_exitcode(result[1])
    exit_status = EXIT_ERROR
    try:
        set_parent_death_signal(signal.SIGKILL)
        unshare(CLONE_NEWNS)
        run_command("mount", "--make-rprivate", "/")
        run_command("mount", "-t", "proc", "proc", "/proc")
        run_command("mount", "-t", "tmpfs", "tmpfs", RUN_DIRECTORY.parent)
        RUN_DIRECTORY.mkdir()
        function()
        exit_status = 0
    except Exception:
        traceback.print_exc()
    finally:
        sys.stdout.flush()
        os._exit(exit_status)


def wait_for_stop(timeout_seconds: float) -> bool:
    """Returns whether a stop signal arrived within timeout_seconds."""
    return signal.sigtimedwait(STOP_SIGNALS, max(0, timeout_seconds)) is not None
