#!/usr/bin/env python3
"""G5, HA5, docs/handover.md: the rename of a machine holds no instance that was up until the outage.

m1 has two workers without a port. worker/0 goes down in standby and is held, and worker/1 stays up. The power is then cut.
trigger: during the recovery, a manifest renames m1. control: it is applied with the former name. A run takes 90 s, because of the hold's delay.
"""
from functools import partial

from repair_cases import *

WORKER = {
    "name": "worker", "machines": ["m1", "m1", "m2"],
    "command": build_shell_command('touch "$CASE_DIRECTORY/up-$LUMEN_INDEX"; exec sleep 1000'),
    "probe": {"exec": ["sh", "-c", 'test -e "$CASE_DIRECTORY/up-$LUMEN_INDEX"'], "interval": "1s"},
}


def boot_at_gate(cluster, machine):
    machine.boot()
    subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def is_held(cluster, instance):
    return "no recovery starts it" in cluster.get_explanation(instance)


def check_sibling(cluster, name):
    cluster.start([WORKER], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("handover")
    (cluster.directory / "up-0").unlink()
    time.sleep(60)
    if not poll_until(lambda: is_held(cluster, "worker/0"), 30, 1) or is_held(cluster, "worker/1"):
        raise RuntimeError("worker/0 is not the only held instance after 90 s of downtime")

    cluster.cut_power()
    for path in cluster.directory.glob("up-*"):
        path.unlink()
    cluster.restore_power(excluded_machines=MACHINE_NAMES)
    for other_name in MACHINE_NAMES[1:]:
        boot_at_gate(cluster, cluster.machines[other_name])
    if not poll_until(lambda: list_answer_machines(cluster, "worker") == ["m2"], 40):
        raise RuntimeError("worker is not listed on m2 after 40 s")

    if not poll_until(lambda: cluster.run_lumen("fence", "m1", "--reason", "test").returncode == 0, 30, 1):
        raise RuntimeError("lumen fence m1 was refused for 30 s")
    machine, output_directory = cluster.machines["m1"], cluster.directory / "provisioned"
    cluster.manifest["machines"][0]["name"] = name
    get_service(cluster, "worker")["machines"] = [name, name, "m2"]
    apply_manifest(cluster, "--output", output_directory, "--allow-removal")
    if name != machine.name:
        former_directory = machine.directory.rename(cluster.directory / "former")
        (output_directory / name).rename(machine.directory)
        (machine.directory / "instances").mkdir()
        (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    boot_at_gate(cluster, machine)
    has_started = poll_until((cluster.directory / "up-1").exists, 15)
    require(has_started, f"worker/1 does not start: {cluster.get_explanation('worker/1')}")
    return f"worker/1 started, and worker/0 is {'' if is_held(cluster, 'worker/0') else 'not '}held"


run_cases({"trigger": partial(check_sibling, name="m1-new"), "control": partial(check_sibling, name="m1")})
