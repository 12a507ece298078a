#!/usr/bin/env python3
"""IN2, docs/apply.md: a move back to a machine gets the former data directory, also with another port, or is refused.

Manifests place db on m1, m2 and m3, which reuses the row of m1. Its port then changes, and it is moved to m1.
trigger: $LUMEN_SECOND_RELEASE reuses the row, and is upgraded before the port change. control: the present build does everything.
"""
from functools import partial

from plan_cases import *


def apply_placement(cluster, machine_name, port):
    require_success(apply_plan(cluster, [{"name": "db", "placements": [(machine_name, port)]}], "--stop-removed"))
    wait_for_endpoints(cluster, "db", [f"{machine_name}:{port}"])


def restart_daemons(cluster):
    for name in NODE_NAMES:
        cluster.kill_node(name)
        cluster.start_node(name)
        cluster.wait_for_leader()
    for machine in cluster.machines.values():
        machine.kill_agent()
        machine.start_agent()
        wait_for_endpoints(cluster, "db", ["m3:5000"], machine_name=machine.name)


def check_return(cluster, begins_with_release):
    present_binary = cluster.binary
    if begins_with_release:
        if "LUMEN_SECOND_RELEASE" not in os.environ:
            return "skipped without $LUMEN_SECOND_RELEASE"
        cluster.binary = str(Path(os.environ["LUMEN_SECOND_RELEASE"]).resolve())
    start_plan(cluster, [{"name": "db", "placements": [("m1", 5000)]}])
    wait_for_endpoints(cluster, "db", ["m1:5000"], 90)
    (get_latest_launch(cluster, "db", "m1")["data_directory"] / "rows").touch()
    apply_placement(cluster, "m2", 5000)
    apply_placement(cluster, "m3", 5000)
    cluster.binary = present_binary
    restart_daemons(cluster)
    apply_placement(cluster, "m3", 5001)
    result = stop_and_move(cluster, "db/0", "m1")
    if "db-5000-0" in result.stdout and "--directories-checked" in result.stdout:
        return "the move was refused"
    require_success(result)
    def is_refused():
        return "the data in db-5000-0 may be its own" in cluster.get_explanation("db/0")
    outcome = poll_until(lambda: "listed" if list_endpoints(cluster, "db") == ["m1:5001"] else is_refused() and "refused", 30)
    if outcome == "refused" and begins_with_release:
        run_change(cluster, "move", "db/0", "m1", "--directory", "db-5000-0")
    wait_for_endpoints(cluster, "db", ["m1:5001"])
    directory_name = get_latest_launch(cluster, "db", "m1")["directory_name"]
    require(directory_name == "db-5000-0", f"db/0 is ready in the empty {directory_name}, expected db-5000-0 or a refusal")
    return f"db/0 is in {directory_name}"


run_cases({"trigger": partial(check_return, begins_with_release=True), "control": partial(check_return, begins_with_release=False)})
