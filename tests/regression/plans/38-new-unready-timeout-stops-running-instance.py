#!/usr/bin/env python3
"""AP1: a plan change restarts nothing, and its timeouts apply from an instance's next start.

db has no unready_timeout, was ready, and now fails its probe. trigger: a plan gives it an unready_timeout of 3 s. control: a start_timeout of 3 s.
agent-restart: as trigger, and then the agent restarts.
"""
from functools import partial

from cases import *

DB = {"name": "db", "probe": {"exec": ["sh", "-c", 'test ! -e "$CASE_DIRECTORY/fault"'], "interval": "1s", "failure_threshold": 2},
      "command": build_shell_command("trap 'record_event signal; exit' TERM; while :; do sleep 1; done")}


def check_running_instance(cluster, timeout_name, restarts_agent=False):
    cluster.start([DB])
    cluster.wait_for_ready_count(1, 60)
    (cluster.directory / "fault").touch()
    wait_until(lambda: cluster.look_up("db") == [], 30, "db is still listed")
    cluster.write_manifest([DB | {timeout_name: "3s"}])
    cluster.run_control("apply", cluster.manifest_path)
    if restarts_agent:
        time.sleep(2)
        cluster.machines["m1"].kill_agent()
        cluster.machines["m1"].start_agent()
    require(not poll_until(lambda: cluster.list_events("db", "signal"), 20), f"db got SIGTERM after a plan change that added {timeout_name}")
    return "db kept running"


run_cases({
    "trigger": partial(check_running_instance, timeout_name="unready_timeout"),
    "agent-restart": partial(check_running_instance, timeout_name="unready_timeout", restarts_agent=True),
    "control": partial(check_running_instance, timeout_name="start_timeout"),
})
