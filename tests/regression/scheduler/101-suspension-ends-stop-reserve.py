#!/usr/bin/env python3
"""CT4, G5: the run_watts of a stopped instance stay reserved while its machine is briefly suspended.

As in scheduler/93, db runs with 20 W and api with 60 W of 100 W, so batch (70 W) is left out, and the operator stops api.
pause: the agent of api's machine is paused for 12 s. apply: meanwhile the operator adds a service of 0 W. failover: meanwhile the leader restarts.
late_stop: the stop is given during the pause. ledger: instead of the pause, all nodes are down for 6 s. control: the apply and the failover, without the pause.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
DB = {"name": "db", "machines": ["m3"], "priority": 0, "start_watts": 20, "run_watts": 20}
API = {"name": "api", "machines": ["m2"], "priority": 1, "start_watts": 60, "run_watts": 60}
BATCH = {"name": "batch", "priority": 1, "start_watts": 75, "run_watts": 70, "start_estimate": "1m"}
TOPOLOGY = {"domains": [{"name": "site", "budget_watts": 200}]}


def apply_services(cluster, services):
    cluster.write_manifest(services, MACHINE_NAMES, **TOPOLOGY)
    cluster.run_control("apply", cluster.manifest_path)


def restart_nodes(cluster, names, downtime_seconds):
    for name in names:
        cluster.kill_node(name)
    time.sleep(downtime_seconds)
    for name in names:
        cluster.start_node(name)


def check_reserve(steps, cluster):
    cluster.start([DB, API], MACHINE_NAMES, **TOPOLOGY)
    cluster.wait_for_ready_count(2, 90)
    cluster.run_control("budget", "set", "site", 100)
    apply_services(cluster, [DB, API, BATCH])
    if "late_stop" not in steps:
        cluster.run_control("stop", "api")
        cluster.wait_for_ready_count(1)
    machine = cluster.machines["m2"]
    if "pause" in steps:
        machine.signal_agent(signal.SIGSTOP)
    time.sleep(6)
    if "late_stop" in steps:
        cluster.wait_for_ready_count(1)
        cluster.run_control("stop", "api")
    if "apply" in steps:
        apply_services(cluster, [DB, API, BATCH, {"name": "extra"}])
    if "failover" in steps:
        restart_nodes(cluster, [cluster.wait_for_leader()], 0)
    if "ledger" in steps:
        restart_nodes(cluster, NODE_NAMES, 6)
    time.sleep(6)
    machine.signal_agent(signal.SIGCONT)
    poll_until(lambda: cluster.list_events("batch"), 6)
    cluster.run_control("start", "api")
    require(poll_until(lambda: len(cluster.list_events("api")) == 2, 15),
            f"api stays down, and batch has {len(cluster.list_events('batch'))} launches: {cluster.get_explanation('api')}")
    return "api started again"


run_cases({case_id: partial(check_reserve, steps) for case_id, steps in {
    "pause": ["pause"], "apply": ["pause", "apply"], "failover": ["pause", "failover"], "late_stop": ["pause", "late_stop"],
    "ledger": ["ledger"], "control": ["apply", "failover"]}.items()})
