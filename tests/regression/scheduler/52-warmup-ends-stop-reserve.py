#!/usr/bin/env python3
"""CT4: the run_watts of a stopped instance stay reserved across a change that lowers no budget.

In a budget of 100 W, db runs with 20 W and api with 60 W, so batch (70 W, added later) is left out. The operator stops api.
db then restarts, and draws 70 W until its warmup ends. During that warmup:
apply: the operator applies a manifest with one more service of 0 W. budget: raises the budget to 101 W. control: does nothing.
"""
from functools import partial

from cases import *

WARMUP_SECONDS = 8
DB_SCRIPT = 'until rm "$CASE_DIRECTORY/fault" 2>/dev/null; do sleep 0.5; done; exit 1'
SERVICES = [
    {"name": "db", "priority": 0, "start_watts": 70, "run_watts": 20, "warmup": f"{WARMUP_SECONDS}s", "command": build_shell_command(DB_SCRIPT)},
    {"name": "api", "priority": 1, "start_watts": 60, "run_watts": 60},
    {"name": "batch", "priority": 1, "start_watts": 75, "run_watts": 70, "start_estimate": "1m"},
]
DOMAINS = [{"name": "site", "budget_watts": 200}]


def apply_services(cluster, services):
    cluster.write_manifest(services, domains=DOMAINS)
    cluster.run_control("apply", cluster.manifest_path)


def check_reserve(cluster, change):
    cluster.start(SERVICES[:2], domains=DOMAINS)
    cluster.wait_for_ready_count(2, 60)
    time.sleep(WARMUP_SECONDS + 1)
    cluster.run_control("budget", "set", "site", 100)
    apply_services(cluster, SERVICES)
    cluster.run_control("stop", "api")
    cluster.wait_for_ready_count(1)
    (cluster.directory / "fault").touch()
    wait_until(lambda: len(cluster.list_events("db")) == 2, 30, "db restarts")
    cluster.wait_for_ready_count(1)
    if change == "apply":
        apply_services(cluster, [*SERVICES, {"name": "extra"}])
    elif change == "budget":
        cluster.run_control("budget", "set", "site", 101)
    poll_until(lambda: cluster.list_events("batch"), WARMUP_SECONDS + 5)
    cluster.run_control("start", "api")
    require(poll_until(lambda: len(cluster.list_events("api")) == 2, 15),
            f"api stays down, and batch has {len(cluster.list_events('batch'))} launches: {cluster.get_explanation('api')}")
    return "api started again"


run_cases({change: partial(check_reserve, change=change) for change in ("apply", "budget", "control")})
