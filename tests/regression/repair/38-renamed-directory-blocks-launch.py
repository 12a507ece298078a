#!/usr/bin/env python3
"""G5: after a lumen recover that lost no plan version, a directory that no plan can assign prevents no launch.

After a power cut, the operator moves the damaged data of db aside, and recovers the ledger from all its nodes.
trigger: the data stays beside the others, as db-5000-0.damaged. control: it leaves that parent directory.
"""
from repair_cases import *


def check_launch(cluster, keeps_parent):
    cluster.start([build_web_service("db", 5000, ["m1"])], MACHINE_NAMES)
    cluster.wait_for_ready_count(1, 60)
    cluster.cut_power()
    directory = cluster.machines["m1"].directory / "instances/instances/db-5000-0"
    directory.rename((directory.parent if keeps_parent else cluster.directory) / "db-5000-0.damaged")
    recover_ledger(cluster)
    for machine in cluster.machines.values():
        machine.boot()
    require(poll_until(lambda: len(cluster.list_events("db")) == 2, 30), f"db does not start: {cluster.get_explanation('db/0')}")
    return "db started"


run_cases({"trigger": lambda cluster: check_launch(cluster, True), "control": lambda cluster: check_launch(cluster, False)})
