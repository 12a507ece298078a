#!/usr/bin/env python3
"""HA1, G5: a healthy gated instance without a port is never probed if its machine has another one of its service.

m1 has two workers. Each has its own exec probe, by ${LUMEN_INDEX}. They have run since before Lumen was installed, so neither has called.
trigger: both are on m1. control: one is on m2.
"""
from gated_cases import *


def check_workers(cluster, machine_names):
    for index in range(2):
        (cluster.directory / f"healthy-{index}").touch()
    probe = {"exec": ["test", "-e", f"{cluster.directory}/healthy-${{LUMEN_INDEX}}"]} | FAST_PROBE
    cluster.write_manifest([build_gated_service("worker", machine_names, probe=probe, min_ready=2),
                            build_gated_service("api", ["m3"], port=8000, depends_on=["worker"])], ("m1", "m2", "m3", "m4"))
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_leader()
    time.sleep(5)
    hand_over(cluster, "--force")
    _, _, m3, m4 = cluster.machines.values()
    prepare_until(lambda: all(machine.is_gate_open() for machine in cluster.machines.values()), 40, "a gate is closed")
    m3.start_task("api", "api-1", 8000)
    time.sleep(10)
    listed_count = len(cluster.look_up("worker", wait="3s") or [])
    for machine in (m3, m4):
        machine.cut_power()
    cut_seconds = read_clock()
    for machine in (m3, m4):
        machine.boot()
    m3.start_task("api", "api-2", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 30))
    require(listed_count == 2 and has_started, f"{listed_count} of 2 healthy workers are listed; their dependent has started after an outage: {has_started}")
    return "both workers are listed, and api has started"


run_cases({"trigger": lambda cluster: check_workers(cluster, ["m1", "m1"]), "control": lambda cluster: check_workers(cluster, ["m1", "m2"])})
