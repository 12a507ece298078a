#!/usr/bin/env python3
"""P3, P6: lumen recover keeps standby, and ends it if the machines show an outage or a later `lumen arm`.

retired: db/0 is retired after the recovery, so the next outage must not start it.
The other cases recover from a backup that is in standby.
"""
from functools import partial

from repair_cases import *


def boot_at_gate(cluster, machine):
    machine.boot()
    return subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stderr=subprocess.DEVNULL)


def cut_machines(cluster):
    for machine in cluster.machines.values():
        machine.cut_power()


def list_started_machines(cluster, since_seconds):
    return sorted(event["machine"] for event in cluster.list_events("db", since_seconds=since_seconds))


def start_in_standby(cluster, is_automatic=False):
    """Returns the backups of the nodes."""
    cluster.write_manifest([build_web_service("db", 8080, MACHINE_NAMES, min_ready=1)], MACHINE_NAMES)
    if is_automatic:
        cluster.manifest["orchestrator"]["handover_after"] = "5s"
        cluster.save_manifest()
    cluster.initialize()
    cluster.restore_power()
    cluster.wait_for_ready_count(3)
    if not is_automatic:
        cluster.run_control("handover")
    wait_until(lambda: all(os.path.lexists(machine.directory / "gate-open") for machine in cluster.machines.values()), 60, "all gates are open")
    wait_for_idle_ledger(cluster, 3)
    return [shutil.copytree(get_node_directory(cluster, name), cluster.directory / "backup" / name) for name in NODE_NAMES]


def wait_for_registrations(cluster):
    wait_until(lambda: list_unaccounted_machines(cluster) == [], 30, "all agents register")


def check_retired(cluster):
    start_in_standby(cluster)
    recover_ledger(cluster)
    wait_for_registrations(cluster)
    cluster.wait_for_ready_count(3)
    pid = next(event["pid"] for event in cluster.list_events("db") if event["machine"] == "m1")
    run_system_command(*cluster.machines["m1"].build_namespace_command("kill", pid))
    time.sleep(10)
    cut_machines(cluster)
    time.sleep(6)
    boot_seconds = read_clock()
    for machine in cluster.machines.values():
        boot_at_gate(cluster, machine)
    wait_until(lambda: len(list_started_machines(cluster, boot_seconds)) >= 2, 60, "the region starts")
    time.sleep(5)
    started = list_started_machines(cluster, boot_seconds)
    require(started == ["m2", "m3"], f"db started on {started}, although that on m1 was retired")
    return "the retired instance is held"


def check_outage(cluster):
    backups = start_in_standby(cluster)
    kill_nodes(cluster)
    cut_machines(cluster)
    boot_seconds = read_clock()
    gates = [boot_at_gate(cluster, machine) for machine in cluster.machines.values()]
    recover_ledger(cluster, backups)
    wait_until(lambda: len(list_started_machines(cluster, boot_seconds)) == 3, 60, "the region starts")
    require(all(gate.poll() is None for gate in gates), "a gate has opened in the recovery")
    return "the region has armed itself"


def check_lost_arm(cluster):
    backups = start_in_standby(cluster)
    cluster.run_control("arm")
    cluster.machines["m1"].cut_power()
    boot_seconds = read_clock()
    gate = boot_at_gate(cluster, cluster.machines["m1"])
    wait_until(lambda: list_started_machines(cluster, boot_seconds), 30, "db starts on m1")
    recover_ledger(cluster, backups)
    wait_for_registrations(cluster)
    require(not poll_until(lambda: gate.poll() is not None, 10), "the gate of m1 has opened beside the instance that Lumen started")
    return "the gate stays closed"


def check_reboot(cluster, is_automatic):
    recover_ledger(cluster, start_in_standby(cluster, is_automatic))
    wait_for_registrations(cluster)
    cluster.machines["m1"].cut_power()
    boot_seconds = read_clock()
    gate = boot_at_gate(cluster, cluster.machines["m1"])
    wait_until(lambda: gate.poll() == 0, 60, "the gate of m1 opens")
    require(not list_started_machines(cluster, boot_seconds), "Lumen started db in standby")
    return "the gate has opened"


run_cases({
    "retired": check_retired, "outage": check_outage, "lost-arm": check_lost_arm,
    "reboot": partial(check_reboot, is_automatic=False), "automatic": partial(check_reboot, is_automatic=True),
})
