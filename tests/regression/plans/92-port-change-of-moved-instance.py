#!/usr/bin/env python3
"""IN2, AP7, AP13: a manifest that changes only the port of a service gives its moved instance no empty data directory.

db/0 has run on m1, and has moved to m3. The manifest then has the port 5001 instead of 5000.
trigger: it still declares m1. reverted: it does, and is applied with --revert-moves. control: it declares m3.
"""
from functools import partial

from plan_cases import *


def check_directory(cluster, declared_machine, flags=()):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1", "m2"]}])
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"], 90)
    require_success(stop_and_move(cluster, "db/0", "m3"))
    wait_for_endpoints(cluster, "db", ["m2:5000", "m3:5000"])
    used_directories = [launch["data_directory"] for launch in list_launches(cluster, "db")]

    result = apply_plan(cluster, [{"name": "db", "port": 5001, "machines": [declared_machine, "m2"]}], "--stop-removed", *flags)
    if result.returncode == 2 and declared_machine == "m1":
        return f"lumen apply is refused: {result.stdout[-300:]}"
    require_success(result)
    wait_until(lambda: [instance["port"] for instance in cluster.look_up("db") or []] == [5001, 5001], 30, "db is listed at port 5001")
    for launch in list_live_launches(cluster, "db"):
        require(launch["data_directory"] in used_directories,
                f"db is ready on {launch['machine']} in the empty {launch['directory_name']}; its data is in db-5000-0 of m3, and older data in that of m1")
    return "both instances have their data"


run_cases({
    "trigger": partial(check_directory, declared_machine="m1"),
    "reverted": partial(check_directory, declared_machine="m1", flags=["--revert-moves"]),
    "control": partial(check_directory, declared_machine="m3"),
})
