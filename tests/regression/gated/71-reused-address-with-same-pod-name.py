#!/usr/bin/env python3
"""BR6: a deleted pod does not become ready when a pod of another namespace gets its address.

The shipped policy's caller ID is the pod's name, without its namespace.
trigger: the new pod of db.test is also named db-0. control: it is named db-1.
"""
from gated_cases import *

PROBE = {"http": "/ready", "port": 8080} | FAST_PROBE


def check_answer(cluster, new_pod_name):
    cluster.start([build_gated_service("db.shop", ["m1"], port=5432, probe=PROBE), build_gated_service("db.test", ["m1"], probe=PROBE)])
    machine = cluster.machines["m1"]
    pods = [machine.start_pod("db.shop", "db-0", "127.30.0.1", 8080), machine.start_pod("db.test", new_pod_name, "127.30.0.2", 8080)]
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    for pod in pods:
        kill_process(pod)
    prepare_ready_count(cluster, 0)
    machine.start_pod("db.test", new_pod_name, "127.30.0.1", 8080)
    time.sleep(12)
    require(not cluster.look_up("db.shop", wait="3s"), "discovery lists db.shop, which has no process")
    return "db.shop is not listed"


run_cases({"trigger": lambda cluster: check_answer(cluster, "db-0"), "control": lambda cluster: check_answer(cluster, "db-1")})
