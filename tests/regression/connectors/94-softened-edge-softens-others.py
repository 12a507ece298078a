#!/usr/bin/env python3
"""SY5, BR1: an edge that the sync has made soft must not cost other services their hard edges.

web depends on db. db then gets a wrong annotation with an edge to web, which the sync makes soft.
recreated: the pod of db is absent for one round. web -> db is then soft for good, also after the pod has returned.
new-workload: web gets an edge to a new workload, cache, which depends on db. Neither edge closes a cycle of the plan's hard edges.
control: the pod of db is absent for one round, and has no wrong annotation.
After a power cut only the dependent calls, and must wait for db.
"""
from kubernetes_cases import *


def check_edge(cluster, variant):
    kubernetes = Kubernetes(cluster)
    annotations = {"start-estimate": "5m"}
    for name in ("db", "other", "third"):
        kubernetes.create_pod(name, "m1", 0, annotations, "StatefulSet")
    kubernetes.create_pod("web", "m2", 0, {"depends-on": "db"})
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_for_report()

    def set_dependencies(pod_name, value):
        kubernetes.send_request("PATCH", f"/api/v1/namespaces/shop/pods/{pod_name}", {"metadata": {"annotations": {"lumen.example/depends-on": value}}})

    if variant != "control":
        annotations["depends-on"] = "web"
        set_dependencies("db-0", "web")
        kubernetes.wait_for_report(3)
    if variant == "new-workload":
        set_dependencies("web-0", "db,cache")
        kubernetes.create_pod("cache", "m2", 0, {"depends-on": "db"})
    else:
        kubernetes.delete_pod("db-0")
        kubernetes.wait_for_report()
        kubernetes.create_pod("db", "m1", 0, annotations, "StatefulSet")
    status = kubernetes.wait_for_report(5)
    dependent = "cache.shop" if variant == "new-workload" else "web.shop"
    require(not kubernetes.is_granted_after_power_cut("m2", dependent, 20),
            f"{dependent} was granted although db.shop has not started; the sync was {status['state']}, and set aside {status.get('set_aside')}")
    return f"{dependent} waits for db.shop; set aside {status.get('set_aside')}"


run_cases({variant: lambda cluster, variant=variant: check_edge(cluster, variant) for variant in ("recreated", "new-workload", "control")})
