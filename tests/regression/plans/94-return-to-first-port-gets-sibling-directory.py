#!/usr/bin/env python3
"""IN2, docs/apply.md: a moved instance gets no data directory that a sibling left on the machine.

db/0 changes its port from 5000 to 5001, and moves from m1 to m2. A manifest adds db/1 at m1:5001, which later moves to m3. db/0 returns to m1.
trigger: a manifest has first given the service the port 5000 again. control: the port stays 5001, as in plans/65.
removed-sibling: the trigger, but a manifest removes db/1 from m1, so that the port change could reuse its row.
"""
from functools import partial

from plan_cases import *


def apply_placements(cluster, port, *machine_names):
    require_success(apply_plan(cluster, [{"name": "db", "port": port, "machines": machine_names}], "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"{name}:{port}" for name in machine_names])


def check_return(cluster, last_port, moves_sibling=True):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1"]}])
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    apply_placements(cluster, 5001, "m1")
    require_success(stop_and_move(cluster, "db/0", "m2"))
    apply_placements(cluster, 5001, "m2", "m1")
    (get_latest_launch(cluster, "db", "m1")["data_directory"] / "shard").write_text("db/1")
    sibling_machines = ["m3"] if moves_sibling else []
    if moves_sibling:
        require_success(stop_and_move(cluster, "db/1", "m3"))
    apply_placements(cluster, 5001, "m2", *sibling_machines)
    wait_until(lambda: all(launch["machine"] != "m1" for launch in list_live_launches(cluster, "db")), 30, "db/1 still runs on m1")
    apply_placements(cluster, last_port, "m2", *sibling_machines)
    result = stop_and_move(cluster, "db/0", "m1")
    if "--directories-checked" in result.stdout:
        return "the move was refused"
    require_success(result)
    wait_for_endpoints(cluster, "db", [f"{name}:{last_port}" for name in ["m1", *sibling_machines]])
    launch = get_latest_launch(cluster, "db", "m1")
    require(not (launch["data_directory"] / "shard").exists(), f"db/0 is ready in {launch['directory_name']}, which has the data of db/1")
    return f"db/0 is in {launch['directory_name']}"


run_cases({"trigger": partial(check_return, last_port=5000), "control": partial(check_return, last_port=5001),
           "removed-sibling": partial(check_return, last_port=5000, moves_sibling=False)})
