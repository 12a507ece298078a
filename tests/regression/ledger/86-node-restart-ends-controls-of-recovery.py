#!/usr/bin/env python3
"""CT7: a min_ready that was lowered after an outage lasts through its recovery, also if the ledger nodes restart.

The ledger nodes and 3 of 5 machines lose power, and the nodes return. The operator lowers the min_ready of db to 1.
The nodes restart once more, while m1 and m2 keep running. Then m5 boots, whose api needs db. The control omits that restart.
"""
from functools import partial

from ledger_cases import *


def restart_nodes(cluster, lost_machines=()):
    for name in NODE_NAMES:
        cluster.kill_node(name)
    for name in lost_machines:
        cluster.machines[name].cut_power()
    for name in NODE_NAMES:
        cluster.start_node(name)
    time.sleep(6)
    wait_until(lambda: len(cluster.look_up("db") or []) == 1, 60, "db on m1 is not listed")


def check_min_ready(cluster, restarts_nodes):
    cluster.start([{"name": "db", "machines": ["m1", "m3", "m4"], "min_ready": 3}, {"name": "api", "machines": ["m5"], "depends_on": ["db"]}], list_machine_names(5))
    cluster.wait_for_ready_count(4, 60)
    restart_nodes(cluster, ["m3", "m4", "m5"])
    cluster.run_control("min-ready", "db", 1)
    if restarts_nodes:
        restart_nodes(cluster)
    boot_seconds = read_clock()
    cluster.machines["m5"].boot()
    has_started = poll_until(lambda: cluster.list_events("api", since_seconds=boot_seconds), 30)
    require(has_started, f"api is down 30 s after its boot: {cluster.get_explanation('api')}")
    return "api started under the lowered min_ready"


run_cases({"node_restart": partial(check_min_ready, restarts_nodes=True), "control": partial(check_min_ready, restarts_nodes=False)})
