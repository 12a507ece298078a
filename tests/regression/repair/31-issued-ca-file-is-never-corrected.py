#!/usr/bin/env python3
"""CE6, G9: a machine that gets the three files of lumen certificate issue trusts the ledger's CAs afterwards.

retired: the files are issued during the rotation, and installed after its end.
missing: the files are issued with the former CA, which still works during the rotation.
"""
from functools import partial

from repair_cases import *

ANNOUNCEMENT_PORT = 7490


def start_rotation(cluster):
    cluster.start([{"name": "db"}], MACHINE_NAMES)
    cluster.wait_for_ready_count(1, 90)
    wait_until(lambda: cluster.run_lumen("doctor").returncode == 0, 30, "lumen doctor passes")
    return begin_ca_rotation(cluster)


def issue_files(cluster, authority, user_flags):
    run_checked(cluster, "certificate", "issue", "machine/m1", "--ca", authority, "--output", cluster.directory / "issued", "--reason", "test", *user_flags)


def install_files(cluster, user_flags):
    machine = cluster.machines["m1"]
    shutil.copytree(cluster.directory / "issued", machine.directory, dirs_exist_ok=True)
    upgrade_agent(machine, cluster.binary)
    time.sleep(10)
    wait_until(lambda: read_json(cluster, "certificate", "list", *user_flags).get("uninformed_machines") == [], 30, "every machine is informed")


def finish_rotation(cluster, authority, user_flags):
    return cluster.run_lumen("certificate", "rotate-ca", "finish", "--ca", authority, "--reason", "test", *user_flags)


def check_retired_authority(is_issued_before_finish, cluster):
    authority, user_flags = start_rotation(cluster)
    if is_issued_before_finish:
        issue_files(cluster, authority, user_flags)
    finish_rotation(cluster, authority, user_flags).check_returncode()
    if not is_issued_before_finish:
        issue_files(cluster, authority, user_flags)
    install_files(cluster, user_flags)
    status = call_api(cluster.cluster_directory / "operator", cluster.machines["m1"].address, ANNOUNCEMENT_PORT, "/v1/host")
    require(status != 200, f"m1 answers a certificate of the retired CA with 200; lumen doctor exits {cluster.run_lumen('doctor', *user_flags).returncode}")
    return "m1 refuses the retired CA"


def check_new_authority(uses_former_authority, cluster):
    authority, user_flags = start_rotation(cluster)
    issue_files(cluster, cluster.cluster_directory / "ca" if uses_former_authority else authority, user_flags)
    install_files(cluster, user_flags)
    require(poll_until(lambda: finish_rotation(cluster, authority, user_flags).returncode == 0, 15, 3),
            f"rotate-ca finish still fails after 25 s: {format_output(finish_rotation(cluster, authority, user_flags))}")
    return "the rotation is finished"


run_cases({
    "retired": partial(check_retired_authority, True), "retired-control": partial(check_retired_authority, False),
    "missing": partial(check_new_authority, True), "missing-control": partial(check_new_authority, False),
})
