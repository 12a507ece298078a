#!/usr/bin/env python3
"""G5, docs/apply.md: an instance starts after a move with --directories-checked if the directory that it gets has no data.

db/0 moves from m1 to m4 and leaves db-5000-0. A manifest renames m1. db/1 then moves there with port 5001, so it gets the new db-5001-0.
trigger: m1 becomes m1-new. control: m1 keeps its name.
"""
from functools import partial

from repair_cases import *

COMMAND = build_python_command('open("rows", "a").close()\nserve_http(open_listener())')


def retry_change(cluster, *arguments):
    """Repeats a change that is refused until a stopped instance has exited."""
    if not poll_until(lambda: cluster.run_lumen(*arguments, "--reason", "test").returncode == 0, 20, 1):
        run_checked(cluster, *arguments, "--reason", "test")


def check_move(cluster, name):
    cluster.start([build_web_service("db", 5000, MACHINE_NAMES, command=COMMAND)], (*MACHINE_NAMES, "m4"))
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("stop", "db/0")
    retry_change(cluster, "move", "db/0", "m4")

    machine, output_directory = cluster.machines["m1"], cluster.directory / "provisioned"
    get_service(cluster, "db")["machines"][0] = "m4"
    cluster.manifest["machines"][0]["name"] = name
    apply_manifest(cluster, "--output", output_directory)
    machine.cut_power()
    if name != machine.name:
        former_directory = machine.directory.rename(cluster.directory / "former")
        (output_directory / name).rename(machine.directory)
        (machine.directory / "instances").mkdir()
        (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    machine.boot()
    time.sleep(5)

    cluster.run_control("stop", "db/1")
    retry_change(cluster, "move", "db/1", name, "--port", 5001, "--directories-checked")
    is_listed = poll_until(lambda: name in (list_answer_machines(cluster, "db", "m3") or []), 20)
    require(is_listed, f"db/1 does not start after its move: {cluster.get_explanation('db/1')}")
    return "db/1 started"


run_cases({"trigger": partial(check_move, name="m1-new"), "control": partial(check_move, name="m1")})
