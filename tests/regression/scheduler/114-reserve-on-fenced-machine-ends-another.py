#!/usr/bin/env python3
"""CT4, G5: the stop of an instance on a dead machine does not end the reserve of another stopped instance.

api (50 W) and web (40 W) run with db (10 W) under 100 W, and two batch services are left out. api's machine dies and is fenced, and batch-1 gets its watts.
The operator stops web, adds a service of 0 W, and starts web. late_stop: api was stopped after its machine's death. early_stop: before it. control: never.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
TOPOLOGY = {"domains": [{"name": "site", "budget_watts": 200}]}


def build_service(name, machine_name, priority, watts, **settings):
    return {"name": name, "machines": [machine_name], "priority": priority, "start_watts": watts, "run_watts": watts} | settings


RUNNING = [build_service("db", "m3", 0, 10), build_service("api", "m2", 0, 50), build_service("web", "m3", 1, 40)]
WAITING = [build_service("batch-1", "m1", 1, 50, start_estimate="2m"), build_service("batch-2", "m1", 1, 40, start_estimate="1m")]


def apply_services(cluster, services):
    cluster.write_manifest(services, MACHINE_NAMES, **TOPOLOGY)
    cluster.run_control("apply", cluster.manifest_path)


def check_reserve(stop_time, cluster):
    cluster.start(RUNNING, MACHINE_NAMES, **TOPOLOGY)
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("budget", "set", "site", 100)
    apply_services(cluster, RUNNING + WAITING)
    if stop_time == "early":
        cluster.run_control("stop", "api")
        cluster.wait_for_ready_count(2)
    cluster.machines["m2"].cut_power()
    time.sleep(7)
    if stop_time == "late":
        cluster.run_control("stop", "api")
    cluster.run_control("fence", "m2")
    cluster.wait_for_ready_count(3)
    cluster.run_control("stop", "web")
    cluster.wait_for_ready_count(2)
    time.sleep(3)
    launch_count = len(cluster.list_events())
    require(launch_count == 4, f"{launch_count} launches before the apply, expected 4")
    apply_services(cluster, RUNNING + WAITING + [{"name": "extra"}])
    poll_until(lambda: cluster.list_events("batch-1") and cluster.list_events("batch-2"), 6)
    cluster.run_control("start", "web")
    require(poll_until(lambda: len(cluster.list_events("web")) == 2, 15),
            f"web stays down after launches of {[event['service'] for event in cluster.list_events()]}: {cluster.get_explanation('web')}")
    return "web started again"


run_cases({"late_stop": partial(check_reserve, "late"), "early_stop": partial(check_reserve, "early"), "control": partial(check_reserve, None)})
