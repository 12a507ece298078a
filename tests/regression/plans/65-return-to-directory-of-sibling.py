#!/usr/bin/env python3
"""IN2, docs/apply.md: a moved instance gets no data directory that a sibling left on the machine.

db/0 moves from m1:5001 to m2. A manifest then adds db/1 at m1:5001, which later moves to m3, and db/0 returns to m1.
trigger: db/0 had the port 5000 before 5001, so two rows share that directory. control: it had 5001 from the start.
"""
from functools import partial

from plan_cases import *


def apply_placements(cluster, *placements):
    require_success(apply_plan(cluster, [{"name": "db", "placements": placements}], "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"{machine}:{port}" for machine, port in placements])


def check_return(cluster, first_port):
    start_plan(cluster, [{"name": "db", "placements": [("m1", first_port)]}])
    wait_for_endpoints(cluster, "db", [f"m1:{first_port}"], 90)
    apply_placements(cluster, ("m1", 5001))
    require_success(stop_and_move(cluster, "db/0", "m2"))
    apply_placements(cluster, ("m2", 5001), ("m1", 5001))
    (get_latest_launch(cluster, "db", "m1")["data_directory"] / "shard").write_text("db/1")
    require_success(stop_and_move(cluster, "db/1", "m3"))
    apply_placements(cluster, ("m2", 5001), ("m3", 5001))
    result = stop_and_move(cluster, "db/0", "m1")
    if "--directories-checked" in result.stdout:
        return "the move was refused"
    require_success(result)
    wait_for_endpoints(cluster, "db", ["m1:5001", "m3:5001"])
    launch = get_latest_launch(cluster, "db", "m1")
    require(not (launch["data_directory"] / "shard").exists(), f"db/0 is ready in {launch['directory_name']}, which has the data of db/1")
    return f"db/0 is in {launch['directory_name']}"


run_cases({"trigger": partial(check_return, first_port=5000), "control": partial(check_return, first_port=5001)})
