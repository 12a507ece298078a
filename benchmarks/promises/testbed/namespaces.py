"""The Linux namespace calls that Python 3.11 lacks."""

import concurrent.futures
import ctypes
import os
import subprocess

MOUNT, PID, NETWORK = 0x20000, 0x20000000, 0x40000000

_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result, operation):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{operation}: {os.strerror(ctypes.get_errno())}")


def _call_in_thread(enter_namespaces, function):
    # Network and PID namespaces belong to a thread, so a temporary one leaves the caller's unchanged.
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(enter_namespaces).result()
        return executor.submit(function).result()


def isolate_process():
    """Gives this process, which must have one thread, private mounts and a network without any route out."""
    _check_result(_libc.unshare(MOUNT | NETWORK), "unshare")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def call_in_new_namespaces(function):
    """Returns the result of `function`, whose first child process begins new PID and network namespaces."""
    return _call_in_thread(lambda: _check_result(_libc.unshare(PID | NETWORK), "unshare"), function)


def call_in_namespaces(pidfd, function):
    """Returns the result of `function`, whose sockets and child processes are in the namespaces of the process `pidfd`."""
    return _call_in_thread(lambda: _check_result(_libc.setns(pidfd, PID | NETWORK), "setns"), function)
