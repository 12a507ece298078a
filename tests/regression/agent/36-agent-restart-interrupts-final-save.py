#!/usr/bin/env python3
"""IN19, UP3: a restarted agent continues a stop in progress, and leaves the instance its stop_timeout for a final save.

On SIGTERM a shell's trap runs a save command, which lasts until the script ends it. stop_timeout is 10 min.
restart: the agent is restarted with SIGTERM during the save, as by an upgrade. control: it keeps running.
"""
from functools import partial

from agent_cases import *

SAVE_COMMAND = """sh -c 'touch "$CASE_DIRECTORY/saving"; until test -e "$CASE_DIRECTORY/saved"; do sleep 0.5; done'"""
DB = {"name": "db", "stop_timeout": "10m", "command": build_shell_command(
    f"save_data() {{ trap : TERM; {SAVE_COMMAND}; record_event status$?; exit; }}; trap save_data TERM; while :; do sleep 0.5; done")}


def list_save_results(cluster):
    return [event["event"] for event in cluster.list_events("db", None) if event["event"].startswith("status")]


def check_final_save(cluster, restarts_agent):
    cluster.start([DB, {"name": "cache"}])
    cluster.wait_for_ready_count(2, 60)
    cluster.run_control("stop", "db")
    wait_until((cluster.directory / "saving").exists, 30, "db did not begin its save")
    time.sleep(2)
    if restarts_agent:
        stop_agent(cluster.machines["m1"])
        cluster.machines["m1"].start_agent()
    wait_until_listed(cluster, "cache", "m1")
    time.sleep(5)
    (cluster.directory / "saved").touch()
    results = wait_until(lambda: list_save_results(cluster), 30, "the save command did not exit")
    require(results == ["status0"], f"the save command ended with {results[0]} (143 is SIGTERM), within a stop_timeout of 10 min")
    return "the save completed"


run_cases({"restart": partial(check_final_save, restarts_agent=True), "control": partial(check_final_save, restarts_agent=False)})
