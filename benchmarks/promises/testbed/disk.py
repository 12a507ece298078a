"""A host's ext4 file system, on a loop device over an image that the harness creates."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time

_IMAGE_BYTES = 384 << 20
_EXT4_IOC_SHUTDOWN = 0x8004587D
_SHUTDOWN_WITHOUT_FLUSH = struct.pack("I", 2)
# The thaw follows the end of standard input, so it also happens if the harness is killed.
_FREEZE_SCRIPT = "trap '' HUP INT TERM PIPE; fsfreeze --freeze . || exit; echo frozen; read -r _; fsfreeze --unfreeze ."


def create_image(image_path, source_directory):
    """Creates a sparse image that holds the content of `source_directory`."""
    with open(image_path, "xb") as image:
        image.truncate(_IMAGE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "4096", "-J", "size=4", "-d", source_directory, image_path], check=True)


class Disk:
    """The file system of `image_path`, mounted at `mount_path` for one boot."""

    def __init__(self, image_path, mount_path):
        self._image_path = image_path
        self._descriptor = os.open(mount_path, os.O_RDONLY | os.O_DIRECTORY)
        self._path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        # The operations below must never reach another file system.
        if os.fstat(self._descriptor).st_dev != os.stat(self._find_device()).st_rdev:
            raise RuntimeError(f"{mount_path} is not the file system of {image_path}")

    def _find_device(self):
        command = ["losetup", "--noheadings", "--output", "NAME", "--associated", self._image_path]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    @contextlib.contextmanager
    def freeze_writes(self):
        """Blocks every write, from the entry of the context to its exit."""
        with subprocess.Popen(["sh", "-c", _FREEZE_SCRIPT], cwd=self._path, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              start_new_session=True) as freezer:
            if not freezer.stdout.readline():
                raise RuntimeError(f"fsfreeze failed for {self._image_path}")
            yield

    @contextlib.contextmanager
    def fill_space(self):
        """Allocates every free block to a file without a name, which no later boot can inherit."""
        filler = os.open(self._path, os.O_TMPFILE | os.O_WRONLY)
        try:
            length = _IMAGE_BYTES
            while length >= 1024:
                try:
                    os.posix_fallocate(filler, os.fstat(filler).st_size, length)
                except OSError:
                    length //= 2
            yield
        finally:
            os.close(filler)

    def fail_writes(self):
        """Discards what is not synced, and fails all I/O until the next boot."""
        fcntl.ioctl(self._descriptor, _EXT4_IOC_SHUTDOWN, _SHUTDOWN_WITHOUT_FLUSH)

    def release_device(self):
        """Waits until the kernel has unmounted the file system. The host's processes must have ended."""
        os.close(self._descriptor)
        while self._find_device():
            time.sleep(0.1)
