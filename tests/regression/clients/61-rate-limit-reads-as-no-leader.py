#!/usr/bin/env python3
"""LI4, ST2: while a script exhausts one request class of a user, `lumen status` must not report an outage of a healthy ledger.

It may succeed, or fail with the limit as its error. The control sends the same load with another user's certificate.
"""
import threading

from cases import *
from clients import *


def check_status(cluster, path, is_same_user):
    cluster.start([{"name": "db"}], ("m1", "m2", "m3"))
    cluster.wait_for_ready_count(1)
    directory = cluster.cluster_directory / "operator" if is_same_user else next(issue_user(cluster, "reader", "read-only").glob("**/key.pem")).parent
    context, leader_address, is_limited, is_done = build_tls_context(directory), get_leader_address(cluster), threading.Event(), threading.Event()

    def send_requests():
        connection = http.client.HTTPSConnection(leader_address, 7402, context=context)
        while not is_done.is_set():
            connection.request("GET", path)
            response = connection.getresponse()
            response.read()
            if response.status == 429:
                is_limited.set()

    threads = [threading.Thread(target=send_requests, daemon=True) for _ in range(3)]
    for thread in threads:
        thread.start()
    if not is_limited.wait(60):
        raise RuntimeError("the load has not reached the limit")
    outputs = [" ".join(cluster.run_lumen("status").stdout.split()) for _ in range(20)]
    is_done.set()
    for thread in threads:
        thread.join()
    wrong_outputs = [output for output in outputs if "NO LEADER" in output or "has no current data" in output]
    require(not wrong_outputs, f"{len(wrong_outputs)} of 20 calls say: {''.join(wrong_outputs[:1])[:500]}")
    return "no call reports an outage"


run_cases({
    "health-checks": lambda cluster: check_status(cluster, "/-/ready", True),
    "reads": lambda cluster: check_status(cluster, "/v1/events", True),
    "control": lambda cluster: check_status(cluster, "/-/ready", False),
})
