#!/usr/bin/env python3
"""CT4: a stop keeps an instance down until its machine's next boot, also if the present boot registers after an outage of others.

All 4 machines reboot, and m3's agent is late. The operator stops the region. The ledger nodes, m1 and m2 then lose power, and m3 does not.
trigger: m3's agent starts after that outage. control: before it.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3", "m4"]


def check_stop(registers_before_outage, cluster):
    cluster.start([{"name": "db", "machines": MACHINE_NAMES, "min_ready": 1}], MACHINE_NAMES)
    cluster.wait_for_ready_count(4, 90)
    for machine in cluster.machines.values():
        machine.cut_power()
    time.sleep(6)
    for name, machine in cluster.machines.items():
        machine.boot(start_agent=name != "m3")
    cluster.wait_for_ready_count(3, 60)
    cluster.run_control("stop", "region")
    cluster.wait_for_ready_count(0, 60)
    stop_seconds = read_clock()
    if registers_before_outage:
        cluster.machines["m3"].start_agent()
        wait_until(lambda: cluster.look_up("db", "m3") is not None, 60, "m3 has not registered")
        time.sleep(2)
    for name in NODE_NAMES:
        cluster.kill_node(name)
    for name in MACHINE_NAMES[:2]:
        cluster.machines[name].cut_power()
    time.sleep(6)
    cluster.restore_power(excluded_machines=MACHINE_NAMES[2:])
    if not registers_before_outage:
        cluster.machines["m3"].start_agent()
    wait_until(lambda: len(cluster.list_events(since_seconds=stop_seconds)) >= 2, 60, "the rebooted machines start nothing")
    time.sleep(10)
    started_names = sorted(event["machine"] for event in cluster.list_events(since_seconds=stop_seconds))
    require(started_names == MACHINE_NAMES[:2], f"db started on {started_names}, and only m1 and m2 have booted since the stop")
    return f"db started on {started_names}"


run_cases({"trigger": partial(check_stop, False), "control": partial(check_stop, True)})
