#!/usr/bin/env python3
"""IN2, docs/apply.md: a move or a rollback to a former placement gives the instance the data directory that it had there.

Trigger: a plan change in between adds any instance, which reuses the row that recorded the directory.
"""
from functools import partial

from plan_cases import *

DB = {"name": "db", "port": 5000, "machines": ["m1"]}
SHARDS = DB | {"machines": ["m1", "m2"]}
MACHINE_NAMES = ("m1", "m2", "m3", "m4")


def apply_services(cluster, services):
    require_success(apply_plan(cluster, services, "--stop-removed", machine_names=MACHINE_NAMES))
    wait_for_endpoints(cluster, "db", [f"{name}:{services[0]['port']}" for name in services[0]["machines"]])
    time.sleep(2)


def check_rollback(cluster, reuses_row):
    """The port of db changed long ago. Later manifests place it on other machines."""
    start_plan(cluster, [DB], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", ["m1:5000"])
    apply_services(cluster, [DB | {"port": 5001}])
    expected = get_latest_launch(cluster, "db", "m1")["directory_name"]
    for name in ("m2", "m3", "m4") if reuses_row else ("m2",):
        apply_services(cluster, [DB | {"port": 5001, "machines": [name]}])
    run_change(cluster, "rollback", 2, "--stop-removed")
    wait_for_endpoints(cluster, "db", ["m1:5001"])
    actual = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require(actual == expected, f"after the rollback db is ready in the empty {actual}, and its data is in {expected}")
    return f"db is in {actual}"


def check_sibling(cluster, reuses_row):
    """db/0 leaves m1, and db/1 moves there later."""
    def move_instance(index, machines):
        require_success(stop_and_move(cluster, f"db/{index}", machines[index]))
        apply_services(cluster, [SHARDS | {"machines": machines}])

    start_plan(cluster, [SHARDS], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", ["m1:5000", "m2:5000"])
    former = get_latest_launch(cluster, "db", "m1")["directory_name"]
    move_instance(0, ["m3", "m2"])
    if reuses_row:
        move_instance(0, ["m4", "m2"])
    move_instance(1, ["m4" if reuses_row else "m3", "m1"])
    actual = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require(actual != former, f"db/1 is ready on m1 in {actual}, which has the data of db/0")
    return f"db/1 has the new directory {actual}"


run_cases({
    f"{kind}-{name}": partial(function, reuses_row=kind == "trigger")
    for name, function in {"rollback": check_rollback, "sibling": check_sibling}.items() for kind in ("trigger", "control")
})
