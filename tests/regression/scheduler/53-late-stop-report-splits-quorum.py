#!/usr/bin/env python3
"""MA4: a start_together group gets min_ready grants together or none, also if some agents are late in obeying a stop.

lock has 3 members. `lumen start` directly follows `lumen stop`. The member on m1 exits at once, and the others after 10 s.
trigger: the agents of those two are paused for 2 s meanwhile, which suspends no machine. control: no agent is paused.
"""
from functools import partial

from cases import *

MACHINE_NAMES = ["m1", "m2", "m3"]
MEMBER_SCRIPT = """trap 'trap "" TERM; test $LUMEN_MACHINE = m1 || sleep 10; exit' TERM; while :; do sleep 1; done"""
LOCK = {"name": "lock", "machines": MACHINE_NAMES, "start_together": True, "stop_timeout": "2m", "command": build_shell_command(MEMBER_SCRIPT)}


def check_restart(cluster, paused_names):
    cluster.start([LOCK], MACHINE_NAMES)
    cluster.wait_for_ready_count(3, 60)
    for name in paused_names:
        cluster.machines[name].signal_agent(signal.SIGSTOP)
    stop_seconds = read_clock()
    cluster.run_control("stop", "lock")
    cluster.run_control("start", "lock")
    time.sleep(max(0, stop_seconds + 2 - read_clock()))
    for name in paused_names:
        cluster.machines[name].signal_agent(signal.SIGCONT)
    wait_until(lambda: len(cluster.list_events("lock")) >= 5, 40, "the members did not start again")
    first, second = cluster.list_events("lock", since_seconds=stop_seconds)[:2]
    gap_seconds = second["seconds"] - first["seconds"]
    require(gap_seconds < 5, f"the member on {first['machine']} started {gap_seconds:.1f} s before any other")
    return "a quorum started together"


run_cases({"trigger": partial(check_restart, paused_names=MACHINE_NAMES[1:]), "control": partial(check_restart, paused_names=[])})
