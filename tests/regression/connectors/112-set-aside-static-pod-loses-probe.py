#!/usr/bin/env python3
"""BR1, BR6, SY5: a static pod whose change is set aside must keep its readiness probe.

A recovery grants the static pod store, which serves at port 8080. After the handover it also declares port 9100, and another outage follows.
first_port: 9100 is declared before 8080. control: it is declared after 8080.
"""
from probe_cases import *


def check_added_port(cluster, *ports):
    kubernetes = Kubernetes(cluster)

    def create_static_pod(*ports):
        kubernetes.create_pod("store", "m1", "m1", kind="Node", container=build_container(*[(port, port) for port in ports]), hostNetwork=True)

    create_static_pod(8080)
    kubernetes.start_lumen()
    begin_recovery(kubernetes)
    server = start_http_server(MACHINE_ADDRESS, 8080, 200)
    check_harness(poll_until(lambda: cluster.look_up("store.shop"), 60), "store.shop is not ready")
    cluster.run_control("handover", "--force")
    kubernetes.delete_pod("store-m1")
    create_static_pod(*ports)
    kubernetes.start_sync()
    status = kubernetes.wait_for_report(3)
    print(f"the sync is {status['state']}, with {status.get('set_aside')} set aside", flush=True)
    kubernetes.kill_process("sync")
    server.status = 503
    begin_recovery(kubernetes)
    if status["state"] == "current" and not status.get("set_aside") and ports[0] != 8080:
        check_harness(False, "the leader accepted the new port")
    return require_listing_by_status(cluster, "store.shop", server)


run_cases({"first_port": lambda cluster: check_added_port(cluster, 9100, 8080), "control": lambda cluster: check_added_port(cluster, 8080, 9100)})
