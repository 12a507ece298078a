#!/usr/bin/env python3
"""G3, IN2, AP5: a new name for a running machine starts no second process in the data directory of one that still runs.

The agent gets the directory that lumen apply has written, and keeps instances/instances, as docs/apply.md says for a machine with another ID.
"""
from repair_cases import *

COMMAND = build_shell_command('exec 9>"$LUMEN_DATA_DIRECTORY/lock"; flock --nonblock 9 || record_event duplicate; exec sleep 1000')


def check_processes(cluster, new_name):
    cluster.start([{"name": "db", "command": COMMAND, "machines": list(MACHINE_NAMES)}], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 90)
    output_directory = cluster.directory / "provisioned"
    if new_name == "m1":
        run_checked(cluster, "provision", "m1", "--output", output_directory)
    else:
        cluster.manifest["machines"][0]["name"] = get_service(cluster, "db")["machines"][0] = new_name
        cluster.save_manifest()
        result = cluster.run_lumen("apply", cluster.manifest_path, "--output", output_directory, "--reason", "test")
        if result.returncode:
            return f"lumen apply is refused: {format_output(result)}"

    machine = cluster.machines["m1"]
    machine.signal_agent(signal.SIGTERM)
    machine.agent_process.wait()
    former_directory = machine.directory.rename(cluster.directory / "former")
    (output_directory / new_name).rename(machine.directory)
    (machine.directory / "instances").mkdir()
    (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    machine.start_agent()
    wait_until(lambda: new_name in (list_answer_machines(cluster, "db", "m1") or []), 60, f"db is listed on {new_name}")
    require(not poll_until(lambda: cluster.list_events("db", "duplicate"), 10), "two processes of db run in one data directory")
    return "db runs once"


run_cases({"trigger": lambda cluster: check_processes(cluster, "m1-new"), "control": lambda cluster: check_processes(cluster, "m1")})
