"""Keeps `lumend server` or `lumend agent` running on a host, as the shipped systemd units do."""

import contextlib
import threading

import region

DATA_DIRECTORY = "/run/disk/lumen"
_RESTART_SECONDS = 1


class Daemon:
    """The Lumen process of one boot. An exit that the harness did not cause is recorded."""

    def __init__(self, boot, lumend, record):
        self._boot = boot
        self._record = record
        self._command = [lumend, "server" if boot.host in region.NODES else "agent", DATA_DIRECTORY]
        self._restart_lock = threading.Lock()
        self._killed_process = None
        self._process = boot.start_process(self._command)
        boot.start_thread(self._restart_after_exits)

    def _restart_after_exits(self):
        while True:
            status = self._process.wait()
            if self._process is not self._killed_process and not self._boot.ended.is_set():
                self._record.write_event("daemon_exit", host=self._boot.host, status=status)
            self._boot.ended.wait(_RESTART_SECONDS)
            with self._restart_lock:
                self._process = self._boot.start_process(self._command)

    def send_signal(self, number):
        """Signals the process, if it runs."""
        self._process.send_signal(number)

    @contextlib.contextmanager
    def kill_process(self):
        """Sends SIGKILL, and delays the restart until the context exits."""
        with self._restart_lock:
            self._killed_process = self._process
            self._process.kill()
            yield
