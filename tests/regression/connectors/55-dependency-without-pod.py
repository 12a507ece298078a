#!/usr/bin/env python3
"""BR1: a hard edge must outlast the time between the deletion of its target's only pod and the creation of the next.

The power fails in that time. no_pod: web depends on db. namesake: the namespace default has a db too, which is ready.
control: the pod of db stays.
"""
from kubernetes_cases import *


def check_edge(cluster, trigger):
    kubernetes = Kubernetes(cluster)
    kubernetes.send_request("PATCH", "/api/v1/namespaces/default", {"metadata": {"labels": {"lumen.example/gated": "true"}}})
    kubernetes.create_pod("db", "m1", kind="StatefulSet")
    kubernetes.create_pod("web", "m2", annotations={"depends-on": "db"})
    kubernetes.create_pod("other", "m3")
    kubernetes.start_lumen()
    if trigger == "namesake":
        kubernetes.create_pod("db", "m1", namespace="default")
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    check_harness(kubernetes.has_service("db") == (trigger == "namesake"), "the plan lacks the namesake")
    if trigger != "control":
        kubernetes.delete_pod("db-0")
    status = kubernetes.wait_for_report(4)
    require(not kubernetes.is_granted_after_power_cut("m2", "web.shop", 12), f"web.shop was granted without db.shop; the sync was {status['state']}")
    if trigger == "namesake":
        check_harness(kubernetes.start_caller("m1", "db", "db-0").wait(60) == 0, "lumen wait failed")
        require(not poll_until(lambda: cluster.get_ready_count() > 1, 10), "web.shop was granted after the db of the namespace default")
    return f"web.shop waits for db.shop; the sync was {status['state']}"


run_cases({trigger: lambda cluster, trigger=trigger: check_edge(cluster, trigger) for trigger in ("no_pod", "namesake", "control")})
