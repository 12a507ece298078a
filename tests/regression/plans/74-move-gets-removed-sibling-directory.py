#!/usr/bin/env python3
"""IN2: a moved instance does not start on the data of another.

Trigger: a manifest removes db/1 from m2, the next adds an instance, which reuses that row, and db/0 then moves to m2.
"""
from functools import partial

from plan_cases import *

DB = {"name": "db", "port": 5000, "machines": ["m1", "m2"]}
MACHINE_NAMES = ("m1", "m2", "m3", "m4")


def check_removed_sibling(cluster, reuses_row):
    start_plan(cluster, [DB], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    former = get_latest_launch(cluster, "db", "m2")["directory_name"]
    others = ["m3"] if reuses_row else []
    for machines in (["m1"], ["m1", *others]):
        require_success(apply_plan(cluster, [DB | {"machines": machines}], "--stop-removed", machine_names=MACHINE_NAMES))
        wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])
        time.sleep(2)
    require_success(stop_and_move(cluster, "db/0", "m2"))
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in ("m2", *others)])
    actual = get_latest_launch(cluster, "db", "m2")["directory_name"]
    require(actual != former, f"db/0 is ready on m2 in {actual}, which has the data of the removed db/1")
    return f"db/0 has the new directory {actual}"


run_cases({kind: partial(check_removed_sibling, reuses_row=kind == "trigger") for kind in ("trigger", "control")})
