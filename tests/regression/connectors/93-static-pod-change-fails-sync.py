#!/usr/bin/env python3
"""SY5: one change of a static pod, or one namesake of it, must not stop all changes of the sync.

A recovery grants the static pod proxy on m1. After the handover and the change, the workload mail is created.
move: proxy moves to m2. daemon_set: a DaemonSet named proxy replaces it. control: proxy gets a second pod on m2.
"""
import socket

from kubernetes_cases import *


def create_static_pod(kubernetes, node):
    pod = kubernetes.build_pod(node, node, kind="Node", container={"ports": [{"containerPort": 8080}]}, hostNetwork=True)
    pod["metadata"]["name"] = f"proxy-{node}"
    kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", pod)


def check_sync(cluster, change):
    kubernetes = Kubernetes(cluster)
    kubernetes.create_pod("web", "m1")
    create_static_pod(kubernetes, "m1")
    kubernetes.start_lumen()
    kubernetes.reboot_hosts()
    machine = cluster.machines["m1"]
    subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    check_harness(poll_until(lambda: cluster.get_progress().get("instances", {}).get("starting"), 60), "proxy.shop has no grant")
    listener = socket.create_server(("127.25.1.1", 8080), backlog=1024)
    check_harness(poll_until(lambda: cluster.look_up("proxy.shop"), 60), "proxy.shop is not ready")
    cluster.run_control("handover", "--force")
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    if change != "control":
        listener.close()
        kubernetes.delete_pod("proxy-m1")
    if change == "daemon_set":
        kubernetes.create_pod("proxy", "m1", kind="DaemonSet")
    else:
        create_static_pod(kubernetes, "m2")
    kubernetes.create_pod("mail", "m3")
    status = kubernetes.wait_for_report(30)
    require(kubernetes.has_service("mail.shop"), f"the plan lacks mail.shop; the sync is {status['state']}: {status.get('problem')}")
    is_followed = lambda: not kubernetes.get_sync_status().get("set_aside_count", 1)
    require(poll_until(is_followed, 30), f"the plan keeps the former pod: {kubernetes.get_sync_status()}")
    return "the plan has mail.shop, and the new pod"


run_cases({change: lambda cluster, change=change: check_sync(cluster, change) for change in ("move", "daemon_set", "control")})
