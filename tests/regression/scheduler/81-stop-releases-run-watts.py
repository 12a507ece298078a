#!/usr/bin/env python3
"""CT4, SC2: the run_watts of a stopped instance stay reserved, so that `lumen start` can start it again.

The budget of 100 W holds either db (priority 0) or batch (priority 4), with 60 W each. db runs, is stopped for 5 s, and is started.
In the control the budget holds both.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))
DB = {"name": "db", "priority": 0, "start_watts": 60, "run_watts": 60}
BATCH = {"name": "batch", "priority": 4, "start_watts": 60, "run_watts": 60, "machines": ["m2"]}


def check_restart(cluster, budget_watts):
    cluster.start([DB, BATCH], domains=[{"name": "site", "budget_watts": 120}])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("budget", "set", "site", budget_watts)
    cluster.cut_power()
    cluster.restore_power()
    wait_until(lambda: len(cluster.list_events("db")) == 2 and cluster.look_up("db"), 60, "db did not start after the power cut")
    cluster.run_control("stop", "db")
    wait_until(lambda: cluster.look_up("db") == [], 30, "db did not stop")
    time.sleep(5)
    cluster.run_control("start", "db")
    has_started = poll_until(lambda: len(cluster.list_events("db")) == 3, TIMEOUT_SECONDS)
    require(has_started, f"starts {TIMEOUT_SECONDS} s after lumen start: {[event['service'] for event in cluster.list_events()]}; {cluster.get_explanation('db')}")
    return "db started again"


run_cases({"shortage": partial(check_restart, budget_watts=100), "control": partial(check_restart, budget_watts=120)})
