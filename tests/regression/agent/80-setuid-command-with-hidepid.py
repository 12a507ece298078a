#!/usr/bin/env python3
"""IN8, G3, G5: a oneshot with a `user` runs once, also if its program is set-user-ID, as sudo is, and /proc has hidepid=2.

The command is a set-user-ID copy of dash that records its start. api depends on it.
trigger: /proc has hidepid=2. control: it has the default options.
"""
from functools import partial

from agent_cases import *


def read_last_pid(machine):
    return int(subprocess.check_output(machine.build_namespace_command("sh", "-c", "echo $$")))


def check_oneshot(hides_processes, cluster):
    program_directory = cluster.directory / "programs"
    program_directory.mkdir()
    run_system_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", program_directory)  # the scratch directory may have nosuid
    shutil.copy("/bin/dash", program_directory / "dash")
    (program_directory / "dash").chmod(0o4755)
    command = [str(program_directory / "dash"), "-p", *build_shell_command("sleep 0.2; record_event done")[1:]]
    cluster.write_manifest([{"name": "migrate", "type": "oneshot", "user": "nobody", "command": command}, {"name": "api", "depends_on": ["migrate"]}])
    cluster.initialize()
    permit_other_users(cluster)
    cluster.restore_power(excluded_machines=["m1"])
    machine = cluster.machines["m1"]
    machine.boot(start_agent=False)
    if hides_processes:
        run_system_command(*machine.build_namespace_command("mount", "-n", "-t", "proc", "-o", "hidepid=2", "proc", "/proc"))
    machine.start_agent()
    has_started = bool(poll_until(lambda: cluster.list_events("api"), 30))
    start_count = len(cluster.list_events("migrate"))
    require(has_started and start_count == 1,
            f"migrate began {start_count} times under generations {sorted({event['generation'] for event in cluster.list_events('migrate')})}; "
            f"api has started: {has_started}; the machine has used {read_last_pid(machine)} PIDs; {cluster.get_explanation('migrate')[:200]}")
    return "migrate ran once, and api has started"


run_cases({"trigger": partial(check_oneshot, True), "control": partial(check_oneshot, False)})
