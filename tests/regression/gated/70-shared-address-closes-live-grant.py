#!/usr/bin/env python3
"""BR2, GA3: a call does not close the grant of a live caller that has the same --address, such as another service of one container or VM.

The budget holds one start at a time, and each start takes 10 s. The second caller arrives while the first is starting.
trigger: both have one address, with two ports. control: each has its own.
"""
from gated_cases import *


def check_budget(cluster, second_address):
    cluster.start([build_gated_service(name, ["m1"], start_watts=100, run_watts=10, start_estimate="10s", probe={"http": "/ready", "port": port} | FAST_PROBE)
                   for name, port in [("db", 8080), ("cache", 8081)]], domains=[{"name": "site", "budget_watts": 150}])
    machine = cluster.machines["m1"]
    machine.start_pod("db", "guest-db", "127.30.0.1", 8080, 10)
    prepare_until(lambda: cluster.list_events("db"), 60, "db has not started")
    machine.start_pod("cache", "guest-cache", second_address, 8081, 10)
    prepare_until(lambda: cluster.list_events("cache", "ready") and cluster.list_events("db", "ready"), 60, "the servers do not listen")
    time.sleep(5)
    overlap_seconds = cluster.list_events("db", "ready")[0]["seconds"] - cluster.list_events("cache")[0]["seconds"]
    require(overlap_seconds <= 0 and cluster.get_ready_count() == 2,
            f"two starts of 100 W overlapped for {max(overlap_seconds, 0):.1f} s under a budget of 150 W; {cluster.get_ready_count()} of 2 live instances are ready")
    return "one start at a time, and both are ready"


run_cases({"trigger": lambda cluster: check_budget(cluster, "127.30.0.1"), "control": lambda cluster: check_budget(cluster, "127.30.0.2")})
