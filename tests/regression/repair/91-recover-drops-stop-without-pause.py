#!/usr/bin/env python3
"""LR4, CT4: after lumen recover, the region begins paused if the log ends with any stop order."""
from repair_cases import *


def fence_machine(cluster, name):
    wait_until(lambda: cluster.run_lumen("fence", name, "--reason", "test").returncode == 0, 60, f"lumen fence accepts {name}")


def replace_or_restart_nodes(cluster, is_recovered):
    if is_recovered:
        recover_ledger(cluster)
    else:
        kill_nodes(cluster)
        for name in NODE_NAMES:
            cluster.start_node(name)
    cluster.wait_for_leader()


def check_spare_machine(cluster, is_recovered):
    """m3 has no declared instance, and runs the replacement of web."""
    cluster.write_manifest([build_web_service("web", 6000, ["m1"], replace="after_fence"), {"name": "other", "machines": ["m2"]}], MACHINE_NAMES)
    for machine in cluster.manifest["machines"]:
        machine["spare_slots"] = int(machine["name"] == "m3")
    cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(2, 90)
    cluster.machines["m1"].cut_power()
    fence_machine(cluster, "m1")
    wait_until(lambda: list_answer_machines(cluster, "web") == ["m3"], 60, "the replacement is ready")
    cluster.run_control("stop", "m3")
    wait_until(lambda: list_answer_machines(cluster, "web") != ["m3"], 60, "the replacement stops")
    stop_seconds = read_clock()
    replace_or_restart_nodes(cluster, is_recovered)
    fence_machine(cluster, "m1")  # step 6 of docs/ledger-repair.md
    require(not poll_until(lambda: cluster.list_events("web", since_seconds=stop_seconds), 20), "web started on the stopped m3, without lumen start or resume")
    return "m3 stays stopped"


def check_removed_service(cluster, is_recovered):
    cluster.start([{"name": "db"}, {"name": "other", "machines": list(MACHINE_NAMES)}, {"name": "third"}], MACHINE_NAMES)
    cluster.wait_for_ready_count(5, 90)
    cluster.run_control("stop", "db")
    cluster.wait_for_ready_count(4)
    cluster.manifest["services"].remove(get_service(cluster, "db"))
    apply_manifest(cluster)
    replace_or_restart_nodes(cluster, is_recovered)
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 60, "all machines register")
    cluster.run_lumen("resume", "--reason", "test")
    cluster.run_control("rollback", "1")
    require(not poll_until(lambda: len(cluster.list_events("db")) > 1, 20), "the rollback started the stopped db, without lumen start")
    return "db stays stopped"


run_cases({
    f"{kind}-{name}": lambda cluster, function=function, kind=kind: function(cluster, kind == "trigger")
    for name, function in (("spare-machine", check_spare_machine), ("removed-service", check_removed_service)) for kind in ("trigger", "control")
})
