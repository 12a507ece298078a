#!/usr/bin/env python3
"""docs/status.md: lumen status suggests the start of a service only while a stop holds one of its instances.

batch is stopped. db is stopped and moved twice, so its second stop also holds the row that the first move has removed.
moved: db has one instance. sibling: it has a second one, which the stop still holds.
upgraded: as moved, but $LUMEN_SECOND_RELEASE does the first stop and move.
"""
from functools import partial

from plan_cases import *

MACHINE_NAMES = ("m1", "m2", "m3", "m4")


def stop_service_and_move(cluster, destination):
    run_change(cluster, "stop", "service/db")
    if not poll_until(lambda: cluster.run_lumen("move", "db/0", destination, "--reason", "test").returncode == 0, 30, 0.5):
        raise RuntimeError(f"lumen move db/0 {destination} was refused for 30 s")
    wait_for_endpoints(cluster, "db", [f"{destination}:5000"])


def restart_daemons(cluster):
    for name in NODE_NAMES:
        cluster.kill_node(name)
        cluster.start_node(name)
        cluster.wait_for_leader()
    for machine in cluster.machines.values():
        machine.kill_agent()
        machine.start_agent()
        wait_for_endpoints(cluster, "db", ["m2:5000"], machine_name=machine.name)


def check_suggestions(cluster, db_machines, begins_with_release=False):
    present_binary = cluster.binary
    if begins_with_release:
        if "LUMEN_SECOND_RELEASE" not in os.environ:
            return "skipped without $LUMEN_SECOND_RELEASE"
        cluster.binary = str(Path(os.environ["LUMEN_SECOND_RELEASE"]).resolve())
    start_plan(cluster, [{"name": "db", "port": 5000, "machines": db_machines}, {"name": "batch", "machines": ["m4"]}], MACHINE_NAMES)
    cluster.wait_for_ready_count(len(db_machines) + 4, 90)
    run_change(cluster, "stop", "service/batch")
    stop_service_and_move(cluster, "m2")
    if begins_with_release:
        cluster.binary = present_binary
        restart_daemons(cluster)
    stop_service_and_move(cluster, "m3")

    expected_services = ["batch", "db"] if len(db_machines) > 1 else ["batch"]
    def list_suggested_services():
        status = cluster.run_lumen("status").stdout
        return [name for name in ("batch", "db") if f"lumen start service/{name}" in status]
    poll_until(lambda: list_suggested_services() == expected_services, 10, 1)
    require(list_suggested_services() == expected_services, f"lumen status suggests the start of {list_suggested_services()}, expected {expected_services}")
    for name in expected_services:
        run_change(cluster, "start", f"service/{name}")
    cluster.wait_for_ready_count(len(db_machines) + 4)
    return f"the suggested start of {expected_services} releases every instance"


run_cases({
    "moved": partial(check_suggestions, db_machines=["m1"]),
    "sibling": partial(check_suggestions, db_machines=["m1", "m4"]),
    "upgraded": partial(check_suggestions, db_machines=["m1"], begins_with_release=True),
})
