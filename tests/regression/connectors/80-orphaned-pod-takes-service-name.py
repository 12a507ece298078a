#!/usr/bin/env python3
"""SY5, G5: one pod that loses its owner must not take the service name from the other pods of its workload.

web has a pod on each of m1, m2 and m3, and the admission policy makes each wait for web.shop.
orphan: the pod on m3 loses its owner, as after `kubectl label pod web-2 app-`. control: it keeps its owner.
"""
from kubernetes_cases import *


def check_recovery(cluster, is_orphaned):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)
    for index in range(3):
        kubernetes.create_pod("web", f"m{index + 1}", index)
    kubernetes.start_lumen()
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    if is_orphaned:
        kubernetes.send_request("PATCH", "/api/v1/namespaces/shop/pods/web-2", {"metadata": {"ownerReferences": None}})
    status = kubernetes.wait_for_report(3)
    kubernetes.import_manifest()
    instances = Path("region/instances.csv").read_text().split()[1:]
    require(kubernetes.is_granted_after_power_cut("m1", "web.shop", 20),
            f"the unchanged pod on m1 has no grant 20 s after a power cut; instances: {instances}; the sync was {status['state']}, and set aside {status.get('set_aside')}")
    return f"the pod on m1 was granted; instances: {instances}"


run_cases({"orphan": lambda cluster: check_recovery(cluster, True), "control": lambda cluster: check_recovery(cluster, False)})
