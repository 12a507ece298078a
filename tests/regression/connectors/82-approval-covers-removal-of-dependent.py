#!/usr/bin/env python3
"""SY4: `lumen sync approve ID` applies only the removal that had that ID.

As connectors/19, but web.second depends on web.first, so the held change also removes that edge. The control has no edge.
"""
from kubernetes_cases import *


def check_approval(cluster, has_edge):
    kubernetes = Kubernetes(cluster)
    for namespace in ("first", "second"):
        kubernetes.create_namespace(namespace)
        annotations = {"depends-on": "web.first"} if has_edge and namespace == "second" else None
        for number in range(12):
            kubernetes.create_pod("web", "m1", number, annotations, namespace=namespace)
    kubernetes.create_pod("other", "m2")
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_for_report()

    def set_label(namespace, value):
        kubernetes.send_request("PATCH", f"/api/v1/namespaces/{namespace}", {"metadata": {"labels": {"lumen.example/gated": value}}})

    set_label("first", "false")
    hold = kubernetes.wait_for_report()
    check_harness("web.first" in hold.get("problem", ""), f"no hold: {hold}")
    kubernetes.kill_process("sync")
    set_label("first", "true")
    set_label("second", "false")
    kubernetes.start_sync()
    kubernetes.wait_for_report()
    cluster.run_lumen("sync", "approve", hold["hold_id"], "--reason", "first has moved")
    status = kubernetes.wait_for_report(3)
    require(kubernetes.has_service("web.second"), f"the approval of {hold['problem']!r} has removed web.second; state {status['state']}")
    return f"state {status['state']}"


run_cases({"edge": lambda cluster: check_approval(cluster, True), "control": lambda cluster: check_approval(cluster, False)})
