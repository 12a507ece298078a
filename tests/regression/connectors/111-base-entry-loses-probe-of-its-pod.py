#!/usr/bin/env python3
"""BR1, BR6, IM3, SY5: an entry of the base file with `type` and `machines` must keep the readiness probe of the pod at its instance.

second_port: a static pod with hostNetwork declares the ports 9100 and 8080, and the entry has port 8080. first_port_control: 8080 is first.
pending: the pod of a gated entry is created again, and has no node at the sync's last change before an outage. pending_control: the entry has no type.
"""
from probe_cases import *


def check_static_pod(cluster, *ports):
    kubernetes = Kubernetes(cluster)
    kubernetes.create_pod("store", "m1", "m1", kind="Node", container=build_container(*[(port, port) for port in ports]), hostNetwork=True)
    kubernetes.start_lumen(services=[{"name": "store.shop", "type": "external", "machines": ["m1"], "port": 8080}])
    begin_recovery(kubernetes)
    return require_listing_by_status(cluster, "store.shop", start_http_server(MACHINE_ADDRESS, 8080, 503))


def check_pending_pod(cluster, **entry):
    kubernetes = Kubernetes(cluster)
    create_store_pod = lambda node: kubernetes.create_pod("store", node, kind="StatefulSet", container=build_container((0, 8080)))
    create_store_pod("m1")
    kubernetes.create_pod("web", "m2", annotations={"depends-on": "store"})
    kubernetes.start_lumen(services=[{"name": "store.shop", "machines": ["m1"]} | entry])
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.delete_pod("store-0")
    create_store_pod(None)
    kubernetes.wait_for_report(3)
    kubernetes.kill_process("sync")
    begin_recovery(kubernetes)
    wait_for_grant(kubernetes, "store.shop", "store-0")
    server = start_http_server(POD_ADDRESS, 8080, 503)
    dependent = kubernetes.start_caller("m2", "web.shop", "web-0")
    require(not poll_until(lambda: dependent.poll() == 0, 8), "web.shop is granted, although /ready of its hard dependency answers 503")
    return require_listing_by_status(cluster, "store.shop", server)


run_cases({
    "second_port": lambda cluster: check_static_pod(cluster, 9100, 8080), "first_port_control": lambda cluster: check_static_pod(cluster, 8080, 9100),
    "pending": lambda cluster: check_pending_pod(cluster, type="gated"), "pending_control": check_pending_pod,
})
