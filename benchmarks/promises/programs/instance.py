"""A service instance that records its own start, readiness, hang, SIGTERM and exit: instance.py SETTINGS_JSON.

It becomes ready only once an instance of each hard dependency answers. SIGUSR1 crashes it, and SIGUSR2 makes it hang.
"""

import json
import os
import signal
import socket
import sys
import time

# A stop takes time, so that a successor that starts too early overlaps this process.
STOP_SECONDS = 0.3
DISCOVERY_ENDPOINT = ("127.0.0.1", 7480)

settings = json.loads(sys.argv[1])
with open("/proc/sys/kernel/random/boot_id") as boot_file:
    boot_id = boot_file.read().strip()
record_descriptor = os.open(settings.pop("record"), os.O_WRONLY | os.O_APPEND)
listener = socket.socket()


def write_event(kind, **fields):
    event = {"kind": kind, "time": time.clock_gettime(time.CLOCK_BOOTTIME), "boot_id": boot_id, "pid": os.getpid(), **fields}
    os.write(record_descriptor, json.dumps(event).encode() + b"\n")


def exit_process(status):
    write_event("exit", status=status)
    os._exit(status)


def handle_stop(*_):
    write_event("sigterm")
    listener.close()
    time.sleep(STOP_SECONDS)
    exit_process(128 + signal.SIGTERM)


def handle_hang(*_):
    write_event("hang")
    while True:
        signal.pause()


def fetch_body(endpoint, path):
    with socket.socket() as connection:
        connection.settimeout(1)
        connection.connect(endpoint)
        connection.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return connection.makefile("rb").read().partition(b"\r\n\r\n")[2]


def is_service_reachable(service):
    try:
        answer = json.loads(fetch_body(DISCOVERY_ENDPOINT, f"/v1/services/{service}?limit=1&wait=0s"))
        return any(fetch_body((entry["address"], entry["port"]), "/") == b"ok" for entry in answer.get("instances", []))
    except (OSError, ValueError):
        return False


def serve_requests(port):
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("0.0.0.0", port))
    listener.listen(64)
    while True:
        connection, _ = listener.accept()
        with connection:
            try:
                connection.settimeout(0.2)
                connection.recv(4096)
                connection.sendall(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok")
            except OSError:
                continue


def main():
    port = int(os.environ["LUMEN_PORT"])
    handlers = {signal.SIGTERM: handle_stop, signal.SIGUSR1: lambda *_: exit_process(1), signal.SIGUSR2: handle_hang}
    # No other event of this process may precede its start.
    signal.pthread_sigmask(signal.SIG_BLOCK, handlers)
    for number, handler in handlers.items():
        signal.signal(number, handler)
    write_event("start", machine=os.environ["LUMEN_MACHINE"], port=port, generation=int(os.environ.get("LUMEN_GENERATION", 0)),
                index=int(os.environ.get("LUMEN_INDEX", -1)), **settings["process"])
    signal.pthread_sigmask(signal.SIG_UNBLOCK, handlers)
    time.sleep(settings["seconds"])
    while not all(is_service_reachable(service) for service in settings["dependencies"]):
        time.sleep(0.2)
    # The event precedes what a probe can see, so a recorded start lies inside the interval that the ledger charges.
    write_event("ready")
    if settings["process"]["role"] in ("oneshot", "prepare"):
        exit_process(0)
    try:
        serve_requests(port)
    finally:
        exit_process(1)


main()
