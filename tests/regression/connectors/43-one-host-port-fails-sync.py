#!/usr/bin/env python3
"""SY5: one pod whose host port differs from the port in the base file must be set aside while the rest applies.

The base file gives web the port 8001. A pod of web with the host port 8002 is created, and then the workload mail.
control: that pod has the host port 8001.
"""
from kubernetes_cases import *


def check_sync(cluster, new_port):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)
    kubernetes.create_pod("web", "m1", container={"ports": [{"containerPort": 8080, "hostPort": 8001}]})
    kubernetes.start_lumen(services=[{"name": "web.shop", "port": 8001}])
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.create_pod("web", "m2", 1, container={"ports": [{"containerPort": 8080, "hostPort": new_port}]})
    kubernetes.create_pod("mail", "m3")
    status = kubernetes.wait_for_report(4)
    require(kubernetes.has_service("mail.shop"), f"the plan lacks mail.shop; the sync is {status['state']}: {status.get('problem')}")
    return "the plan has mail.shop"


run_cases({"trigger": lambda cluster: check_sync(cluster, 8002), "control": lambda cluster: check_sync(cluster, 8001)})
