#!/usr/bin/env python3
"""G3, G4, LR5: lumen recover from outdated copies of the node directories does not reinstate a fence that has ended.

Trigger: the copies are from the time of the fence, and the machine runs its instance but does not answer lumen recover.
"""
from functools import partial

from repair_cases import *

ALL_MACHINE_NAMES = (*MACHINE_NAMES, "m4", "m5")


def check_fence(cluster, uses_backups):
    cluster.start([build_web_service("db", 8080, ["m1"], replace="after_fence")], ALL_MACHINE_NAMES)
    cluster.wait_for_ready_count(1)
    machine = cluster.machines["m1"]
    machine.cut_power()
    wait_until(lambda: cluster.run_lumen("fence", "m1", "--reason", "test").returncode == 0, 30, "the fence of m1")
    host = wait_until(lambda: set(list_answer_machines(cluster, "db") or []) - {"m1"}, 30, "the replacement is listed").pop()
    time.sleep(1)
    backups = [shutil.copytree(get_node_directory(cluster, name), cluster.directory / "backup" / name) for name in NODE_NAMES]

    machine.boot()
    time.sleep(3)
    cluster.machines[host].cut_power()
    cluster.machines[host].boot()
    wait_until(lambda: list_answer_machines(cluster, "db") == ["m1"], 30, "db has returned to m1")
    machine.kill_agent()
    recover_ledger(cluster, backups if uses_backups else None)
    recover_seconds = read_clock()
    launches = poll_until(lambda: cluster.list_events("db", since_seconds=recover_seconds), 20)
    socket.create_connection((machine.address, 8080)).close()
    require(not launches, f"the after_fence instance of db started on {launches and launches[0]['machine']} while it serves on m1")
    return "db runs only on m1"


run_cases({"trigger": partial(check_fence, uses_backups=True), "control": partial(check_fence, uses_backups=False)})
