#!/usr/bin/env python3
"""G5, SC1: a fault that passes after about one minute must not leave a service without power permanently.

db (90 W to start, 10 W to run) and cache (20 W) have one priority, and fit the budget of 100 W if db starts first.
The first 7 attempts of db fail, which takes 63 s. In the control only 5 fail.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))


def check_recovery(cluster, failure_count):
    command = build_shell_command(f'test "$(grep -c " start db " "$EVENT_FILE")" -gt {failure_count} && exec sleep 1000')
    cluster.start([{"name": "db", "start_watts": 90, "run_watts": 10, "command": command, "probe": {"running": "3s"}},
                   {"name": "cache", "start_watts": 20, "run_watts": 20, "machines": ["m2"]}], domains=[{"name": "site", "budget_watts": 100}])
    wait_until(lambda: len(cluster.list_events("db")) >= failure_count, 180, f"db has fewer than {failure_count} attempts")
    is_serving = poll_until(lambda: cluster.get_ready_count() == 2, TIMEOUT_SECONDS, 1)
    require(is_serving, f"starts {TIMEOUT_SECONDS} s after the last failure: {[event['service'] for event in cluster.list_events()]}; {cluster.get_explanation('db')}")
    return "db and cache are ready"


run_cases({"seven_failures": partial(check_recovery, failure_count=7), "control": partial(check_recovery, failure_count=5)})
