#!/usr/bin/env python3
"""IN13: a healthy instance stays listed after a pause of its agent that is shorter than --machine-timeout.

The nodes have --machine-timeout 30s. db on m1 answers each probe after 4 s, with a timeout of 20 s. m2 answers the lookups.
trigger: m1's agent is paused for 5 s. short_pause: for 3 s. fast_probe: for 5 s, and db answers at once.
"""
from functools import partial

from agent_cases import *

OBSERVATION_SECONDS = 15


def check_answers(pause_seconds, probe_seconds, cluster):
    cluster.write_manifest([{
        "name": "db", "port": 5000, "probe": {"http": "/", "interval": "5s", "timeout": "20s", "failure_threshold": 3},
        "command": build_python_command(f"serve_http(open_listener(), lambda: not time.sleep({probe_seconds}))"),
    }])
    cluster.initialize()
    server_wrapper = ["sh", "-c", 'exec "$@" --machine-timeout 30s', "sh"]
    for name in NODE_NAMES:
        cluster.start_node(name, server_wrapper)
    for machine in cluster.machines.values():
        machine.boot()
    require_setup(poll_until(lambda: cluster.look_up("db"), 90), "db is not listed")
    time.sleep(2)
    pause_agent(cluster.machines["m1"], pause_seconds)
    resume_seconds, empty_offsets = read_clock(), []
    while (offset := read_clock() - resume_seconds) < OBSERVATION_SECONDS:
        if cluster.look_up("db", wait="0s") == []:
            empty_offsets.append(offset)
        time.sleep(0.1)
    if empty_offsets:
        raise CaseFailure(f"the answers were empty from {empty_offsets[0]:.1f} s to {empty_offsets[-1]:.1f} s after the pause")
    return "no answer was empty"


run_cases({"trigger": partial(check_answers, 5, 4), "short_pause": partial(check_answers, 3, 4), "fast_probe": partial(check_answers, 5, 0)})
