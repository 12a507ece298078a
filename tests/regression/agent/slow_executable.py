"""An executable on a FUSE file system that delays reads, as a slow disk with an empty page cache does."""

import contextlib
import struct
import threading

from agent_cases import *

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
ROOT_NODE, FILE_NODE, PAGE_SIZE, CACHE_SECONDS, ENOSYS = 1, 2, 4096, 3600, 38


class SlowExecutable:
    """A copy of sh whose reads from first_blocked_offset on wait for release_reads.

    An execve reads the first page before its point of no return, and the last page of the data segment after it.
    """

    def __init__(self, cluster, first_blocked_offset=PAGE_SIZE):
        self.content, self.first_blocked_offset = Path(shutil.which("sh")).read_bytes(), first_blocked_offset
        self.has_blocked_read, self.is_released = threading.Event(), threading.Event()
        self.path, self.device = cluster.directory / "slow" / "sh", os.open("/dev/fuse", os.O_RDWR)
        self.path.parent.mkdir()
        options = f"fd={self.device},rootmode=40000,user_id=0,group_id=0"
        require_setup(LIBC.mount(b"slow", bytes(self.path.parent), b"fuse", 0, options.encode()) == 0, "the mount of a FUSE file system failed")
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def release_reads(self):
        self.is_released.set()

    def pack_attributes(self, node):
        mode = 0o40755 if node == ROOT_NODE else 0o100755
        return struct.pack("6Q10I", node, len(self.content), 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, PAGE_SIZE, 0)

    def send_reply(self, request_id, body=b"", error=0):
        with contextlib.suppress(FileNotFoundError):  # the request was aborted
            os.write(self.device, struct.pack("IiQ", 16 + len(body), -error, request_id) + body)

    def serve_read(self, request_id, offset, size):
        if offset >= self.first_blocked_offset:
            self.has_blocked_read.set()
            self.is_released.wait()
        self.send_reply(request_id, self.content[offset:offset + size])

    def serve_requests(self):
        while request := os.read(self.device, 1 << 20):
            _, opcode, request_id, node = struct.unpack_from("IIQQ", request)
            if opcode == INIT:  # protocol 7.31 with FUSE_ASYNC_READ, and without readahead
                self.send_reply(request_id, struct.pack("4I2H2I36x", 7, 31, 0, 1, 16, 16, PAGE_SIZE, 1))
            elif opcode == LOOKUP:
                self.send_reply(request_id, struct.pack("4Q2I", FILE_NODE, 0, CACHE_SECONDS, CACHE_SECONDS, 0, 0) + self.pack_attributes(FILE_NODE))
            elif opcode == GETATTR:
                self.send_reply(request_id, struct.pack("Q2I", CACHE_SECONDS, 0, 0) + self.pack_attributes(node))
            elif opcode == OPEN:
                self.send_reply(request_id, bytes(16))
            elif opcode == READ:
                threading.Thread(target=self.serve_read, args=(request_id, *struct.unpack_from("QI", request, 48)), daemon=True).start()
            elif opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
                self.send_reply(request_id, error=ENOSYS)
