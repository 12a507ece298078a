#!/usr/bin/env python3
"""HA6, CL9: a rollback to a plan version from before the upgrade keeps the hold of a primary whose probe has its own port.

$LUMEN_SECOND_RELEASE is the executable of fef1084. The control rolls back to a version with the same declarations.
"""
from repair_cases import *

PRIMARY = {
    "name": "primary", "probe": {"http": "/health", "port": 8008, "interval": "1s"},
    "command": build_python_command('serve_http(socket.create_server((environment["LUMEN_ADDRESS"], 8008)))'),
}


def check_hold(cluster, restored_version):
    if "LUMEN_SECOND_RELEASE" not in os.environ:
        return "skipped without $LUMEN_SECOND_RELEASE"
    present_binary, cluster.binary = cluster.binary, os.environ["LUMEN_SECOND_RELEASE"]
    cluster.start([PRIMARY, {"name": "other", "machines": ["m2"]}])
    cluster.wait_for_ready_count(2, 90)
    upgrade_cluster(cluster, present_binary)
    apply_manifest(cluster)  # version 2, as the upgrade steps require
    get_service(cluster, "other")["priority"] = 3
    apply_manifest(cluster)
    cluster.run_control("rollback", restored_version)
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("handover")
    run_system_command(*cluster.machines["m1"].build_namespace_command("kill", cluster.list_events("primary")[0]["pid"]))
    cluster.wait_for_ready_count(1, 60)
    time.sleep(75)

    cluster.cut_power()
    boot_seconds = read_clock()
    cluster.restore_power()
    for machine in cluster.machines.values():
        subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stderr=subprocess.DEVNULL)
    wait_until(lambda: cluster.list_events("other", since_seconds=boot_seconds), 60, "the recovery starts service other")
    require(not poll_until(lambda: cluster.list_events("primary", since_seconds=boot_seconds), 8),
            f"after lumen rollback {restored_version}, the recovery started primary, which had been down for 75 s in standby")
    return "primary is held"


run_cases({"trigger": lambda cluster: check_hold(cluster, 1), "control": lambda cluster: check_hold(cluster, 2)})
