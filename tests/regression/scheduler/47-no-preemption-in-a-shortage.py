#!/usr/bin/env python3
"""SC5, G5: a dependency that dies while its dependent starts gets its power back, also if the budget does not fit all instances.

A start of db takes 70 W, and api, which cannot become ready without db, holds 20 W. db exits once.
shortage: `lumen budget set` lowers the budget to 80 W, which fits one db and api. control: to 100 W.
"""
from functools import partial

from cases import *

DB = {"name": "db", "machines": ["m1", "m1"], "min_ready": 1, "start_watts": 70, "run_watts": 20, "command": build_shell_command(
    'cd "$CASE_DIRECTORY"; if test -e exit; then touch restarted; exec sleep 1000; fi; until test -e exit; do sleep 0.1; done')}
API = {"name": "api", "machines": ["m2"], "depends_on": ["db"], "start_watts": 20, "run_watts": 20,
       "probe": {"exec": ["sh", "-c", 'test -e "$CASE_DIRECTORY/restarted"'], "interval": "500ms"}}


def check_restart(cluster, budget_watts):
    cluster.start([DB, API], domains=[{"name": "site", "budget_watts": 200}])
    cluster.wait_for_ready_count(2)
    wait_until(lambda: cluster.list_events("api"), 60, "api did not start")
    cluster.run_control("budget", "set", "site", budget_watts)
    time.sleep(3)
    (cluster.directory / "exit").touch()
    require(poll_until((cluster.directory / "restarted").exists, 100), f"db is down 100 s after its exit: {cluster.get_explanation('db')}")
    wait_until(lambda: cluster.look_up("api"), 60, "api is not listed")
    return "db and api serve"


run_cases({"shortage": partial(check_restart, budget_watts=80), "control": partial(check_restart, budget_watts=100)})
