#!/usr/bin/env python3
"""SC1, SC7: a cold start without a fault starts every instance if the services fit one after another, also beside a start_together group.

quorum: 120 W hold db (70 W), then 2 members of lock (5 + 100 W), then the third (45 + 50 W). quorum_control: 125 W.
whole: 141 W hold db, then all of queue, then lock as a quorum, then api. whole_control: lock declares start_together: true.
`lumen check` passes each manifest.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 40))
QUORUM_SERVICES = [
    {"name": "lock", "machines": MACHINE_NAMES, "start_together": True, "start_watts": 50, "run_watts": 20, "priority": 0},
    {"name": "db", "start_watts": 70, "run_watts": 5, "priority": 2},
]


def build_whole_services(start_together):
    return [
        {"name": "lock", "machines": MACHINE_NAMES, "start_together": start_together, "start_watts": 40, "run_watts": 20, "priority": 2},
        {"name": "db", "start_watts": 61, "run_watts": 1, "priority": 2},
        {"name": "api", "start_watts": 20, "run_watts": 20, "priority": 1, "depends_on": ["lock"]},
        {"name": "queue", "machines": MACHINE_NAMES, "start_together": "all", "start_watts": 40, "run_watts": 10, "priority": 1},
    ]


def check_cold_start(services, budget_watts, cluster):
    cluster.start(services, MACHINE_NAMES, domains=[{"name": "site", "budget_watts": budget_watts}])
    require(cluster.run_lumen("check", cluster.manifest_path).returncode == 0, "lumen check refuses the manifest")
    cluster.wait_for_leader()
    expected_count = sum(len(service["machines"]) for service in cluster.manifest["services"])
    is_complete = poll_until(lambda: len(cluster.list_events()) == expected_count, TIMEOUT_SECONDS)
    starts = [event["service"] for event in cluster.list_events()]
    require(is_complete, f"starts after {TIMEOUT_SECONDS} s: {starts}; {cluster.get_explanation('db')}")
    return f"starts: {starts}"


run_cases({
    "quorum": partial(check_cold_start, QUORUM_SERVICES, 120),
    "quorum_control": partial(check_cold_start, QUORUM_SERVICES, 125),
    "whole": partial(check_cold_start, build_whole_services("all"), 141),
    "whole_control": partial(check_cold_start, build_whole_services(True), 141),
})
