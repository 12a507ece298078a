#!/usr/bin/env python3
"""BR1, BR6: in standby, a dead gated instance becomes ready through the endpoint of a caller that ended long before.

db on m1 is updated once after the handover, so its first caller ends. Another program then gets that endpoint, and db dies.
A partial outage follows, in which api, which depends on db, must wait.
pod: a pod without lumen wait gets the first pod's address. task: a task of another gated service gets the first task's dynamic port.
control: the other pod gets an address that db never had.
"""
from gated_cases import *


def check_dead_dependency(cluster, variant):
    probe = {"http": "/ready"} | FAST_PROBE
    db_probe = probe if variant == "task" else probe | {"port": 8080}
    cluster.start([build_gated_service("db", ["m1"], probe=db_probe if variant != "task" else None), build_gated_service("web", ["m1"]),
                   build_gated_service("api", ["m3"], port=8000, probe=probe, depends_on=["db"])], ("m1", "m2", "m3", "m4"))
    m1, _, m3, m4 = cluster.machines.values()

    def start_db(index):
        return m1.start_task("db", f"db-{index}", 25000 + index) if variant == "task" else m1.start_pod("db", f"db-{index}", f"127.30.1.{index}", 8080)

    first_process, web_process = start_db(1), m1.start_task("web", "web-1", 26000)
    m3.start_task("api", "api-1", 8000)
    prepare_ready_count(cluster, 3)
    hand_over(cluster)
    for index in (2, 3):
        kill_process(first_process)
        time.sleep(3)
        first_process = start_db(index)
        time.sleep(3)
        prepare_until(lambda: cluster.look_up("db"), 20, "the updated db is not listed")
    if variant == "task":
        kill_process(web_process)
        m1.start_task("web", "web-2", 25002)
    else:
        m1.start_server("unrelated", 8080, "127.30.1.2" if variant == "pod" else "127.30.1.99")
    time.sleep(2)
    kill_process(first_process)
    time.sleep(30)
    listed = cluster.look_up("db", wait="3s")

    for machine in (m3, m4):
        machine.cut_power()
    cut_seconds = read_clock()
    for machine in (m3, m4):
        machine.boot()
    m3.start_task("api", "api-2", 8000)
    has_started = bool(poll_until(lambda: cluster.list_events("api", since_seconds=cut_seconds), 15))
    require(not listed and not has_started, f"30 s after the last process of db ended, its answer is {listed}; its hard dependent has started: {has_started}")
    return "db is not listed, and api waits"


run_cases({variant: lambda cluster, variant=variant: check_dead_dependency(cluster, variant) for variant in ("pod", "task", "control")})
