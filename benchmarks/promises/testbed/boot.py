"""One boot of a host: its own network, PID and mount namespaces, boot ID and mounted disk."""

import contextlib
import os
import pathlib
import subprocess
import threading
import uuid

import region
from testbed import disk, namespaces


class BootEndedError(Exception):
    """The host has lost power."""


class Boot:
    """Powers `host` on. The output of its processes goes to `log_file`."""

    def __init__(self, host, image_path, log_file):
        self.host = host
        self.boot_id = str(uuid.uuid4())
        self.ended = threading.Event()
        self._log_file = log_file
        self._lock = threading.RLock()
        self._children = []
        command = ["unshare", "--mount-proc", "sh", region.PROGRAM_DIRECTORY / "init.sh", self.boot_id, image_path]
        self._init = namespaces.call_in_new_namespaces(lambda: subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not self._init.stdout.readline():
            raise RuntimeError(f"init.sh of {host} exited with status {self._init.wait()}")
        self.pid = self._init.pid
        self._pidfd = os.pidfd_open(self.pid)
        # This keeps the link in existence after a power cut, until the harness deletes it.
        self._network_descriptor = os.open(f"/proc/{self.pid}/ns/net", os.O_RDONLY)
        self.run_directory = pathlib.Path(f"/proc/{self.pid}/root/run")
        self.disk = disk.Disk(image_path, self.run_directory / "disk")

    def call_inside(self, function):
        """Returns the result of `function` in the host's network and PID namespaces. No power cut interrupts it."""
        with self._lock:
            if self.ended.is_set():
                raise BootEndedError(self.host)
            return namespaces.call_in_namespaces(self._pidfd, function)

    def start_process(self, command, environment=None):
        """Starts `command` on the host. `nsenter` does not fork for a mount namespace, so the result is the command's own process."""
        command = ["nsenter", "--target", str(self.pid), "--mount", *command]
        environment = {"PATH": os.environ["PATH"], **(environment or {})}
        with self._lock:
            process = self.call_inside(lambda: subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=self._log_file,
                                                                stderr=self._log_file, start_new_session=True))
            self._children.append(process)
        return process

    def start_thread(self, function, *arguments):
        """Runs `function` in a thread, which the end of the boot may interrupt."""
        def run_until_power_cut():
            with contextlib.suppress(BootEndedError):
                function(*arguments)
        threading.Thread(target=run_until_power_cut, daemon=True).start()

    def cut_power(self):
        """Kills every process of the host, and discards its unsynced writes."""
        with self._lock:
            self.ended.set()
        self._init.kill()
        self.disk.fail_writes()

    def release_resources(self):
        """Waits, after `cut_power`, until the host can boot again."""
        # The first process of a PID namespace exits only after all others have been reaped.
        for process in self._children:
            process.wait()
        self._init.communicate()
        os.close(self._pidfd)
        os.close(self._network_descriptor)
        self.disk.release_device()
