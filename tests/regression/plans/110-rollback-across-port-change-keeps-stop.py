#!/usr/bin/env python3
"""AP13, AP14, docs/apply.md: a rollback that relocates an instance ends the stop that it requires, as a move does.

db is on m1 and m2, and db/0 moves to m3. A rollback undoes the move, and another restores it. db/0 is stopped only if a refusal says so.
trigger: a manifest has changed the port from 5000 to 5001 before the move. control: the port has always been 5000.
"""
from functools import partial

from plan_cases import *


def roll_back(cluster, version):
    def run_rollback():
        return cluster.run_lumen("rollback", version, "--stop-removed", "--reason", "test")
    if "run lumen stop db/0 first" in run_rollback().stdout:
        run_change(cluster, "stop", "db/0")
        if not poll_until(lambda: run_rollback().returncode == 0, 20, 0.5):
            require_success(run_rollback())


def check_rollbacks(cluster, port):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1", "m2"]}])
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"], 90)
    require_success(apply_plan(cluster, [{"name": "db", "port": port, "machines": ["m1", "m2"], "stop_timeout": "9s"}], "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"m1:{port}", f"m2:{port}"])
    require_success(stop_and_move(cluster, "db/0", "m3"))
    expected = [f"m2:{port}", f"m3:{port}"]
    wait_for_endpoints(cluster, "db", expected)
    roll_back(cluster, 1)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    roll_back(cluster, 3)
    is_listed = poll_until(lambda: list_endpoints(cluster, "db") == expected, 15)
    require(is_listed, f"db/0 does not start after the rollback: {cluster.get_explanation('db/0')}")
    return "db/0 started"


run_cases({"trigger": partial(check_rollbacks, port=5001), "control": partial(check_rollbacks, port=5000)})
