#!/usr/bin/env python3
"""CT5: a stop signals a service only after its dependents have exited, also if a plan changes a dependent's port meanwhile.

`lumen stop db` first stops api, which saves for 15 s. During that time a plan changes the port of api. The control changes its priority.
"""
from functools import partial

from cases import *

DB = {"name": "db", "command": build_shell_command("trap 'record_event signal; exit' TERM; while :; do sleep 0.1; done")}
API = {"name": "api", "machines": ["m2"], "depends_on": ["db"], "port": 5000, "probe": {"running": "1s"}, "stop_timeout": "2m",
       "command": build_shell_command("trap 'trap \"\" TERM; record_event signal; sleep 15; record_event exit; exit' TERM; while :; do sleep 0.1; done")}


def check_stop_order(cluster, api_change):
    cluster.start([DB, API])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("stop", "db")
    wait_until(lambda: cluster.list_events("api", "signal"), 30, "api got no signal")
    cluster.write_manifest([DB, API | api_change])
    cluster.run_control("apply", cluster.manifest_path)
    if cluster.list_events("api", "exit"):
        raise RuntimeError("api exited before the plan change")
    exit_seconds = wait_until(lambda: cluster.list_events("api", "exit"), 30, "api did not exit")[0]["seconds"]
    signal_seconds = wait_until(lambda: cluster.list_events("db", "signal"), 30, "db got no signal")[0]["seconds"]
    require(signal_seconds >= exit_seconds, f"db got SIGTERM {exit_seconds - signal_seconds:.1f} s before api had exited")
    return "db got SIGTERM after api had exited"


run_cases({"port_change": partial(check_stop_order, api_change={"port": 5001}), "control": partial(check_stop_order, api_change={"priority": 1})})
