#!/usr/bin/env python3
"""BR1, BR6: one process without a port counts as two ready instances, so a dependent starts below min_ready.

worker has min_ready 2 and an exec probe that ignores LUMEN_INDEX. In standby the plan raises it from one instance to two,
and the scheduler never starts the second. trigger: both are declared on m1. control: the second is on m2.
"""
from gated_cases import *


def check_count(cluster, machine_names):
    probe = {"exec": ["sh", "-c", f"test -e {cluster.directory}/healthy-$LUMEN_MACHINE"]} | FAST_PROBE
    cluster.start([build_gated_service("worker", ["m1"], probe=probe), build_gated_service("api", ["m3"], port=8000, depends_on=["worker"])],
                  ("m1", "m2", "m3", "m4"))
    m1, _, m3, m4 = cluster.machines.values()
    m1.start_process(cluster.binary, "wait", "worker", "--id", "worker-1", "--", "sh", "-c", f"touch {cluster.directory}/healthy-m1; exec sleep 1000")
    m3.start_task("api", "api-1", 8000)
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    get_service(cluster, "worker").update(machines=machine_names, min_ready=2)
    apply_manifest(cluster)
    time.sleep(8)
    listed_count = len(cluster.look_up("worker", wait="3s") or [])
    for machine in (m3, m4):
        machine.cut_power()
    cut_seconds = read_clock()
    for machine in (m3, m4):
        machine.boot()
    m3.start_task("api", "api-2", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 15))
    if m3.is_gate_open():
        raise RuntimeError("the region has not armed")
    require(listed_count == 1 and not has_started, f"{listed_count} instances are listed for one process; api started despite min_ready 2: {has_started}")
    return "one worker is listed, and api waits"


run_cases({"trigger": lambda cluster: check_count(cluster, ["m1", "m1"]), "control": lambda cluster: check_count(cluster, ["m1", "m2"])})
