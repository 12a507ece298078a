#!/usr/bin/env python3
"""docs/apply.md: a move ends the hold of the stop that it requires.

db/0 is stopped on m1, placed on m2 by a manifest, and started. It is later stopped and moved back to m1.
trigger: it has another port on m2. control: it keeps its port.
"""
from functools import partial

from plan_cases import *


def check_start(cluster, port):
    start_plan(cluster, [{"name": "db", "placements": [("m1", 5000)]}])
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    run_change(cluster, "stop", "db/0")
    wait_for_endpoints(cluster, "db", [])
    require_success(apply_plan(cluster, [{"name": "db", "placements": [("m2", port)]}], "--stop-removed"))
    run_change(cluster, "start", "db/0")
    wait_for_endpoints(cluster, "db", [f"m2:{port}"])
    require_success(stop_and_move(cluster, "db/0", "m1"))
    is_listed = poll_until(lambda: list_endpoints(cluster, "db") == [f"m1:{port}"], 15)
    require(is_listed, f"db/0 does not start after its move: {cluster.get_explanation('db/0')}")
    return "db/0 started"


run_cases({"trigger": partial(check_start, port=5001), "control": partial(check_start, port=5000)})
