#!/usr/bin/env python3
"""MA4, G5: a start_together group gets min_ready grants together or none, also while members of it are being stopped.

lock has 3 members, each of which exits unless a second one starts within 10 s. It has max_attempts 1. `lumen stop` and `lumen start` restart it.
The member on m1 exits at once, and the others after 20 s. early_start: the start follows the first exit. control: it follows the last.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
MEMBER_SCRIPT = """member_path="$CASE_DIRECTORY/member-$LUMEN_MACHINE"
trap 'trap "" TERM; rm "$member_path"; test $LUMEN_MACHINE = m1 || sleep 20; record_event exit; exit' TERM
touch "$member_path"
for second in $(seq 10) timeout; do
  set -- "$CASE_DIRECTORY"/member-*
  test $# -ge 2 && break
  test $second = timeout && test -e "$CASE_DIRECTORY/stopped" && rm "$member_path" && exit 1
  sleep 1
done
while :; do sleep 1; done"""
LOCK = {"name": "lock", "machines": MACHINE_NAMES, "start_together": True, "max_attempts": 1, "stop_timeout": "2m", "command": build_shell_command(MEMBER_SCRIPT)}


def check_restart(cluster, awaited_exit_count):
    cluster.start([LOCK], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 60)
    stop_seconds = read_clock()
    cluster.run_control("stop", "lock")
    wait_until(lambda: len(cluster.list_events("lock", "exit")) >= awaited_exit_count, 60, "the members did not exit")
    (cluster.directory / "stopped").touch()
    cluster.run_control("start", "lock")
    wait_until(lambda: len(cluster.list_events("lock")) >= 6, 60, "the members did not start again")
    first, second = cluster.list_events("lock", since_seconds=stop_seconds)[:2]
    gap_seconds = second["seconds"] - first["seconds"]
    poll_until(lambda: cluster.get_ready_count() == 3, 10)
    require(gap_seconds < 10, f"the member on {first['machine']} started {gap_seconds:.1f} s before any other; {cluster.get_explanation('lock')[:200]}")
    return "a quorum started together"


run_cases({"early_start": partial(check_restart, awaited_exit_count=1), "control": partial(check_restart, awaited_exit_count=3)})
