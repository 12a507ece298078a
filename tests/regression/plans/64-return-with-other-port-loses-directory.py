#!/usr/bin/env python3
"""IN2, AP14, docs/apply.md: a rollback, and a move to a former placement, give an instance the data directory that it had there.

db/0 moves from m1:5000 to m2 with --port 6000. `lumen move db/0 m1` keeps that port, so it starts in an empty directory.
rollback, move, revert: the operator then returns it to m1:5000 in that way. The control returns it directly from m2.
"""
from functools import partial

from plan_cases import *


def check_return(cluster, method, is_triggered):
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": ["m1"]}])
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    expected = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require_success(stop_and_move(cluster, "db/0", "m2", "--port", 6000))
    wait_for_endpoints(cluster, "db", ["m2:6000"])
    if is_triggered:
        require_success(stop_and_move(cluster, "db/0", "m1"))
        wait_until(lambda: (list_endpoints(cluster, "db") or [""])[0].startswith("m1:"), 30, "db is not listed on m1")
    if list_endpoints(cluster, "db") != ["m1:5000"]:
        run_change(cluster, "stop", "db/0")
        arguments = {"rollback": ["rollback", 1], "move": ["move", "db/0", "m1", "--port", 5000], "revert": ["apply", cluster.manifest_path, "--revert-moves"]}[method]
        wait_until(lambda: cluster.run_lumen(*arguments, "--reason", "test").returncode == 0, 30, f"lumen {arguments} was refused")
        wait_for_endpoints(cluster, "db", ["m1:5000"])
    actual = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require(actual == expected, f"db/0 is ready at m1:5000 in the new {actual}, and its data is in {expected}")
    return f"db/0 is in {actual}"


run_cases({method: partial(check_return, method=method, is_triggered=True) for method in ("rollback", "move", "revert")}
          | {"control": partial(check_return, method="rollback", is_triggered=False)})
