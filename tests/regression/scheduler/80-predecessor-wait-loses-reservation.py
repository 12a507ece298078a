#!/usr/bin/env python3
"""SC1, SC2: an instance that waits for the exit of its predecessor must keep its reservation.

One `lumen apply --stop-removed` changes the port of db (priority 0, 90 W to start, 10 W to run) and adds batch (priority 4, 20 W).
Both fit the budget of 100 W if db starts first. In the control the same two changes are applied one after another.
"""
from functools import partial

from cases import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 40))
DB = {"name": "db", "priority": 0, "start_watts": 90, "run_watts": 10, "port": 5000, "probe": {"running": "1s"},
      "command": build_shell_command("trap 'sleep 2; exit' TERM; while :; do sleep 0.1; done")}
BATCH = {"name": "batch", "priority": 4, "start_watts": 20, "run_watts": 20, "machines": ["m2"]}
DOMAINS = [{"name": "site", "budget_watts": 100}]


def apply_services(cluster, services):
    cluster.write_manifest(services, domains=DOMAINS)
    cluster.run_control("apply", cluster.manifest_path, "--stop-removed")


def check_port_change(cluster, is_one_change):
    cluster.start([DB], domains=DOMAINS)
    cluster.wait_for_ready_count(1, 60)
    if not is_one_change:
        apply_services(cluster, [DB | {"port": 5001}])
        wait_until(lambda: len(cluster.list_events("db")) == 2, TIMEOUT_SECONDS, "db did not start at port 5001")
    apply_services(cluster, [DB | {"port": 5001}, BATCH])
    has_started = poll_until(lambda: len(cluster.list_events("db")) == 2 and cluster.list_events("batch"), TIMEOUT_SECONDS)
    require(has_started, f"starts after {TIMEOUT_SECONDS} s: {[event['service'] for event in cluster.list_events()]}; {cluster.get_explanation('db')}")
    return "db and batch started"


run_cases({"one_change": partial(check_port_change, is_one_change=True), "control": partial(check_port_change, is_one_change=False)})
