#!/usr/bin/env python3
"""SC1, MA6: a soft dependency that fits starts before its dependent, also if that is a start_together: all group under a tight budget.

lock has 3 members of 30 start_watts, and a soft edge to cache, which draws 20 W. api needs lock. There is no fault.
trigger: 100 W hold cache and a quorum, but not cache and all members. ample: 110 W. quorum: 100 W, with start_together: true.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 45))


def check_cold_start(cluster, budget_watts, start_together):
    cluster.start([
        {"name": "cache", "start_watts": 20, "run_watts": 20},
        {"name": "lock", "machines": MACHINE_NAMES, "start_together": start_together, "start_watts": 30, "run_watts": 5,
         "depends_on": [{"service": "cache", "kind": "soft"}]},
        {"name": "api", "start_watts": 1, "run_watts": 1, "depends_on": ["lock"]},
    ], MACHINE_NAMES, domains=[{"name": "site", "budget_watts": budget_watts}])
    cluster.wait_for_leader()
    begin_seconds = read_clock()
    has_started = poll_until(lambda: cluster.list_events("api"), TIMEOUT_SECONDS)
    starts = [(event["service"], round(event["seconds"] - begin_seconds)) for event in cluster.list_events()]
    require(has_started, f"starts after {TIMEOUT_SECONDS} s: {starts}; {cluster.get_explanation('lock')}")
    require(starts[0][0] == "cache", f"lock started before cache: {starts}")
    return f"starts: {starts}"


run_cases({
    "trigger": partial(check_cold_start, budget_watts=100, start_together="all"),
    "ample": partial(check_cold_start, budget_watts=110, start_together="all"),
    "quorum": partial(check_cold_start, budget_watts=100, start_together=True),
})
