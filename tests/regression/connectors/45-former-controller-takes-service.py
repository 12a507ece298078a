#!/usr/bin/env python3
"""P1: a new controller must not take the service of a StatefulSet that is in the plan (docs/sync.md).

db is migrated from a Deployment on m1 to a StatefulSet on m2. Later a Deployment named db appears on m3. control: db was always the StatefulSet.
"""
from kubernetes_cases import *


def check_service(cluster, is_migrated):
    kubernetes = Kubernetes(cluster)
    create_stateful_pod = lambda: kubernetes.create_pod("db", "m2", 0, kind="StatefulSet")
    kubernetes.create_pod("web", "m1", 0, {"depends-on": "db"})
    if is_migrated:
        kubernetes.create_pod("db", "m1", 1)
    else:
        create_stateful_pod()
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    if is_migrated:
        create_stateful_pod()
        kubernetes.delete_pod("db-1")
        kubernetes.wait_for_report()
        kubernetes.wait_until_current()
    kubernetes.create_pod("db", "m3", 2)
    status = kubernetes.wait_for_report(3)
    explanation = cluster.get_explanation("db.shop/0")
    require(" m2" in explanation and " m3" not in cluster.get_explanation("db.shop"), f"the StatefulSet has lost the service db.shop: {explanation}")
    require("both have the name db.shop" in str(status.get("set_aside")), f"the sync does not name the two workloads: {status}")
    return "the StatefulSet keeps db.shop"


run_cases({"trigger": lambda cluster: check_service(cluster, True), "control": lambda cluster: check_service(cluster, False)})
