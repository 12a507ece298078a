#!/usr/bin/env python3
"""G5, HA1: a healthy pod that starts before the plan knows its probe must become ready.

A rollout moves the probe to another port, and the plan still has the old one. trigger: a recovery grants the pod. control: it starts after the handover.
"""
from gated_cases import *


def check_readiness(cluster, is_granted):
    cluster.start([build_gated_service("db", ["m1"], probe={"http": "/ready", "port": 8080, "from_pod": True} | FAST_PROBE, start_watts=100, run_watts=10)])
    prepare_until(lambda: cluster.get_progress().get("machines", {}).get("confirmed") == 2, 60, "the machines are not confirmed")
    if not is_granted:
        hand_over(cluster, "--force")
    os.environ["LUMEN_POD_PROBES"] = json.dumps({"containers": [{"readinessProbe": {"httpGet": {"path": "/ready", "port": 9090}}}]})
    cluster.machines["m1"].start_pod("db", "db-b-aaaaa", "127.30.1.1", 9090, has_sandbox=True)
    prepare_until(lambda: is_listening("127.30.1.1", 9090), 60, "the pod has not started")
    is_listed = poll_until(lambda: cluster.look_up("db"), int(os.environ.get("STALL_SECONDS", 20)), 1)
    require(is_listed, f"the healthy pod is not listed, and draws {cluster.get_progress()['domains'][0]['draw_watts']} W: {cluster.get_explanation('db/0')[:700]}")
    return "the pod is listed"


run_cases({"trigger": lambda cluster: check_readiness(cluster, True), "control": lambda cluster: check_readiness(cluster, False)})
