#!/usr/bin/env python3
"""G5, AP1: before a handover, a correct plan after a scale-down must keep the remaining task ready.

db has two tasks with dynamic ports on m1. Its scheduler ends one, and the plan follows. Then api, a hard dependent, calls.
trigger: the task that called first ends. control: the task that called second ends.
"""
from gated_cases import *


def check_scale_down(cluster, ended_index):
    cluster.start([build_gated_service("db", ["m1", "m1"], replace="always"), build_gated_service("api", ["m2"], port=8000, depends_on=["db"])])
    m1, m2 = cluster.machines.values()
    tasks = []
    for index in range(2):
        tasks.append(m1.start_task("db", f"db[{index}]", 20001 + index))
        prepare_ready_count(cluster, index + 1)
    kill_process(tasks.pop(ended_index))
    prepare_ready_count(cluster, 1)
    get_service(cluster, "db")["machines"] = ["m1"]
    apply_manifest(cluster)
    time.sleep(3)
    m2.start_task("api", "api[0]", 8000)
    has_started = poll_until(lambda: cluster.list_events("api"), 30)
    if tasks[0].poll() is not None:
        raise RuntimeError("the remaining task of db has exited")
    require(has_started, f"api has not started after 30 s, although a task of db runs; listed: {cluster.look_up('db')}; {cluster.get_explanation('db')}")
    return "api has started"


run_cases({"trigger": lambda cluster: check_scale_down(cluster, 0), "control": lambda cluster: check_scale_down(cluster, 1)})
