#!/usr/bin/env python3
"""IN2, docs/apply.md: a move back to a machine gets the former data directory.

db/0 changes its port from 5000 to 5001, and moves from m1 to m2. A manifest ends that move, a rollback restores it, and db/0 returns to m1.
trigger: two more port changes reuse the rows of m1 before the rollback. control: there are none.
"""
from functools import partial

from plan_cases import *


def apply_placement(cluster, machine_name, port):
    require_success(apply_plan(cluster, [{"name": "db", "port": port, "machines": [machine_name]}], "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"{machine_name}:{port}"])


def check_return(cluster, later_ports):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1"]}])
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    apply_placement(cluster, "m1", 5001)
    require_success(stop_and_move(cluster, "db/0", "m2"))
    for port in [5001, *later_ports]:
        apply_placement(cluster, "m2", port)
    run_change(cluster, "rollback", "3", "--stop-removed")
    wait_for_endpoints(cluster, "db", ["m2:5001"])
    require_success(stop_and_move(cluster, "db/0", "m1"))
    wait_for_endpoints(cluster, "db", ["m1:5001"])
    directory_name = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require(directory_name == "db-5000-0", f"db/0 is ready in the empty {directory_name}, expected db-5000-0")
    return f"db/0 is in {directory_name}"


run_cases({"trigger": partial(check_return, later_ports=[5000, 5002]), "control": partial(check_return, later_ports=[])})
