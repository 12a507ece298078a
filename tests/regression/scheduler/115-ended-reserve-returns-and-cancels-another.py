#!/usr/bin/env python3
"""CT4, G5: the ended reserve of an instance on a lost machine does not cancel that of another stopped instance.

api (50 W) and web (40 W) run with db (10 W) under 100 W, and two batch services of their priority are left out. The operator stops api.
Its machine dies, and batch-1 gets its watts after replace_after. The operator stops web, and starts it again.
In between, ledger: all nodes restart. failover: the leader restarts. returned: api's agent, which was only paused, continues. control: nothing happens.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]


def build_service(name, machine_name, watts, **settings):
    return {"name": name, "machines": [machine_name], "priority": 1, "start_watts": watts, "run_watts": watts} | settings


RUNNING = [build_service("db", "m3", 10, priority=0), build_service("api", "m2", 50), build_service("web", "m3", 40)]
WAITING = [build_service("batch-1", "m1", 50, start_estimate="2m"), build_service("batch-2", "m1", 40, start_estimate="1m")]


def write_services(cluster, services):
    cluster.write_manifest(services, MACHINE_NAMES, domains=[{"name": "site", "budget_watts": 200}])
    cluster.manifest["orchestrator"]["replace_after"] = "15s"
    cluster.save_manifest()


def check_reserve(fault, cluster):
    write_services(cluster, RUNNING)
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("budget", "set", "site", 100)
    write_services(cluster, RUNNING + WAITING)
    cluster.run_control("apply", cluster.manifest_path)
    cluster.run_control("stop", "api")
    cluster.wait_for_ready_count(2)
    time.sleep(1)
    if fault == "pause":
        cluster.machines["m2"].signal_agent(signal.SIGSTOP)
    else:
        cluster.machines["m2"].cut_power()
    cluster.wait_for_ready_count(3, 60)
    cluster.run_control("stop", "web")
    cluster.wait_for_ready_count(2)
    time.sleep(3)
    launch_count = len(cluster.list_events())
    require(launch_count == 4, f"{launch_count} launches after the stop of web, expected 4")
    if fault in ("failover", "ledger"):
        node_names = NODE_NAMES if fault == "ledger" else [cluster.wait_for_leader()]
        for name in node_names:
            cluster.kill_node(name)
        for name in node_names:
            cluster.start_node(name)
    elif fault == "pause":
        cluster.machines["m2"].signal_agent(signal.SIGCONT)
    poll_until(lambda: len(cluster.list_events()) > launch_count, 12)
    cluster.run_control("start", "web")
    require(poll_until(lambda: len(cluster.list_events("web")) == 2, 30),
            f"web stays down after launches of {[event['service'] for event in cluster.list_events()]}: {cluster.get_explanation('web')}")
    return "web started again"


run_cases({
    "ledger": partial(check_reserve, "ledger"), "failover": partial(check_reserve, "failover"),
    "returned": partial(check_reserve, "pause"), "control": partial(check_reserve, None)})
