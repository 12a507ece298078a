#!/usr/bin/env python3
"""SY1, SY5: a new node with the address of a deleted one does not stop all changes of the sync.

The base file declares the daemon exporter on all machines. m4 loses its power, its node is deleted, and the node m5 gets its address.
The workload cache is then created on m1. control: m5 has another address.
"""
from kubernetes_cases import *


def check_sync(cluster, address):
    kubernetes = Kubernetes(cluster, zones=["site"] * 4)
    kubernetes.create_pod("web", "m1")
    kubernetes.start_lumen(services=[{"name": "exporter", "machines": ["*"], "command": ["sleep", "1000"], "start_estimate": "1s"}])
    check_harness(poll_until(lambda: len(cluster.look_up("exporter") or []) == 4, 30), "exporter is not ready")
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    cluster.machines["m4"].cut_power()
    kubernetes.send_request("DELETE", "/api/v1/nodes/m4")
    kubernetes.wait_for_report(6)
    kubernetes.send_request("POST", "/api/v1/nodes", {
        "metadata": {"name": "m5", "labels": {ZONE_LABEL: "site"}}, "status": {"addresses": [{"type": "InternalIP", "address": address}]}})
    kubernetes.create_pod("cache", "m1")
    status = kubernetes.wait_for_report(6)
    require(status["state"] == "current", f"the sync is {status['state']}: {status.get('problem')}")
    return "the sync is current"


run_cases({"trigger": lambda cluster: check_sync(cluster, "127.25.1.4"), "control": lambda cluster: check_sync(cluster, "127.25.1.5")})
