#!/usr/bin/env python3
"""G5, SC2, SC8: the reservation of a stopped instance must not keep down a service that fits the budget of 100 W.

big (priority 0, 150 W to start, 60 W to run) can never start, and batch (60 W) runs. big is stopped, and batch then crashes once.
The control omits the stop.
"""
from functools import partial

from cases import *

BIG = {"name": "big", "priority": 0, "start_watts": 150, "run_watts": 60}
BATCH = {"name": "batch", "priority": 4, "start_watts": 60, "run_watts": 60, "machines": ["m2"],
         "command": build_shell_command('until rm "$CASE_DIRECTORY/crash" 2>/dev/null; do sleep 0.1; done; exit 1')}


def check_left_out(cluster, stops_big):
    cluster.start([BIG, BATCH], domains=[{"name": "site", "budget_watts": 300}])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("budget", "set", "site", 100)
    cluster.cut_power()
    cluster.restore_power()
    wait_until(lambda: len(cluster.list_events("batch")) == 2 and cluster.look_up("batch"), 60, "batch did not start after the power cut")
    if stops_big:
        cluster.run_control("stop", "big")
    time.sleep(2)
    (cluster.directory / "crash").touch()
    has_restarted = poll_until(lambda: len(cluster.list_events("batch")) == 3, 30)
    require(has_restarted, f"batch is down 30 s after its crash, with {cluster.get_ready_count()} instances ready: {cluster.get_explanation('batch')}")
    return "batch restarted"


run_cases({"left_out": partial(check_left_out, stops_big=True), "control": partial(check_left_out, stops_big=False)})
