#!/usr/bin/env python3
"""G3, AP12: a ledger that is recovered from a backup does not start an instance that a lost move has put on another machine.

m1 is off and fenced, and the only instance of db moves from there to m3. The ledger is recovered, and m1 boots.
No instance is retired, so the operator ends the pause, as docs/ledger-repair.md says.
init: from the directory that lumen init has written. backup: from a copy of a node's directory from before the move.
control: from the present directories.
outage: as backup, but no agent answers lumen recover, and m1 boots 15 s before the others.
partition: as backup, but m2 is fenced and the agent of m3 returns only after db/0 has started on m1. That process must then end.
"""
from functools import partial

from repair_cases import *


def lose_move(cluster):
    """Kills the nodes after the move."""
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


def is_running(cluster, machine_name):
    pid = [event["pid"] for event in cluster.list_events("db") if event["machine"] == machine_name][-1]
    return (cluster.machines[machine_name].get_process_directory(pid) / "cwd").exists()


def recover_from_backup(cluster):
    recover_ledger(cluster, [cluster.directory / "backup"])
    cluster.wait_for_leader()
    cluster.run_lumen("resume", "--reason", "no instance is retired")


def check_outage(cluster):
    lose_move(cluster)
    cluster.cut_power()
    recover_from_backup(cluster)
    boot_seconds = read_clock()
    cluster.machines["m1"].boot()
    require(not poll_until(lambda: cluster.list_events("db", since_seconds=boot_seconds), 15), "db/0 has started with its outdated data on m1")
    require("may have lost a plan version" in cluster.get_explanation("db"), f"lumen explain says: {cluster.get_explanation('db')}")
    for name in ("m2", "m3"):
        cluster.machines[name].boot()
    wait_until(lambda: "places it on m3" in cluster.run_lumen("events").stdout, 30, "lumen events names the lost move")
    cluster.run_control("move", "db/0", "m3")
    cluster.manifest["domains"][0]["budget_watts"] += 1
    apply_manifest(cluster)
    wait_until(lambda: list_answer_machines(cluster, "db") == ["m3"], 60, "db is listed on m3 after the repeated move")
    starts = [event["machine"] for event in cluster.list_events("db", since_seconds=boot_seconds)]
    require(starts == ["m3"], f"db/0 has started on {starts}, expected only m3")
    return "db/0 started only on m3"


def check_partition(cluster):
    lose_move(cluster)
    cluster.machines["m2"].cut_power()
    cluster.machines["m3"].kill_agent()
    recover_from_backup(cluster)
    boot_seconds = read_clock()
    cluster.machines["m1"].boot()
    wait_until(lambda: cluster.run_lumen("fence", "m2", "--reason", "test").returncode == 0, 30, "lumen fence m2 succeeds")
    wait_until(lambda: cluster.list_events("db", since_seconds=boot_seconds), 30, "db/0 starts on m1")
    cluster.machines["m3"].start_agent()
    wait_until(lambda: not is_running(cluster, "m1"), 30, "db/0 ends on m1 after the return of the agent of m3")
    require(is_running(cluster, "m3"), "db/0 has ended on m3")
    return "db/0 ended on m1"


def check_move(cluster, source):
    lose_move(cluster)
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
    require(not (has_started and is_running(cluster, "m3")), "db/0 has started on m1 while it still runs on m3")
    return "db/0 has one process"


run_cases({
    "init": partial(check_move, source="init"), "backup": partial(check_move, source="backup"), "control": partial(check_move, source=None),
    "outage": check_outage, "partition": check_partition,
})
