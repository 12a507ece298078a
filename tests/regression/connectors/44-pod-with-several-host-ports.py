#!/usr/bin/env python3
"""BR6: a pod with two host ports must not be listed at a port that it lacks.

The plan has web at host port 8001. Its successor, with the host ports 8002 and 9090, calls as the admission policy has it, and passes its probe.
recovery, standby: it calls after a power cut, or behind the open gate. control: its host ports are 8001 and 9090.
"""
import socket

from kubernetes_cases import *

POD_ADDRESS = "127.30.1.1"


def check_listing(cluster, new_port, is_standby=False):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)

    def create_pod(number, port):
        ports = [{"containerPort": 8080, "hostPort": port}, {"containerPort": 9090, "hostPort": 9090}]
        return kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", kubernetes.build_pod("web", "m1", number, container={"ports": ports}))

    create_pod(1, 8001)
    kubernetes.start_lumen()
    if not is_standby:
        kubernetes.reboot_hosts()
    variables = create_pod(2, new_port)["spec"]["initContainers"][0]["env"]
    os.environ.update({variable["name"]: variable.get("value", "") for variable in variables})
    with socket.create_server((POD_ADDRESS, 8080)):
        kubernetes.start_caller("m1", "web.shop", "web-2", "--port=0", f"--address={POD_ADDRESS}")
        poll_until(lambda: cluster.look_up("web.shop"), 15)
        listed = cluster.look_up("web.shop", wait="10s")
    check_harness(listed is not None, "the agent gives no answer")
    ports, expected = [instance["port"] for instance in listed], [8001] if new_port == 8001 else []
    require(ports == expected, f"the listed ports are {ports}, expected {expected}")
    return f"the listed ports are {ports}"


run_cases({"recovery": lambda cluster: check_listing(cluster, 8002), "standby": lambda cluster: check_listing(cluster, 8002, True),
           "control": lambda cluster: check_listing(cluster, 8001)})
