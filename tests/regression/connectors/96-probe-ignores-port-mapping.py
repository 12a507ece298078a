#!/usr/bin/env python3
"""BR1, BR6, G5: a pod that maps the host port 8001 to its port 8080 serves at MACHINE:8001 and POD:8080, and must be probed at one of them.

static: a healthy static pod. static_down: that pod does not run, and another program listens at MACHINE:8080.
base_probe: a healthy gated pod, to which the base file gives a probe without a port. control: that pod with its imported probe.
"""
import socket

from kubernetes_cases import *

MACHINE_ADDRESS, POD_ADDRESS = "127.25.1.1", "127.25.3.1"
CONTAINER = {"ports": [{"containerPort": 8080, "hostPort": 8001}], "readinessProbe": {"tcpSocket": {"port": 8080}}}


def check_probe(cluster, kind, is_running=True, **service):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)
    pod = kubernetes.build_pod("store", "m1", "m1", kind=kind, container=CONTAINER)
    pod = kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", pod)
    kubernetes.start_lumen(services=[{"name": "store.shop"} | service])
    kubernetes.reboot_hosts()
    machine = cluster.machines["m1"]
    subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for container in pod["spec"].get("initContainers", []):
        port_flag = next(flag for flag in container["command"] if flag.startswith("--port="))
        check_harness(kubernetes.start_caller("m1", "store.shop", "store-m1", port_flag, f"--address={POD_ADDRESS}").wait(60) == 0, "lumen wait failed")
    endpoints = [(MACHINE_ADDRESS, 8001), (POD_ADDRESS, 8080)] if is_running else [(MACHINE_ADDRESS, 8080)]
    listeners = [socket.create_server(endpoint, backlog=1024) for endpoint in endpoints]
    listed = poll_until(lambda: cluster.look_up("store.shop"), 25)
    require(bool(listed) == is_running, f"discovery lists {listed}, with listeners at {endpoints}: {cluster.get_explanation('store.shop/0')[:400]}")
    return f"discovery lists {listed}, with {len(listeners)} listeners"


run_cases({
    "static": lambda cluster: check_probe(cluster, "Node"), "static_down": lambda cluster: check_probe(cluster, "Node", is_running=False),
    "base_probe": lambda cluster: check_probe(cluster, "ReplicaSet", probe={"tcp": True}), "control": lambda cluster: check_probe(cluster, "ReplicaSet"),
})
