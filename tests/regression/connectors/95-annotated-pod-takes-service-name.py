#!/usr/bin/env python3
"""BR1, SY5: the first pod of a rollout that adds lumen.example/service must not take the service from the other pods.

db is a StatefulSet of three pods with min_ready 3, and the admission policy makes each wait for db.shop. web depends on it.
annotated: db-2 is replaced by a pod whose annotation names that same service. control: its successor has no annotation.
After a power cut only db-2 and web call, so web must wait. Then db-0 calls, and must be granted.
"""
from kubernetes_cases import *


def check_recovery(cluster, annotations):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)
    for index in range(3):
        kubernetes.create_pod("db", f"m{index + 1}", index, kind="StatefulSet")
    kubernetes.create_pod("web", "m2", 0, {"depends-on": "db"})
    kubernetes.start_lumen(services=[{"name": "db.shop", "min_ready": 3}])
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.delete_pod("db-2")
    kubernetes.create_pod("db", "m3", 2, annotations, "StatefulSet")
    status = kubernetes.wait_for_report(3)
    check_harness(kubernetes.is_granted_after_power_cut("m3", "db.shop"), "db-2 has no grant")
    dependent = kubernetes.start_caller("m2", "web.shop", "web-0")
    has_dependent_started = bool(poll_until(lambda: dependent.poll() == 0, 10))
    sibling = kubernetes.start_caller("m1", "db.shop", "db-0")
    has_sibling_started = bool(poll_until(lambda: sibling.poll() == 0, 15))
    require(has_sibling_started and not has_dependent_started,
            f"web was granted with 1 of 3 pods of db: {has_dependent_started}; db-0 was granted: {has_sibling_started}; "
            f"the sync was {status['state']}, and set aside {status.get('set_aside')}")
    return "web waits, and db-0 was granted"


run_cases({"annotated": lambda cluster: check_recovery(cluster, {"service": "db.shop"}), "control": lambda cluster: check_recovery(cluster, None)})
