#!/usr/bin/env python3
"""CT4, SC2: `lumen start MACHINE` restores what `lumen stop MACHINE` has stopped, in whichever order its instances have exited.

The budget of 100 W holds db (80 W to start, 40 W to run) and then cache (40 W), both of priority 0 on m1. batch (priority 4, 30 W) is left out.
slow_cache: cache exits 3 s after db. control: db exits 3 s after cache.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))
SERVICES = [
    {"name": "db", "priority": 0, "start_watts": 80, "run_watts": 40},
    {"name": "cache", "priority": 0, "start_watts": 40, "run_watts": 40},
    {"name": "batch", "priority": 4, "start_watts": 30, "run_watts": 30, "machines": ["m2"]},
]
SLOW_EXIT = {"command": build_shell_command("trap 'trap \"\" TERM; sleep 3; record_event exit; exit' TERM; while :; do sleep 0.1; done")}


def check_restart(cluster, slow_service_name):
    cluster.start([service | SLOW_EXIT if service["name"] == slow_service_name else service for service in SERVICES], domains=[{"name": "site", "budget_watts": 200}])
    cluster.wait_for_ready_count(3, 60)
    cluster.run_control("budget", "set", "site", 100)
    cluster.cut_power()
    cluster.restore_power()
    wait_until(lambda: len(cluster.list_events()) == 5 and cluster.look_up("db") and cluster.look_up("cache"), 60, "db and cache did not start after the power cut")
    stop_seconds = read_clock()
    cluster.run_control("stop", "m1")
    wait_until(lambda: cluster.list_events(slow_service_name, "exit"), 30, f"{slow_service_name} did not exit")
    time.sleep(3)
    cluster.run_control("start", "m1")
    has_started = poll_until(lambda: cluster.look_up("db") and cluster.look_up("cache"), TIMEOUT_SECONDS)
    started_names = [event["service"] for event in cluster.list_events(since_seconds=stop_seconds)]
    require(has_started, f"starts since the stop, {TIMEOUT_SECONDS} s after lumen start: {started_names}; {cluster.get_explanation('db')}")
    return "db and cache started again"


run_cases({"slow_cache": partial(check_restart, slow_service_name="cache"), "control": partial(check_restart, slow_service_name="db")})
