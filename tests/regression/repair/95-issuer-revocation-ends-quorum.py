#!/usr/bin/env python3
"""CO1, CO3: lumen certificate revoke is refused if it would leave no quorum, also if it covers the witnesses through their issuer."""
from repair_cases import *


def check_quorum(cluster, is_node_down):
    cluster.start([build_web_service("web", 6000, ["m1"])], MACHINE_NAMES, excluded_machines=("m2", "m3"))
    cluster.wait_for_ready_count(1, 90)
    issuer_directory, output_directory = cluster.directory / "issuer", cluster.directory / "provisioned"
    cluster.run_control("certificate", "issue", "issuer/sync", "--ca", cluster.cluster_directory / "ca", "--output", issuer_directory)
    run_checked(cluster, "provision", "m2", "m3", "--ca", issuer_directory, "--output", output_directory)
    for name in ("m2", "m3"):
        cluster.machines[name].directory = output_directory / name
        cluster.machines[name].boot()
        wait_until(lambda: list_answer_machines(cluster, "web", name), 60, f"{name} answers lookups")
    time.sleep(8)  # The leader enrolls both witnesses.
    if is_node_down:
        leader = cluster.wait_for_leader()
        cluster.kill_node(next(name for name in NODE_NAMES if name != leader))
        time.sleep(3)
    cluster.run_control("budget", "set", "site", "9000")

    revocation = cluster.run_lumen("certificate", "revoke", "issuer/sync", "--reason", "test", "--timeout", "15s")
    time.sleep(8)
    control = cluster.run_lumen("budget", "set", "site", "8000", "--reason", "test")
    require(control.returncode == 0, f"revoke exited {revocation.returncode}; the ledger then commits nothing with 2 of 3 nodes up, "
                                     f"and m1 answers {list_answer_machines(cluster, 'web', 'm1')}")
    return f"revoke exited {revocation.returncode}, and the ledger works"


run_cases({"trigger": lambda cluster: check_quorum(cluster, True), "control": lambda cluster: check_quorum(cluster, False)})
