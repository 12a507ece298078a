#!/usr/bin/env python3
"""IN6, G5: a pause of the agent after the point of no return of an execve uses no attempt.

client has max_attempts: 1, and its execve waits for a page of its executable. paused: its agent is paused for 2 s.
oneshot: as paused, for a oneshot. early: as paused, before the point of no return. control: only the slow read.
"""
from functools import partial

from slow_executable import *


def check_launch(cluster, pauses_agent=True, first_blocked_offset=PAGE_SIZE, service_type="daemon"):
    executable = SlowExecutable(cluster, first_blocked_offset)
    command = build_shell_command("" if service_type == "oneshot" else "exec sleep 1000")
    cluster.start([{"name": "client", "type": service_type, "max_attempts": 1, "command": [str(executable.path), *command[1:]]}])
    require_setup(executable.has_blocked_read.wait(40), "the launch did not block")
    time.sleep(0.5)
    if pauses_agent:
        pause_agent(cluster.machines["m1"], 2)
    time.sleep(2)
    executable.release_reads()
    is_ready = poll_until(lambda: cluster.list_events("client") and cluster.get_ready_count() == 1, 15)
    starts = cluster.list_events("client")
    require(is_ready and len(starts) == 1, f"the command ran {len(starts)} times, expected 1: {cluster.get_explanation('client/0')}")
    return f"the command ran once, in generation {starts[0]['generation']}"


run_cases({
    "paused": check_launch, "oneshot": partial(check_launch, service_type="oneshot"),
    "early": partial(check_launch, first_blocked_offset=0), "control": partial(check_launch, pauses_agent=False)})
