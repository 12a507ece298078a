#!/usr/bin/env python3
"""IN2, AP7, AP13: a manifest that changes only the port of a service gives none of its moved instances an empty data directory.

The manifest declares db on m1 and m2. db/1 moves to m3, and the manifest then has the port 5001 instead of 5000.
trigger: db/0 has also moved, to m2. control: it has moved to m4.
"""
from functools import partial

from plan_cases import *

MACHINE_NAMES = ("m1", "m2", "m3", "m4")


def check_directories(cluster, second_destination):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1", "m2"]}], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"], 90)
    require_success(stop_and_move(cluster, "db/1", "m3"))
    wait_for_endpoints(cluster, "db", ["m1:5000", "m3:5000"])
    require_success(stop_and_move(cluster, "db/0", second_destination))
    wait_for_endpoints(cluster, "db", [f"{second_destination}:5000", "m3:5000"])
    expected_directories = sorted(f"{launch['machine']}:{launch['directory_name']}" for launch in list_live_launches(cluster, "db"))

    result = apply_plan(cluster, [{"name": "db", "port": 5001, "machines": ["m1", "m2"]}], "--stop-removed", machine_names=MACHINE_NAMES)
    if result.returncode == 2 and "without its data" in result.stdout:
        return "lumen apply is refused"
    require_success(result)
    wait_until(lambda: [instance["port"] for instance in cluster.look_up("db") or []] == [5001, 5001], 30, "db is listed at port 5001")
    directories = sorted(f"{launch['machine']}:{launch['directory_name']}" for launch in list_launches(cluster, "db") if launch["port"] == 5001)
    require(directories == expected_directories, f"db is ready in {directories}, and its data is in {expected_directories}")
    return "both instances have their data"


run_cases({"trigger": partial(check_directories, second_destination="m2"), "control": partial(check_directories, second_destination="m4")})
