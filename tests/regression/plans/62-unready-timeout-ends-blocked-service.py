#!/usr/bin/env python3
"""IN12, AP9, G5: unready_timeout stops no instance with an unready dependency, and a newly refused service keeps running.

api needs db, and both fail their probes for 12 s. An earlier apply --allow-refused has put api on a hard cycle. The control has no cycle.
"""
from functools import partial

from plan_cases import *

COMMAND = build_python_command("serve_http(open_listener(), lambda: not os.path.exists(environment['CASE_DIRECTORY'] + '/unhealthy'))")
PROBE = {"http": "/", "interval": "1s", "timeout": "3s"}
DB = {"name": "db", "port": 5000, "command": COMMAND, "probe": PROBE}
API = {"name": "api", "port": 5001, "machines": ["m2"], "command": COMMAND, "probe": PROBE, "depends_on": ["db", "auth"], "unready_timeout": "5s"}
AUTH = {"name": "auth", "port": 5002}


def check_passing_fault(cluster, is_triggered):
    start_plan(cluster, [DB, API, AUTH])
    wait_for_endpoints(cluster, "api", ["m2:5001"], 90)
    require_success(apply_plan(cluster, [DB, API, AUTH | {"depends_on": ["api" if is_triggered else "db"]}], "--allow-refused"))
    (cluster.directory / "unhealthy").touch()
    wait_for_endpoints(cluster, "api", [])
    time.sleep(12)
    (cluster.directory / "unhealthy").unlink()
    wait_for_endpoints(cluster, "db", ["m1:5000"])
    is_listed = poll_until(lambda: list_endpoints(cluster, "api"), 20, 1)
    process_count = sum((cluster.machines["m2"].get_process_directory(event["pid"]) / "cwd").exists() for event in cluster.list_events("api"))
    require(is_listed, f"api has {process_count} processes 20 s after db returned: {cluster.get_explanation('api')[:300]}")
    require(len(cluster.list_events("api")) == 1, "api was restarted")
    return "api kept running, and is listed again"


run_cases({"trigger": partial(check_passing_fault, is_triggered=True), "control": partial(check_passing_fault, is_triggered=False)})
