#!/usr/bin/env python3
"""SY4: removals count from the largest size within the window, also across the approval of one hard dependency's removal.

Of 42 pods, 8 are deleted, then that of db, and then 9. The operator approves only a hold that names nothing but db.
control: web does not depend on db.
"""
from kubernetes_cases import *


def check_window(cluster, annotations):
    kubernetes = Kubernetes(cluster)
    kubernetes.create_pod("db", "m1")
    kubernetes.create_pod("web", "m2", annotations=annotations)
    for number in range(40):
        kubernetes.create_pod("worker", "m3", number)
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_until_current()

    def delete_pods(names):
        for name in names:
            kubernetes.delete_pod(name)
        return kubernetes.wait_for_report(3)

    check_harness(delete_pods(f"worker-{number}" for number in range(8))["state"] == "current", "the first removal is held")
    status = delete_pods(["db-0"])
    if "a hard dependency" in status.get("problem", ""):
        cluster.run_control("sync", "approve", status["hold_id"])
    kubernetes.wait_until_current()
    status = delete_pods(f"worker-{number}" for number in range(8, 17))
    require(status["state"] == "held", f"18 of 42 instances were removed within a minute, and the sync is {status['state']}")
    return status["problem"]


run_cases({"trigger": lambda cluster: check_window(cluster, {"depends-on": "db"}), "control": lambda cluster: check_window(cluster, None)})
