#!/usr/bin/env python3
"""AP8, G5: a manifest that would leave an after_fence service waiting for an unlisted replacement needs --stop-removed.

The machine of db is fenced, and its replacement runs on m2. A manifest then places db on m3.
trigger: an earlier manifest has removed db. control: none has.
"""
from functools import partial

from plan_cases import *

MACHINES = [
    {"name": name, "address": f"127.25.1.{index + 1}", "domain": "site", "spare_slots": int(name == "m2")}
    for index, name in enumerate(("m1", "m2", "m3"))
]


def build_services(machine_name):
    return [{"name": "db", "port": 5000, "replace": "after_fence", "machines": [machine_name]}]


def check_placement(cluster, removes_first):
    start_plan(cluster, build_services("m1"), machines=MACHINES)
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    cluster.machines["m1"].cut_power()
    fence_machine(cluster, "m1")
    wait_for_endpoints(cluster, "db", ["m2:5000"], 60)
    if removes_first:
        require_success(apply_plan(cluster, [], machines=MACHINES))
    result = apply_plan(cluster, build_services("m3"), machines=MACHINES)
    if result.returncode == 2 and "--stop-removed" in result.stdout:
        result = apply_plan(cluster, build_services("m3"), "--stop-removed", machines=MACHINES)
    require_success(result)
    is_listed = poll_until(lambda: list_endpoints(cluster, "db") == ["m3:5000"], 30)
    require(is_listed, f"lumen apply was accepted, and db is unlisted after 30 s: {cluster.get_explanation('db/0')}")
    return "db is listed on m3"


run_cases({"trigger": partial(check_placement, removes_first=True), "control": partial(check_placement, removes_first=False)})
