#!/usr/bin/env python3
"""A stopped instance that has not run since its machine booted keeps no power from priority 0.

After a power cut, auth and batch (50 W each) wait for base, whose machine is off. The operator stops batch and lowers the budget to 60 W.
"""
from cases import *

SERVICES = [
    {"name": "base", "priority": 0, "machines": ["m2"], "start_watts": 0},
    {"name": "auth", "priority": 0, "start_watts": 50, "run_watts": 50, "depends_on": ["base"]},
    {"name": "batch", "priority": 4, "start_watts": 50, "run_watts": 50, "depends_on": ["base"]},
]


def check_priority(cluster):
    cluster.start(SERVICES, domains=[{"name": "site", "budget_watts": 100}])
    cluster.wait_for_ready_count(3)
    cluster.cut_power()
    cluster.restore_power(excluded_machines=["m2"])
    cluster.wait_for_leader()
    wait_until(lambda: cluster.get_ready_count() == 0 and cluster.get_progress()["machines"]["confirmed"] == 1, 30, "m1 is not the only confirmed machine")
    cluster.run_control("stop", "batch")
    cluster.run_control("budget", "set", "site", 60)
    cluster.machines["m2"].boot()
    require(poll_until(lambda: len(cluster.list_events("auth")) == 2, 30), f"auth stays down: {cluster.get_explanation('auth')}")
    return "auth started again"


run_cases({"stop_before_budget": check_priority})
