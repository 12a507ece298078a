#!/usr/bin/env python3
"""CT7: a min_ready that was lowered after an outage lasts through its recovery, also if a machine boots while the ledger nodes restart.

As ledger/86, but m5 registers before the new leader has heard the survivors m1 and m2.
boot: m5 boots while the nodes are down. late_survivors: the agents of the survivors restart too, and return 5 s after the nodes.
control: m5 boots after they have returned.
"""
from functools import partial

from ledger_cases import *

SURVIVORS = ("m1", "m2")


def apply_to_nodes(action):
    for name in NODE_NAMES:
        action(name)


def wait_for_survivors(cluster):
    time.sleep(6)
    wait_until(lambda: len(cluster.look_up("db") or []) == 1, 60, "db on m1 is not listed")


def check_min_ready(cluster, boots_early, restarted_agents):
    cluster.start([{"name": "db", "machines": ["m1", "m3", "m4"], "min_ready": 3}, {"name": "api", "machines": ["m5"], "depends_on": ["db"]}], list_machine_names(5))
    cluster.wait_for_ready_count(4, 60)
    apply_to_nodes(cluster.kill_node)
    for name in ("m3", "m4", "m5"):
        cluster.machines[name].cut_power()
    apply_to_nodes(cluster.start_node)
    wait_for_survivors(cluster)
    cluster.run_control("min-ready", "db", 1)
    apply_to_nodes(cluster.kill_node)
    for name in restarted_agents:
        cluster.machines[name].kill_agent()
    boot_seconds = read_clock()
    if boots_early:
        cluster.machines["m5"].boot()
    time.sleep(2)
    apply_to_nodes(cluster.start_node)
    time.sleep(5)
    for name in restarted_agents:
        cluster.machines[name].start_agent()
    wait_for_survivors(cluster)
    if not boots_early:
        cluster.machines["m5"].boot()
    has_started = poll_until(lambda: cluster.list_events("api", since_seconds=boot_seconds), 20)
    require(has_started, f"api is down 20 s after its boot: {cluster.get_explanation('api')}")
    return "api started under the lowered min_ready"


run_cases({
    "boot": partial(check_min_ready, boots_early=True, restarted_agents=()),
    "late_survivors": partial(check_min_ready, boots_early=True, restarted_agents=SURVIVORS),
    "control": partial(check_min_ready, boots_early=False, restarted_agents=SURVIVORS),
})
