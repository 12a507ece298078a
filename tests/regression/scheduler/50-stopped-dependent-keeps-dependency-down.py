#!/usr/bin/env python3
"""SC2, IN10, G5: the reserved run_watts of a stopped dependent must not keep its hard dependency from restarting.

db draws 60 W, and api, which depends on it, 40 W. The operator stops api, and then lowers the budget from 200 W to 70 W.
exit, reboot: db then exits once, or its machine reboots. exit_after_start: `lumen start api` precedes that exit.
control: the operator lowers the budget before the stop.
"""
from functools import partial

from cases import *

DB_SCRIPT = 'until rm "$CASE_DIRECTORY/fault" 2>/dev/null; do sleep 0.5; done; exit 1'
SERVICES = [
    {"name": "db", "start_watts": 60, "run_watts": 60, "command": build_shell_command(DB_SCRIPT)},
    {"name": "api", "start_watts": 40, "run_watts": 40, "depends_on": ["db"], "machines": ["m2"]},
]


def check_restart(cluster, stops_first=True, reboots=False, starts_api=False):
    cluster.start(SERVICES, ["m1", "m2", "m3"], domains=[{"name": "site", "budget_watts": 200}])
    cluster.wait_for_ready_count(2, 60)
    controls = [("stop", "api"), ("budget", "set", "site", 70)]
    for control in controls if stops_first else reversed(controls):
        cluster.run_control(*control)
    cluster.wait_for_ready_count(1)
    time.sleep(3)
    if starts_api:
        cluster.run_control("start", "api")
    if reboots:
        cluster.machines["m1"].cut_power()
        cluster.machines["m1"].boot()
    else:
        (cluster.directory / "fault").touch()
    has_restarted = poll_until(lambda: len(cluster.list_events("db")) == 2, int(os.environ.get("TIMEOUT_SECONDS", 40)))
    require(has_restarted, f"db (60 W) stays down at a draw of 0 W in a budget of 70 W: {cluster.get_explanation('db')}")
    return "db started again"


run_cases({"exit": check_restart, "reboot": partial(check_restart, reboots=True), "exit_after_start": partial(check_restart, starts_api=True),
           "control": partial(check_restart, stops_first=False)})
