#!/usr/bin/env python3
"""BR1, SY5: a new pod without an owner must not take the service, and its dependents, from a Deployment of the same name.

The Deployment db has pods on m1 and m2, and web depends on it. Someone runs a client on m3, as `kubectl run db` does.
namesake: that pod is named db. control: it is named client.
After a power cut only that pod and web call, so web must wait.
"""
from kubernetes_cases import *


def check_recovery(cluster, pod_name):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)
    for index in range(2):
        kubernetes.create_pod("db", f"m{index + 1}", index, container={"readinessProbe": {"tcpSocket": {"port": 5432}}})
    kubernetes.create_pod("web", "m2", 0, {"depends-on": "db"})
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", kubernetes.build_pod(pod_name, "m3") | {"metadata": {"name": pod_name}})
    status = kubernetes.wait_for_report(3)
    kubernetes.is_granted_after_power_cut("m3", f"{pod_name}.shop")
    dependent = kubernetes.start_caller("m2", "web.shop", "web-0")
    require(not poll_until(lambda: dependent.poll() == 0, 15),
            f"web was granted before any pod of the Deployment db; the sync was {status['state']}, and set aside {status.get('set_aside')}")
    return "web waits"


run_cases({"namesake": lambda cluster: check_recovery(cluster, "db"), "control": lambda cluster: check_recovery(cluster, "client")})
