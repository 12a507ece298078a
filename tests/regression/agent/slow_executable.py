"""An executable on a FUSE file system that delays reads, as a slow disk with an empty page cache does."""

import contextlib
import platform
import struct
import threading

from agent_cases import *

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 26, 36, 42
ROOT_NODE, FILE_NODE, PAGE_SIZE, CACHE_SECONDS, ENOSYS = 1, 2, 4096, 3600, 38


class SlowExecutable:
    """A copy of sh whose reads from first_blocked_offset on wait for release_reads.

    An execve reads the first page before its point of no return, and the last page of the data segment after it.
    With a negative offset the lookup waits, and with it the agent, before its last check.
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

    def await_release(self, offset):
        if offset >= self.first_blocked_offset:
            self.has_blocked_read.set()
            self.is_released.wait()

    def serve_read(self, request_id, offset, size):
        self.await_release(offset)
        self.send_reply(request_id, self.content[offset:offset + size])

    def serve_requests(self):
        while request := os.read(self.device, 1 << 20):
            _, opcode, request_id, node = struct.unpack_from("IIQQ", request)
            if opcode == INIT:  # protocol 7.31 with FUSE_ASYNC_READ, and without readahead
                self.send_reply(request_id, struct.pack("4I2H2I36x", 7, 31, 0, 1, 16, 16, PAGE_SIZE, 1))
            elif opcode == LOOKUP:
                self.await_release(-1)
                self.send_reply(request_id, struct.pack("4Q2I", FILE_NODE, 0, CACHE_SECONDS, CACHE_SECONDS, 0, 0) + self.pack_attributes(FILE_NODE))
            elif opcode == GETATTR:
                self.send_reply(request_id, struct.pack("Q2I", CACHE_SECONDS, 0, 0) + self.pack_attributes(node))
            elif opcode == OPEN:
                self.send_reply(request_id, bytes(16))
            elif opcode == READ:
                threading.Thread(target=self.serve_read, args=(request_id, *struct.unpack_from("QI", request, 48)), daemon=True).start()
            elif opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
                self.send_reply(request_id, error=ENOSYS)


def find_blocked_pid(machine):
    """Returns the PID of a process that waits in an execve, or None."""
    execve_number = {"x86_64": "59", "aarch64": "221"}[platform.machine()]
    for path in machine.get_process_directory(1).parent.glob("[0-9]*/syscall"):
        with contextlib.suppress(OSError):
            if path.read_text().split()[0] == execve_number:
                return int(path.parent.name)


def start_client(cluster, executable_path, service_type):
    """Starts db on m2, and on m1 its dependent client, which may use only one attempt."""
    settings = {"probe": {"exec": ["false"]}, "stop_command": ["true"]} if service_type == "external" else {}
    cluster.start([
        {"name": "db", "machines": ["m2"], "max_attempts": 1},
        {"name": "client", "type": service_type, "depends_on": ["db"], "max_attempts": 1, "command": [str(executable_path), *build_shell_command()[1:]]} | settings,
    ])
    wait_until_listed(cluster, "db", "m1")


def kill_dependency(cluster):
    send_signal(cluster.machines["m2"], cluster.list_events("db")[0]["pid"], "KILL")
    require_setup(poll_until(lambda: cluster.look_up("db") == [], 15), "db stayed in the answers")
    time.sleep(6)


def wait_for_blocked_pid(cluster):
    time.sleep(2)  # a wrapper's own execve has returned
    return require_setup(poll_until(lambda: find_blocked_pid(cluster.machines["m1"]), 20), "the launch did not block")


def require_open_grant(cluster):
    starting_count = cluster.get_status()["progress"]["instances"]["starting"]
    require(starting_count == 1, f"{starting_count} instances are starting during the execve, expected 1: {cluster.get_explanation('client/0')}")
    require_setup(not cluster.list_events("client"), "the execve was not blocked")


def require_single_run(cluster, blocked_pid):
    poll_until(lambda: cluster.list_events("client"), 10)
    time.sleep(2)
    pids = [start["pid"] for start in cluster.list_events("client")]
    require(pids == [blocked_pid], f"the command ran as PIDs {pids}, expected only {blocked_pid}")
    require(cluster.machines["m1"].get_process_directory(blocked_pid).exists(), "the running command was killed")
    return "the grant stayed open, and the blocked process ran"
