#!/usr/bin/env python3
"""G3, AP12: a ledger that is recovered from a backup does not start an instance that a lost move has put on another machine.

m1 is off and fenced, and the only instance of db moves from there to m3. The ledger is recovered, and m1 boots.
No instance is retired, so the operator ends the pause, as docs/ledger-repair.md says.
init: from the directory that lumen init has written. backup: from a copy of a node's directory from before the move.
control: from the present directories.
"""
from functools import partial

from repair_cases import *


def check_move(cluster, source):
    cluster.write_manifest([build_web_service("db", 5000, ["m1"]), build_web_service("web", 6000, MACHINE_NAMES)], MACHINE_NAMES)
    cluster.initialize()
    shutil.copytree(get_node_directory(cluster, "ledger-1"), cluster.directory / "init")
    cluster.restore_power()
    cluster.wait_for_ready_count(4, 90)
    cluster.kill_node("ledger-1")
    shutil.copytree(get_node_directory(cluster, "ledger-1"), cluster.directory / "backup")
    cluster.start_node("ledger-1")
    wait_for_all_nodes(cluster)

    cluster.machines["m1"].cut_power()
    if not poll_until(lambda: cluster.run_lumen("fence", "m1", "--reason", "test").returncode == 0, 30, 1):
        raise RuntimeError("lumen fence m1 was refused for 30 s")
    cluster.run_control("move", "db/0", "m3")
    if not poll_until(lambda: list_answer_machines(cluster, "db") == ["m3"], 30):
        raise RuntimeError("db is not listed on m3 after 30 s")

    kill_nodes(cluster)
    result = run_recover(cluster, source and [cluster.directory / source])
    if result.returncode == 2 and "plan version" in result.stdout:
        return "lumen recover is refused"
    if result.returncode:
        raise RuntimeError(f"lumen recover exited {result.returncode}: {format_output(result)}")
    start_recovered_nodes(cluster)
    boot_seconds = read_clock()
    cluster.machines["m1"].boot()
    cluster.wait_for_leader()
    cluster.run_lumen("resume", "--reason", "no instance is retired")
    has_started = poll_until(lambda: cluster.list_events("db", since_seconds=boot_seconds), 20)
    pid = next(event["pid"] for event in cluster.list_events("db") if event["machine"] == "m3")
    is_running = (cluster.machines["m3"].get_process_directory(pid) / "cwd").exists()
    require(not (has_started and is_running), "db/0 has started on m1 while it still runs on m3")
    return "db/0 has one process"


run_cases({"init": partial(check_move, source="init"), "backup": partial(check_move, source="backup"), "control": partial(check_move, source=None)})
