#!/usr/bin/env python3
"""IN2: an instance that has moved to a machine where its service never ran keeps its data there.

Trigger: any row of the service was reused earlier, on other machines. The move then skips db-5000-0.
redeclared: a manifest omits the moved instance, the next adds another, and the third declares it again.
copied: the operator copies the data to instances/db-5000-0 on the destination before the move, and names that directory.
"""
from functools import partial

from plan_cases import *

MACHINE_NAMES = tuple(f"m{number}" for number in range(1, 7))


def build_service(machines):
    return {"name": "db", "port": 5000, "machines": machines}


def apply_machines(cluster, machines):
    require_success(apply_plan(cluster, [build_service(machines)], "--stop-removed", machine_names=MACHINE_NAMES))
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])
    time.sleep(2)


def check_data(cluster, reuses_row, is_copied):
    machines = ["m1", "m2", "m4" if reuses_row else "m3"]
    start_plan(cluster, [build_service(machines)], MACHINE_NAMES)
    wait_for_endpoints(cluster, "db", [f"{name}:5000" for name in machines])
    if reuses_row:
        apply_machines(cluster, ["m1", "m2"])
        apply_machines(cluster, ["m1", "m2", "m3"])
    if is_copied:
        expected = cluster.machines["m5"].directory / "instances/instances/db-5000-0/data"
        shutil.copytree(get_latest_launch(cluster, "db", "m1")["data_directory"], expected)
    require_success(stop_and_move(cluster, "db/0", "m5", *(["--directory", "db-5000-0"] if is_copied else [])))
    apply_machines(cluster, ["m5", "m2", "m3"])
    if not is_copied:
        expected = get_latest_launch(cluster, "db", "m5")["data_directory"]
        for machines in (["m2", "m3"], ["m2", "m3", "m6", "m4"], ["m5", "m2", "m3", "m6", "m4"]):
            apply_machines(cluster, machines)
    actual = get_latest_launch(cluster, "db", "m5")["directory_name"]
    require(actual == expected.parent.name, f"db/0 is ready on m5 in the empty {actual}, and its data is in {expected.parent.name}")
    return f"db/0 is in {actual}"


run_cases({prefix + name: partial(check_data, reuses_row=not prefix, is_copied=name == "copied")
           for prefix in ("", "control_") for name in ("redeclared", "copied")})
