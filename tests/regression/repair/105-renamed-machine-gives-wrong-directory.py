#!/usr/bin/env python3
"""IN2, docs/apply.md: on a renamed machine, an instance starts neither in an empty data directory nor in that of a sibling.

port: the port of the stopped db changes from 5000 to 5001, and a second manifest renames m1. port-control: m1 keeps its name.
sibling: db/0 moves from m1 to m4, a manifest renames the empty m1, and db/1 moves there. sibling-control: m1 keeps its name.
"""
from functools import partial

from repair_cases import *

# Records the event "found-INDEX" for the index that created its data directory, or "empty".
COMMAND = build_python_command("""if os.path.exists("owner"):
    record_event("found-" + open("owner").read())
else:
    record_event("empty")
    with open("owner", "w") as file:
        file.write(environment["LUMEN_INDEX"])
serve_http(open_listener())
""")


def start_cluster(cluster):
    cluster.start([build_web_service("db", 5000, MACHINE_NAMES, command=COMMAND)], (*MACHINE_NAMES, "m4"))
    cluster.wait_for_ready_count(3, 90)


def retry_change(cluster, *arguments):
    """Repeats a change that is refused until a stopped instance has exited."""
    if not poll_until(lambda: cluster.run_lumen(*arguments, "--reason", "test").returncode == 0, 20, 1):
        run_checked(cluster, *arguments, "--reason", "test")


def rename_machine(cluster, name):
    """Follows docs/apply.md for m1."""
    machine, output_directory = cluster.machines["m1"], cluster.directory / "provisioned"
    cluster.manifest["machines"][0]["name"] = name
    service = get_service(cluster, "db")
    service["machines"] = [name if declared == "m1" else declared for declared in service["machines"]]
    cluster.save_manifest()
    retry_change(cluster, "apply", cluster.manifest_path, "--output", output_directory)
    machine.cut_power()
    if name != machine.name:
        former_directory = machine.directory.rename(cluster.directory / "former")
        (output_directory / name).rename(machine.directory)
        (machine.directory / "instances").mkdir()
        (former_directory / "instances/instances").rename(machine.directory / "instances/instances")
    machine.boot()


def check_launch(cluster, instance, machine_name, since_seconds, expected_event):
    if not poll_until(lambda: machine_name in (list_answer_machines(cluster, "db") or []), 40):
        explanation = cluster.get_explanation(instance)
        require("db-5000-0" in explanation, f"{instance} does not start: {explanation}")
        return "the launch is refused"
    event = [event["event"] for event in cluster.list_events("db", None, since_seconds) if event["machine"] == machine_name][-1]
    require(event == expected_event, f"{instance} is listed on {machine_name} after the event {event}, expected {expected_event}")
    return f"{instance} has the right directory"


def check_port_change(cluster, name):
    start_cluster(cluster)
    cluster.run_control("stop", "service/db")
    stop_seconds = read_clock()
    get_service(cluster, "db")["port"] = 5001
    apply_manifest(cluster, "--stop-removed")
    rename_machine(cluster, name)
    cluster.run_control("start", "service/db")
    return check_launch(cluster, "db/0", name, stop_seconds, "found-0")


def check_sibling_move(cluster, name):
    start_cluster(cluster)
    cluster.run_control("stop", "db/0")
    retry_change(cluster, "move", "db/0", "m4")
    get_service(cluster, "db")["machines"][0] = "m4"
    rename_machine(cluster, name)
    time.sleep(5)
    move_seconds = read_clock()
    cluster.run_control("stop", "db/1")
    wait_until(lambda: list_answer_machines(cluster, "db") == ["m3", "m4"], 30, "db/1 has stopped")
    if "db-5000-0" in cluster.run_lumen("move", "db/1", name, "--dry-run").stdout:
        return "the move is refused"
    retry_change(cluster, "move", "db/1", name)
    return check_launch(cluster, "db/1", name, move_seconds, "empty")


run_cases({
    "port": partial(check_port_change, name="m1-new"),
    "port-control": partial(check_port_change, name="m1"),
    "sibling": partial(check_sibling_move, name="m1-new"),
    "sibling-control": partial(check_sibling_move, name="m1"),
})
