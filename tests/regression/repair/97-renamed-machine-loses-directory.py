#!/usr/bin/env python3
"""IN2: an instance keeps its data directory when its stopped machine gets a new name.

The agent gets the directory that lumen apply has written, and keeps instances/instances, as docs/apply.md says for a machine with another ID.
trigger: an earlier manifest has changed the port from 5000 to 5001. control: the port has always been 5001.
"""
from functools import partial

from repair_cases import *

COMMAND = build_python_command('record_event("data" if os.path.exists("rows") else "empty")\nopen("rows", "a").close()\nserve_http(open_listener())')


def check_directory(cluster, first_port):
    cluster.start([build_web_service("db", first_port, MACHINE_NAMES, command=COMMAND)], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 90)
    get_service(cluster, "db")["port"] = 5001
    apply_manifest(cluster, "--stop-removed")
    wait_until(lambda: [instance["port"] for instance in cluster.look_up("db") or []] == [5001] * 3, 60, "db is listed at port 5001")

    cluster.run_control("stop", "db/0")
    cluster.manifest["machines"][0]["name"] = get_service(cluster, "db")["machines"][0] = "m1-new"
    cluster.save_manifest()
    output_directory = cluster.directory / "provisioned"
    arguments = ("apply", cluster.manifest_path, "--output", output_directory, "--reason", "test")
    if not poll_until(lambda: cluster.run_lumen(*arguments).returncode == 0, 20, 1):
        return f"lumen apply is refused: {format_output(cluster.run_lumen(*arguments))}"

    machine, rename_seconds = cluster.machines["m1"], read_clock()
    machine.cut_power()
    former_directory = machine.directory.rename(cluster.directory / "former")
    (output_directory / "m1-new").rename(machine.directory)
    (machine.directory / "instances").mkdir()
    instances_directory = (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    machine.boot()
    if not poll_until(lambda: "m1-new" in (list_answer_machines(cluster, "db") or []), 40):
        explanation = cluster.get_explanation("db/0")
        require("db-5000-0" in explanation, f"db/0 does not start: {explanation}")
        return "the launch is refused"
    directory_names = sorted(path.name for path in instances_directory.iterdir())
    require(not cluster.list_events("db", "empty", rename_seconds), f"db/0 is ready in an empty data directory; the machine has {directory_names}")
    return f"db/0 has its data in {directory_names}"


run_cases({"trigger": partial(check_directory, first_port=5000), "control": partial(check_directory, first_port=5001)})
