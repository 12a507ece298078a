#!/usr/bin/env python3
"""SY1, BR1: `depends-on: db` must bind to the db of namespace default once the pod's own namespace has none, as in an import.

db moves from shop to default, and has a pod at all times. The control restarts the sync after the move.
"""
from kubernetes_cases import *


def check_move(cluster, is_sync_restarted):
    kubernetes = Kubernetes(cluster)
    kubernetes.send_request("PATCH", "/api/v1/namespaces/default", {"metadata": {"labels": {"lumen.example/gated": "true"}}})
    kubernetes.create_pod("db", "m1")
    kubernetes.create_pod("web", "m2", annotations={"depends-on": "db"})
    for name in ("first", "second", "third"):  # so that the removal of db.shop is not a large one
        kubernetes.create_pod(name, "m3")
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.create_pod("db", "m1", namespace="default")
    kubernetes.wait_for_report()
    kubernetes.delete_pod("db-0")
    if hold_id := kubernetes.wait_for_report().get("hold_id"):  # the removal of a hard dependency
        cluster.run_control("sync", "approve", hold_id)
    kubernetes.wait_for_report()
    if is_sync_restarted:
        kubernetes.kill_process("sync")
        kubernetes.start_sync()
    kubernetes.create_pod("first", "m3", 1)  # causes one more import
    status = kubernetes.wait_for_report(10)
    check_harness(kubernetes.has_service("db") and not kubernetes.has_service("db.shop"), f"the plan lacks the move: {status}")
    require(not kubernetes.is_granted_after_power_cut("m2", "web.shop", 15),
            f"web.shop was granted while db had no caller; the sync was {status['state']}, and set aside {status.get('set_aside')}")
    return "web.shop waits for db"


run_cases({"move": lambda cluster: check_move(cluster, False), "control": lambda cluster: check_move(cluster, True)})
