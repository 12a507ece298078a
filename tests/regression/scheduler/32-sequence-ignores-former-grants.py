#!/usr/bin/env python3
"""SC1, SC2: the order of starts must allow for the watts that open grants of an earlier plan still hold.

old runs with 40 W of a budget of 110 W. One `lumen apply` adds db (priority 0, 65 W to start, 10 W to run, after a oneshot of 60 s)
and batch (priority 4, 20 W). Both fit beside old if db starts first.
removed: the change also removes old, which keeps running. lowered: it lowers the watts of old to 1. control: it leaves old as it is.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 100))
OLD = {"name": "old", "start_watts": 40, "run_watts": 40}
ADDED_SERVICES = [
    {"name": "setup", "type": "oneshot", "start_watts": 0, "run_watts": 0, "command": build_shell_command("sleep 60")},
    {"name": "db", "priority": 0, "start_watts": 65, "run_watts": 10, "depends_on": ["setup"]},
    {"name": "batch", "priority": 4, "start_watts": 20, "run_watts": 20, "machines": ["m2"]},
]
DOMAINS = [{"name": "site", "budget_watts": 110}]


def check_added_services(cluster, kept_services):
    cluster.start([OLD], domains=DOMAINS)
    cluster.wait_for_ready_count(1, 60)
    cluster.write_manifest(kept_services + ADDED_SERVICES, domains=DOMAINS)
    cluster.run_control("apply", cluster.manifest_path, "--allow-removal")
    has_started = poll_until(lambda: cluster.list_events("db") and cluster.list_events("batch"), TIMEOUT_SECONDS)
    require(has_started, f"starts after {TIMEOUT_SECONDS} s: {[event['service'] for event in cluster.list_events()]}; {cluster.get_explanation('db')}")
    return "db and batch started"


run_cases({
    "removed": partial(check_added_services, kept_services=[]),
    "lowered": partial(check_added_services, kept_services=[OLD | {"start_watts": 1, "run_watts": 1}]),
    "control": partial(check_added_services, kept_services=[OLD]),
})
