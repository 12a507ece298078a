#!/usr/bin/env python3
"""CT7, BR1: a lowered min_ready ends at the next recovery, also if an earlier outage has left most machines off.

The ledger nodes and 3 of 5 machines lose power, and only the nodes return. The operator lowers the min_ready of db to 1.
Then the whole region loses power, and everything returns. In the control the first outage takes only 2 machines.
"""
from functools import partial

from ledger_cases import *

DB_SCRIPT = "time.sleep(0 if environment['LUMEN_MACHINE'] == 'm1' else 10); listener = open_listener(); record_event('listen'); serve_http(listener)"
DB = {"name": "db", "machines": ["m1", "m3", "m4"], "min_ready": 3, "port": 5000, "command": build_python_command(DB_SCRIPT)}
API = {"name": "api", "machines": ["m2"], "depends_on": ["db"]}


def check_min_ready(cluster, lost_machines):
    cluster.start([DB, API], list_machine_names(5))
    cluster.wait_for_ready_count(4, 90)
    for name in NODE_NAMES:
        cluster.kill_node(name)
    for name in lost_machines:
        cluster.machines[name].cut_power()
    for name in NODE_NAMES:
        cluster.start_node(name)
    wait_until(lambda: len(cluster.look_up("db") or []) == 1, 60, "db on m1 is not listed")
    cluster.run_control("min-ready", "db", 1)
    time.sleep(20)
    cluster.cut_power()
    cut_seconds = read_clock()
    cluster.restore_power()
    start_seconds = wait_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 90, "api did not start")[0]["seconds"]
    listener_count = sum(event["seconds"] <= start_seconds for event in cluster.list_events("db", "listen", cut_seconds))
    require(listener_count == 3, f"after the power cut api started with {listener_count} of the 3 instances of db that min_ready declares")
    return "api waited for 3 instances of db"


run_cases({"majority_lost": partial(check_min_ready, lost_machines=["m3", "m4", "m5"]), "control": partial(check_min_ready, lost_machines=["m3", "m4"])})
