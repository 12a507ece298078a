#!/usr/bin/env python3
"""IN2, docs/apply.md: a moved instance gets its former data directory at that placement, and never a sibling's.

rollback: db/0 moves to m4, a manifest records that, a rollback returns it, and it moves to m4 again. The control moves it back instead.
sibling: the only instance of db passes through m2, an added instance reuses its row, and moves to m2. The control adds it earlier.
"""
from functools import partial

from plan_cases import *

MACHINE_NAMES = ("m1", "m2", "m3", "m4", "m5")
DB = {"name": "db", "port": 5000, "machines": ["m1", "m2"]}


def wait_for_machines(cluster, machines):
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])
    time.sleep(2)


def apply_machines(cluster, machines):
    require_success(apply_plan(cluster, [DB | {"machines": machines}], "--stop-removed", machine_names=MACHINE_NAMES))
    wait_for_machines(cluster, machines)


def move_instance(cluster, index, machines):
    """Returns the name of the directory at the destination."""
    require_success(stop_and_move(cluster, f"db/{index}", machines[index]))
    apply_machines(cluster, machines)
    return get_latest_launch(cluster, "db", machines[index])["directory_name"]


def check_rollback(cluster, is_triggered):
    start_plan(cluster, [DB], MACHINE_NAMES)
    wait_for_machines(cluster, ["m1", "m2"])
    expected = move_instance(cluster, 0, ["m4", "m2"])
    if is_triggered:
        run_change(cluster, "rollback", 1, "--stop-removed")
        wait_for_machines(cluster, ["m1", "m2"])
    else:
        move_instance(cluster, 0, ["m1", "m2"])
    actual = move_instance(cluster, 0, ["m4", "m2"])
    require(actual == expected, f"db/0 is ready on m4 in the empty {actual}, and its data is in {expected}")
    return f"db/0 is in {actual}"


def check_sibling(cluster, is_triggered):
    start_plan(cluster, [DB], MACHINE_NAMES)
    wait_for_machines(cluster, ["m1", "m2"])
    others = [] if is_triggered else ["m4"]
    apply_machines(cluster, ["m1", *others])
    former = move_instance(cluster, 0, ["m2", *others])
    move_instance(cluster, 0, ["m3", *others])
    apply_machines(cluster, ["m3", "m4"])
    actual = move_instance(cluster, 1, ["m3", "m2"])
    require(actual != former, f"db/1 is ready on m2 in {actual}, which has the data of db/0")
    return f"db/1 has the new directory {actual}"


run_cases({prefix + name: partial(function, is_triggered=not prefix)
           for prefix in ("", "control_") for name, function in {"rollback": check_rollback, "sibling": check_sibling}.items()})
