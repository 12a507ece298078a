#!/usr/bin/env python3
"""A starved agent withdraws no healthy instance, and still withdraws a hung one within its bound.

m1's agent runs for 0.1 s in every 1.1 s. db on m1 answers each probe after 0.1 s, and one failure withdraws it. After 30 s it hangs.
The probes of https and redirect take several round trips.
"""
import threading
from functools import partial

from agent_cases import *

HEALTHY_SECONDS = 30
BOUND_SECONDS = 1 * (0.05 + 0.8) + 5  # failure_threshold * (interval + timeout) + 5 s
SERVER = build_python_command(r"""
import contextlib, ssl
os.chdir(environment["CASE_DIRECTORY"])
listener, context = open_listener(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("certificate.pem", "key.pem")
while True:
    connection = listener.accept()[0]
    with contextlib.suppress(OSError):
        first_byte = connection.recv(1, socket.MSG_PEEK)
        time.sleep(1000 if os.path.exists("hang") else 0.1)
        if first_byte != b"G":
            connection = context.wrap_socket(connection, server_side=True)
        status = b"302 Found\r\nLocation: /" if b" /moved " in connection.recv(4096) else b"200 OK"
        connection.sendall(b"HTTP/1.0 " + status + b"\r\nContent-Length: 0\r\n\r\n")
    connection.close()
""")


def throttle_agent(machine, is_finished):
    while not is_finished.wait(0.1):
        pause_agent(machine, 1)


def check_answers(probe, cluster):
    run_system_command(*"openssl req -x509 -newkey ed25519 -nodes -subj /CN=db -keyout key.pem -out certificate.pem".split(), cwd=cluster.directory, capture_output=True)
    cluster.start([{"name": "db", "port": 5000, "command": SERVER, "probe": probe | {"interval": "50ms", "timeout": "800ms", "failure_threshold": 1}}])
    require_setup(poll_until(lambda: cluster.look_up("db"), 90), "db is not listed")
    is_finished = threading.Event()
    throttler = threading.Thread(target=throttle_agent, args=(cluster.machines["m1"], is_finished), daemon=True)
    throttler.start()
    time.sleep(HEALTHY_SECONDS)
    withdrawal_count = cluster.machines["m1"].log_path.read_text().count("instance fails its probe")
    (cluster.directory / "hang").touch()
    hang_seconds = read_clock()
    is_withdrawn = poll_until(lambda: cluster.look_up("db", wait="0s") == [], BOUND_SECONDS, 0.05)
    listed_seconds = read_clock() - hang_seconds
    is_finished.set()
    throttler.join()
    require(withdrawal_count == 0, f"the healthy instance was withdrawn {withdrawal_count} times in {HEALTHY_SECONDS} s")
    require(is_withdrawn, f"the hung instance is listed beyond the bound of {BOUND_SECONDS} s")
    return f"no withdrawal in {HEALTHY_SECONDS} s; the hung instance left after {listed_seconds:.1f} s"


run_cases({
    "http": partial(check_answers, {"http": "/"}),
    "https": partial(check_answers, {"http": "/", "tls": True}),
    "redirect": partial(check_answers, {"http": "/moved", "like_kubelet": True}),
    "exec": partial(check_answers, {"exec": ["sh", "-c", 'test ! -e "$CASE_DIRECTORY/hang" || sleep 1000']}),
})
