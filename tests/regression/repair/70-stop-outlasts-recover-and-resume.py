#!/usr/bin/env python3
"""LR4, docs/ledger-repair.md: after lumen recover, lumen resume starts every instance whose stop was not repeated.

Trigger: the instance's machine has not rebooted since the stop.
"""
from functools import partial

from repair_cases import *


def check_resume(cluster, reboots):
    cluster.start([{"name": "db"}, {"name": "api"}], MACHINE_NAMES)
    cluster.wait_for_ready_count(2)
    cluster.run_control("stop", "db")
    cluster.wait_for_ready_count(1)
    time.sleep(1)
    kill_nodes(cluster)
    if reboots:
        reboot_machine(cluster.machines["m1"])
    if "Repeat each lumen stop that must stay" not in recover_ledger(cluster):
        return "lumen recover does not say that stop orders end"
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 30, "all agents register")
    cluster.run_control("resume")
    require(poll_until(lambda: len(cluster.list_events("db")) == 2, 15), f"db stays stopped after lumen resume: {cluster.get_explanation('db')[:160]}")
    return "db starts"


run_cases({"trigger": partial(check_resume, reboots=False), "control": partial(check_resume, reboots=True)})
