#!/usr/bin/env python3
"""The pacing of launches withholds no grant and repeats none, beside a stop, a plan change or a failover.

m2's agent is paused for 0.3 s at a time while 30 instances of a bulk service start on each machine. Each case acts while
the agent has queued grants. Drills cannot show this, because their agents pace no launch.
"""
import random
import signal
import threading
import time
from functools import partial

from cases import *

INSTANCE_COUNT = 60
BULK = {"name": "bulk", "machines": ["m1", "m2"] * (INSTANCE_COUNT // 2), "max_starts": 40}


def starve_agent(machine, has_ended):
    while not has_ended.is_set():
        machine.signal_agent(signal.SIGSTOP)
        time.sleep(random.uniform(0.2, 0.4))
        machine.signal_agent(signal.SIGCONT)
        time.sleep(0.002)


def stop_and_start(cluster):
    cluster.run_control("stop", "bulk")
    cluster.wait_for_ready_count(1, 60)
    stop_seconds = read_clock()
    time.sleep(5)
    require(not cluster.list_events("bulk", since_seconds=stop_seconds), "a queued grant was launched after the stop")
    cluster.run_control("start", "bulk")
    return stop_seconds


def change_plan(cluster):
    cluster.write_manifest([{"name": "base"}, BULK | {"max_starts": 50}])
    cluster.run_control("apply", cluster.manifest_path)
    return 0


def restart_nodes(cluster):
    for node in cluster.manifest["orchestrator"]["nodes"]:
        cluster.kill_node(node["name"])
        cluster.start_node(node["name"])
    return 0


def check_launches(cluster, act):
    cluster.start([{"name": "base"}])
    cluster.wait_for_ready_count(1)
    has_ended = threading.Event()
    starver = threading.Thread(target=starve_agent, args=(cluster.machines["m2"], has_ended))
    starver.start()
    try:
        time.sleep(5)
        cluster.write_manifest([{"name": "base"}, BULK])
        cluster.run_control("apply", cluster.manifest_path)
        wait_until(lambda: len(cluster.list_events("bulk")) > INSTANCE_COUNT // 3, 60, "m1 launches too few instances")
        launch_count = len(cluster.list_events("bulk"))
        since_seconds = act(cluster)
        time.sleep(5)
    finally:
        has_ended.set()
        starver.join()
    cluster.wait_for_ready_count(INSTANCE_COUNT + 1, 60)
    final_count = len(cluster.list_events("bulk", since_seconds=since_seconds))
    require(final_count == INSTANCE_COUNT, f"{final_count} launches, expected {INSTANCE_COUNT}")
    return f"{launch_count} of {INSTANCE_COUNT} instances had been launched at the action"


run_cases({act.__name__: partial(check_launches, act=act) for act in (stop_and_start, change_plan, restart_nodes)})
