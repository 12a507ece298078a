#!/usr/bin/env python3
"""CT5: a stop signals a service only after its stopped dependents have exited, also those of a service that a plan has removed.

api depends on db, and after SIGTERM saves until 8 s after the last command. A plan without --stop-removed removes api, which keeps running.
before_stop: `lumen stop region` follows the removal. during_stop: the removal follows `lumen stop db`, while api saves.
control: as before_stop, but the plan changes only the priority of api.
"""
from functools import partial

from cases import *

SAVE_SCRIPT = 'trap "" TERM; record_event signal; until test -e "$CASE_DIRECTORY/saved"; do sleep 0.5; done; record_event exit; exit'
DB = {"name": "db", "command": build_shell_command("trap 'record_event signal; exit' TERM; while :; do sleep 0.1; done")}
API = {"name": "api", "machines": ["m2"], "depends_on": ["db"], "stop_timeout": "2m",
       "command": build_shell_command(f"trap '{SAVE_SCRIPT}' TERM; while :; do sleep 0.5; done")}


def check_stop_order(cluster, next_services, stops_first):
    cluster.start([DB, API])
    cluster.wait_for_ready_count(2, 60)
    if stops_first:
        cluster.run_control("stop", "db")
        wait_until(lambda: cluster.list_events("api", "signal"), 30, "api got no signal")
    cluster.write_manifest(next_services)
    cluster.run_control("apply", cluster.manifest_path, "--allow-removal")
    if cluster.list_events("api", "exit"):
        raise RuntimeError("api exited before the plan change")
    if not stops_first:
        cluster.run_control("stop", "region")
    time.sleep(8)
    (cluster.directory / "saved").touch()
    exit_seconds = wait_until(lambda: cluster.list_events("api", "exit"), 30, "api did not exit")[0]["seconds"]
    signal_seconds = wait_until(lambda: cluster.list_events("db", "signal"), 30, "db got no signal")[0]["seconds"]
    require(signal_seconds >= exit_seconds, f"db got SIGTERM {exit_seconds - signal_seconds:.1f} s before api had exited")
    return "db got SIGTERM after api had exited"


run_cases({
    "before_stop": partial(check_stop_order, next_services=[DB], stops_first=False),
    "during_stop": partial(check_stop_order, next_services=[DB], stops_first=True),
    "control": partial(check_stop_order, next_services=[DB, API | {"priority": 1}], stops_first=False),
})
