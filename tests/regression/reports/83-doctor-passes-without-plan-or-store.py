#!/usr/bin/env python3
"""MO1: lumen doctor must not pass if the ledger nodes have lost files that their next start needs. The rest of reports/04."""
from reports import *


def check_after_removal(cluster, patterns):
    start_two_services(cluster)
    wait_for_passing_doctor(cluster)
    for pattern in patterns:
        run_system_command("rm", "-r", *(cluster.cluster_directory / "nodes").glob(f"*/{pattern}"))
    time.sleep(5)
    return compare_doctor_with_cold_start(cluster)


run_cases({
    "plan": lambda cluster: check_after_removal(cluster, ["plan.bin"]),
    "store": lambda cluster: check_after_removal(cluster, ["raft/store"]),
    "control": lambda cluster: check_after_removal(cluster, []),
})
