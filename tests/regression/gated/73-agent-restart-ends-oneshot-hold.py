#!/usr/bin/env python3
"""HA6: the hold of a retired oneshot, whose probe has failed for 90 s in standby, outlasts a restart of its agent.

trigger: the agent restarts 15 s before the power cut. control: it keeps running.
"""
from gated_cases import *


def check_hold(cluster, restarts_agent):
    cluster.start([
        {"name": "primary", "type": "oneshot", "command": build_shell_command("touch /run/claimed"), "probe": {"exec": ["test", "-e", "/run/claimed"]} | FAST_PROBE},
        {"name": "other", "machines": ["m2"]},
    ])
    prepare_ready_count(cluster, 2)
    hand_over(cluster)
    machine = cluster.machines["m1"]
    machine.start_process("rm", "/run/claimed").wait()
    time.sleep(90)
    if restarts_agent:
        machine.kill_agent()
        machine.start_agent()
    time.sleep(15)
    ready_count = cluster.get_ready_count()

    cluster.cut_power()
    cut_seconds = read_clock()
    cluster.restore_power()
    for machine in cluster.machines.values():
        machine.start_gate()
    prepare_until(lambda: cluster.list_events("other", since_seconds=cut_seconds), 60, "the recovery has not started service other")
    time.sleep(5)
    require(not cluster.list_events("primary", since_seconds=cut_seconds), f"the recovery started primary; {ready_count} instances were ready before the cut")
    return f"primary is held; {ready_count} instances were ready before the cut"


run_cases({"trigger": lambda cluster: check_hold(cluster, True), "control": lambda cluster: check_hold(cluster, False)})
