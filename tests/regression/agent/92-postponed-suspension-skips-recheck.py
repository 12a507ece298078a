#!/usr/bin/env python3
"""G7, IN17: an instance that hangs while its agent is paused is not listed again when the agent resumes.

Each of 10 machines has its own top-level domain, and so its own relay group. db on m1 hangs, and m1's agent is paused for 11 s. m2 answers the lookups.
trigger: the other 8 agents run for only 0.3 s in every 2 s, which makes their heartbeats late and suspends none. control: they run normally.
"""
import threading
from functools import partial

from agent_cases import *

MACHINE_NAMES = [f"m{number}" for number in range(1, 11)]
PAUSE_SECONDS = 11
BOUND_SECONDS = 3 * (1 + 1) + 5  # failure_threshold * (interval + timeout) + 5 s
DB = {
    "name": "db", "port": 5000, "machines": ["m1", "m2"], "probe": {"http": "/", "interval": "1s", "timeout": "1s", "failure_threshold": 3},
    "command": build_python_command("""
hang_path = environment["CASE_DIRECTORY"] + "/hang-" + environment["LUMEN_MACHINE"]
serve_http(open_listener(), lambda: not os.path.exists(hang_path) or time.sleep(1000))
"""),
}


def throttle_agents(machines, is_finished):
    while not is_finished.is_set():
        for signal_number, seconds in ((signal.SIGSTOP, 1.7), (signal.SIGCONT, 0.3)):
            for machine in machines:
                machine.signal_agent(signal_number)
            time.sleep(seconds)


def check_answers(throttled_names, cluster):
    cluster.start([DB], MACHINE_NAMES, domains=[{"name": f"feed-{name}", "budget_watts": 1000} for name in MACHINE_NAMES], machines=[
        {"name": name, "address": f"127.25.1.{index + 1}", "domain": f"feed-{name}"} for index, name in enumerate(MACHINE_NAMES)])
    require_setup(poll_until(lambda: len(cluster.look_up("db") or []) == 2, 90), "db is not listed twice")
    time.sleep(8)
    is_finished = threading.Event()
    throttler = threading.Thread(target=throttle_agents, args=([cluster.machines[name] for name in throttled_names], is_finished), daemon=True)
    throttler.start()
    time.sleep(8)
    cluster.machines["m1"].signal_agent(signal.SIGSTOP)
    (cluster.directory / "hang-m1").touch()
    hang_seconds, listed_offsets, unanswered_offsets = read_clock(), [0], []
    threading.Timer(PAUSE_SECONDS, cluster.machines["m1"].signal_agent, [signal.SIGCONT]).start()
    while (offset := read_clock() - hang_seconds) < PAUSE_SECONDS + BOUND_SECONDS:
        instances = cluster.look_up("db", wait="0s")
        if instances is None:
            unanswered_offsets.append(offset)
        elif any(instance["machine"] == "m1" for instance in instances):
            listed_offsets.append(offset)
        time.sleep(0.1)
    is_finished.set()
    throttler.join()
    detail = f"the hung instance was last listed after {listed_offsets[-1]:.1f} s, and the bound is {BOUND_SECONDS} s"
    if unanswered_offsets:
        detail += f"; lookups had no answer from {unanswered_offsets[0]:.1f} s to {unanswered_offsets[-1]:.1f} s"
    require(listed_offsets[-1] <= BOUND_SECONDS, detail)
    return detail


run_cases({"trigger": partial(check_answers, MACHINE_NAMES[2:]), "control": partial(check_answers, [])})
