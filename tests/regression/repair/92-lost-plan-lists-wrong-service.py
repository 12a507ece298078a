#!/usr/bin/env python3
"""BR1, BR6: after lumen recover has lost plan versions, no process is taken for an instance of another service.

Two lost versions add web and then db to m1. Applied in one change, the same manifest exchanges their instance IDs. The agent then
refuses it, and so the operator gives it the active plan.
"""
from repair_cases import *


def delete_plan_files(cluster, machine):
    for name in ("applied-plan.bin", "plan-differences.bin"):
        (machine.directory / name).unlink(missing_ok=True)


def check_answers(cluster, is_plan_lost, replace_plan):
    cluster.write_manifest([build_web_service("web", 6000, ["m2"])], MACHINE_NAMES)
    cluster.initialize()
    backup_directory = cluster.directory / "backup"
    shutil.copytree(get_node_directory(cluster, "ledger-1"), backup_directory)
    cluster.restore_power()
    cluster.wait_for_ready_count(1, 90)
    get_service(cluster, "web")["machines"].append("m1")
    apply_manifest(cluster)
    add_service(cluster, {"name": "db", "port": 5000, "machines": ["m1"]})  # It never listens, so it is never ready.
    cluster.manifest["services"].reverse()
    apply_manifest(cluster)
    cluster.wait_for_ready_count(2, 60)
    wait_until(lambda: cluster.list_events("db"), 60, "db is launched")

    recover_ledger(cluster, [backup_directory] if is_plan_lost else None)
    cluster.wait_for_leader()
    for _ in range(3):  # lumen recover says to apply changes until the version is above that of the agents.
        cluster.manifest["domains"][0]["budget_watts"] += 1
        apply_manifest(cluster)
    cluster.run_lumen("resume", "--reason", "test")
    has_joined = bool(poll_until(lambda: list_unaccounted_machines(cluster) == [], 20))
    machine = cluster.machines["m1"]
    machine.kill_agent()
    replace_plan(cluster, machine)
    machine.start_agent()

    add_service(cluster, {"name": "app", "machines": ["m2"], "depends_on": ["db"]})
    apply_manifest(cluster)
    has_app_started = bool(poll_until(lambda: cluster.list_events("app"), 30))
    answer = list_answer_machines(cluster, "db")
    require(not answer and not has_app_started,
            f"db, which never listened, is listed on {answer}; its hard dependent started: {has_app_started}; m1 had joined by itself: {has_joined}")
    reboot_machine(machine)  # docs/ledger-repair.md, "Lost plan versions"
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 60, "m1 registers after its reboot")
    return "db is not listed, and app waits"


run_cases({
    "trigger-provision": lambda cluster: check_answers(cluster, True, provision_directory),
    "trigger-deleted-plan": lambda cluster: check_answers(cluster, True, delete_plan_files),
    "control": lambda cluster: check_answers(cluster, False, provision_directory),
})
