#!/usr/bin/env python3
"""G5, SC2, IN11: an instance whose exit the loss of its dependency excuses keeps its power until it can start again.

The budget of 100 W holds db (10 W) and either api (priority 0, max_attempts 1) or batch (priority 4), with 60 W each.
db fails for 8 s, and api exits at once. The probe of db notices that 3 s later, which resets the failure count of api.
In the control api has max_attempts 2.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))
API = {"name": "api", "priority": 0, "start_watts": 60, "run_watts": 60, "depends_on": ["db"],
       "command": build_shell_command('until test -e "$CASE_DIRECTORY/fault"; do sleep 0.2; done; exit 1')}
DB = {"name": "db", "priority": 0, "start_watts": 10, "run_watts": 10,
      "probe": {"exec": ["sh", "-c", 'test ! -e "$CASE_DIRECTORY/fault"'], "interval": "1s", "failure_threshold": 3}}
BATCH = {"name": "batch", "priority": 4, "start_watts": 60, "run_watts": 60, "machines": ["m2"]}


def check_restart(cluster, max_attempts):
    cluster.start([DB, API | {"max_attempts": max_attempts}, BATCH], domains=[{"name": "site", "budget_watts": 130}])
    cluster.wait_for_ready_count(3, 60)
    cluster.run_control("budget", "set", "site", 100)
    cluster.cut_power()
    cluster.restore_power()
    wait_until(lambda: len(cluster.list_events("api")) == 2 and cluster.look_up("api"), 60, "api did not start after the power cut")
    fault_seconds = read_clock()
    (cluster.directory / "fault").touch()
    time.sleep(8)
    wait_until(lambda: cluster.look_up("db") == [], 15, "db is still listed")
    (cluster.directory / "fault").unlink()
    has_started = poll_until(lambda: len(cluster.list_events("api")) == 3, TIMEOUT_SECONDS)
    started_names = [event["service"] for event in cluster.list_events(since_seconds=fault_seconds)]
    require(has_started, f"starts since the fault, {TIMEOUT_SECONDS} s after its end: {started_names}; {cluster.get_explanation('api')}")
    return "api started again"


run_cases({"last_attempt": partial(check_restart, max_attempts=1), "control": partial(check_restart, max_attempts=2)})
