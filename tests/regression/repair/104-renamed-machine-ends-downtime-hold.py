#!/usr/bin/env python3
"""HA5, HA6: the rename of a machine does not start its retired instance.

db/0 goes down in standby on m1, and is held. The power is then cut, and m1 stays off until its directory is in place.
trigger: during the recovery, a manifest renames m1. control: it is applied with the former name.
standby: the rename precedes the power cut by 75 s. A run takes 90 to 180 s, because of the hold's delay.
"""
from functools import partial

from repair_cases import *

COMMAND = build_python_command('record_event("data" if os.path.exists("rows") else "empty")\nopen("rows", "a").close()\nserve_http(open_listener())')


def boot_at_gate(cluster, machine):
    machine.boot()
    subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def rename_machine(cluster, machine, name):
    """Follows docs/apply.md for a machine that is off. Returns the output of lumen apply."""
    cluster.manifest["machines"][0]["name"] = get_service(cluster, "db")["machines"][0] = name
    output_directory = cluster.directory / "provisioned"
    output = apply_manifest(cluster, "--output", output_directory)
    if name != machine.name:
        former_directory = machine.directory.rename(cluster.directory / "former")
        (output_directory / name).rename(machine.directory)
        (machine.directory / "instances").mkdir()
        (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    return output


def check_hold(cluster, name, renames_in_standby=False):
    cluster.start([build_web_service("db", 5000, MACHINE_NAMES, command=COMMAND)], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("handover")
    machine = cluster.machines["m1"]
    pid = next(event["pid"] for event in cluster.list_events("db") if event["machine"] == "m1")
    run_system_command(*machine.build_namespace_command("kill", pid))
    time.sleep(60)
    if not poll_until(lambda: "no recovery starts it" in cluster.get_explanation("db/0"), 30, 1):
        raise RuntimeError("db/0 is not held after 90 s of downtime")
    if renames_in_standby:
        machine.cut_power()
        output = rename_machine(cluster, machine, name)
        boot_at_gate(cluster, machine)
        time.sleep(75)

    cluster.cut_power()
    cut_seconds = read_clock()
    cluster.restore_power(excluded_machines=MACHINE_NAMES)
    for other_name in MACHINE_NAMES[1:]:
        boot_at_gate(cluster, cluster.machines[other_name])
    if not poll_until(lambda: list_answer_machines(cluster, "db") == ["m2", "m3"], 40):
        raise RuntimeError("db is not listed on m2 and m3 after 40 s")
    if not renames_in_standby:
        output = rename_machine(cluster, machine, name)
    boot_at_gate(cluster, machine)
    is_listed = poll_until(lambda: name in (list_answer_machines(cluster, "db") or []), 20)
    has_data = any(event["machine"] == name for event in cluster.list_events("db", "data", cut_seconds))
    require(not is_listed, f"the retired db/0 is listed {'with' if has_data else 'without'} its old data; lumen apply printed: {' '.join(output.split())}")
    require("no recovery starts it" in cluster.get_explanation("db/0"), f"db/0 is not held: {cluster.get_explanation('db/0')}")
    return "db/0 stays held"


run_cases({
    "trigger": partial(check_hold, name="m1-new"),
    "standby": partial(check_hold, name="m1-new", renames_in_standby=True),
    "control": partial(check_hold, name="m1"),
})
