#!/usr/bin/env python3
"""BR6, DI1: discovery must not list a host port at which no pod has ever listened.

A pod is probed at its own address, so its call must name its host port, as that of the admission policy does (see connectors/60).
A rollout changes the host port of web from 8001 to 8002. The container port and the probe stay the same.
standby: the old pod on m1 is terminating and still passes its probe. The plan has the new pod, which never becomes ready.
recovery: the plan has both pods on m1. The new one calls first and never becomes ready. The old one serves 8001.
added: a new pod runs on m2, which the plan does not know, so the recovery adds an instance for it.
control: as recovery, but the old pod calls first.
"""
from gated_cases import *

PROBE = {"http": "/ready", "port": 8080} | FAST_PROBE


def write_instances(cluster, *placements):
    (cluster.directory / "instances.csv").write_text("service,machine,port\n" + "".join(f"web,{placement}\n" for placement in placements))


def start_region(cluster, *placements):
    write_instances(cluster, *placements)
    cluster.start([build_gated_service("web", [], probe=PROBE, replace="always", min_ready=1)], ("m1", "m2", "m3"), instances_file="instances.csv")
    for name in cluster.machines:
        prepare_until(lambda: cluster.look_up("web", name) is not None, 60, f"{name} gives no answer")
    return cluster.machines.values()


def start_serving_pod(machine, pod_name, pod_address, host_port):
    """A second server stands for the forwarding of the host port."""
    machine.start_pod("web", pod_name, pod_address, 8080, host_port=host_port)
    prepare_until(lambda: is_listening(pod_address, 8080), 60, f"{pod_name} has not started")
    machine.start_server("forwarder", host_port)
    prepare_until(lambda: is_listening(machine.address, host_port), 30, f"nothing listens on host port {host_port}")


def start_broken_pod(cluster, machine):
    call_seconds = read_clock()
    machine.start_pod("web", "web-new", "127.30.1.2", 8080, start_seconds=1000, host_port=8002)
    prepare_until(lambda: cluster.list_events("web", since_seconds=call_seconds), 60, "web-new has not started")


def check_answer(cluster):
    time.sleep(12)
    listed = [(instance["address"], instance["port"]) for instance in cluster.look_up("web", wait="3s")]
    unserved = [endpoint for endpoint in listed if not is_listening(*endpoint)]
    require(not unserved, f"listed although nothing has ever listened there: {unserved}; all listed: {listed}")
    return f"listed: {listed}"


def check_standby(cluster):
    m1, _, m3 = start_region(cluster, "m1,8001", "m3,8001")
    start_serving_pod(m1, "web-old-1", "127.30.1.1", 8001)
    start_serving_pod(m3, "web-old-3", "127.30.3.1", 8001)
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    start_broken_pod(cluster, m1)
    write_instances(cluster, "m1,8002", "m3,8001")
    apply_manifest(cluster)
    return check_answer(cluster)


def check_recovery(cluster, is_new_pod_first):
    m1, _, _ = start_region(cluster, "m1,8001", "m1,8002")
    if is_new_pod_first:
        start_broken_pod(cluster, m1)
    start_serving_pod(m1, "web-old", "127.30.1.1", 8001)
    if not is_new_pod_first:
        start_broken_pod(cluster, m1)
    return check_answer(cluster)


def check_added_instance(cluster):
    _, m2, _ = start_region(cluster, "m1,8001", "m3,8002")
    start_serving_pod(m2, "web-new", "127.30.2.1", 8002)
    return check_answer(cluster)


run_cases({"standby": check_standby, "recovery": lambda cluster: check_recovery(cluster, True), "added": check_added_instance,
           "control": lambda cluster: check_recovery(cluster, False)})
