#!/usr/bin/env python3
"""CT4, SC2: the run_watts of a stopped instance stay reserved, also if it became ready at its second attempt.

The budget of 100 W holds either db (priority 0) or batch (priority 4), with 60 W each. After a power cut the first attempt of db fails,
and the second becomes ready. db is then stopped for 5 s, and started. In the control the first attempt succeeds.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))
DB = {"name": "db", "priority": 0, "start_watts": 60, "run_watts": 60,
      "command": build_shell_command('rm "$CASE_DIRECTORY/fail" 2>/dev/null && exit 1; exec sleep 1000')}
BATCH = {"name": "batch", "priority": 4, "start_watts": 60, "run_watts": 60, "machines": ["m2"]}


def check_restart(cluster, fails_once):
    cluster.start([DB, BATCH], domains=[{"name": "site", "budget_watts": 120}])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("budget", "set", "site", 100)
    cluster.cut_power()
    if fails_once:
        (cluster.directory / "fail").touch()
    cluster.restore_power()
    wait_until(lambda: len(cluster.list_events("db")) == 2 + fails_once and cluster.look_up("db"), 60, "db did not start after the power cut")
    cluster.run_control("stop", "db")
    wait_until(lambda: cluster.look_up("db") == [], 30, "db did not stop")
    time.sleep(5)
    cluster.run_control("start", "db")
    has_started = poll_until(lambda: cluster.look_up("db"), TIMEOUT_SECONDS)
    require(has_started, f"starts {TIMEOUT_SECONDS} s after lumen start: {[event['service'] for event in cluster.list_events()]}; {cluster.get_explanation('db')}")
    return "db started again"


run_cases({"second_attempt": partial(check_restart, fails_once=True), "control": partial(check_restart, fails_once=False)})
