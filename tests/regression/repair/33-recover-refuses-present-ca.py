#!/usr/bin/env python3
"""LR3: lumen recover accepts the present CA with a node's backup from before the rotation, also while no agent answers."""
from repair_cases import *


def check_recovery(cluster, has_revocation):
    cluster.start([{"name": "db"}], MACHINE_NAMES)
    wait_until(lambda: cluster.run_lumen("doctor").returncode == 0, 90, "lumen doctor passes")
    if has_revocation:
        run_checked(cluster, "certificate", "revoke", "user/bob", "--reason", "test")
    time.sleep(2)
    cluster.kill_node("ledger-1")
    backup = shutil.copytree(get_node_directory(cluster, "ledger-1"), cluster.directory / "backup")
    cluster.start_node("ledger-1")
    wait_for_all_nodes(cluster)
    authority, flags = rotate_ca(cluster)
    cluster.cut_power()

    result = run_recover(cluster, [backup], authority=authority, flags=flags)
    if result.returncode:
        retired_result = run_recover(cluster, [backup], flags=flags)
        require(False, f"with the present CA: {format_output(result)}; with the retired CA lumen recover exits {retired_result.returncode}")
    start_recovered_nodes(cluster)
    for machine in cluster.machines.values():
        machine.boot()
    wait_until(lambda: list_unaccounted_machines(cluster, *flags) == [], 60, "every machine registers")
    return "every machine has joined the recovered ledger"


run_cases({"trigger": lambda cluster: check_recovery(cluster, True), "control": lambda cluster: check_recovery(cluster, False)})
