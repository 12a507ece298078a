#!/usr/bin/env python3
"""LR4, BR2: lumen recover keeps the lowered budget of intact logs, or fails, if its own $TMPDIR is full or read-only."""
from functools import partial

from repair_cases import *

LOWERED_BUDGET_WATTS, RUN_WATTS = 150, 100


def check_budget(mount_options, is_full, cluster):
    cluster.start([{"name": "db", "machines": list(MACHINE_NAMES), "run_watts": RUN_WATTS, "min_ready": 1}], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 90)
    cluster.run_control("budget", "set", "site", LOWERED_BUDGET_WATTS)
    cluster.cut_power()

    temporary_directory = cluster.directory / "operator-tmp"
    temporary_directory.mkdir()
    run_system_command("mount", "-t", "tmpfs", "-o", mount_options, "tmpfs", temporary_directory)
    if is_full:
        (temporary_directory / "filler").write_bytes(bytes(shutil.disk_usage(temporary_directory).free))
    os.environ["TMPDIR"] = str(temporary_directory)
    result = run_recover(cluster)
    del os.environ["TMPDIR"]
    if result.returncode:
        require(run_recover(cluster).returncode == 0, "lumen recover also fails with a usable $TMPDIR")

    boot_seconds = read_clock()
    start_recovered_nodes(cluster)
    for machine in cluster.machines.values():
        machine.boot()
    wait_until(lambda: cluster.list_events(since_seconds=boot_seconds), 60, "the new ledger grants db")
    time.sleep(5)
    draw_watts = RUN_WATTS * len(cluster.list_events(since_seconds=boot_seconds))
    require(draw_watts <= LOWERED_BUDGET_WATTS,
            f"instances draw {draw_watts} W after budget set {LOWERED_BUDGET_WATTS}; "
            f"lumen recover exited {result.returncode} and called {result.stdout.count('damaged:')} intact logs damaged")
    return f"instances draw {draw_watts} W"


run_cases({
    "full": partial(check_budget, "size=1m", True),
    "read-only": partial(check_budget, "ro", False),
    "control": partial(check_budget, "size=256m", False),
})
