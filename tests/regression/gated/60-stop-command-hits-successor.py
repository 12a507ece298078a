#!/usr/bin/env python3
"""GA3, HA2: the stop_command of an ended start must not stop the process that the normal scheduler starts later.

`lumen stop region` begins a planned outage. The stop_command needs the scheduler's API, which is down in the triggers.
The operator ends db by hand, runs `lumen wait --exited` and calls the outage off with `lumen handover --force`.
The API returns, and the scheduler starts db again. In the control the API stays up.
"""
from gated_cases import *

STOP_SCRIPT = 'record_event stop_attempt; test ! -e "$CASE_DIRECTORY/api-down" || exit 1; kill "$(cat "$CASE_DIRECTORY/db.pid")"; record_event stop_success'


def check_successor(cluster, is_api_down):
    stop_command = ["sh", "-c", SHELL_PRELUDE.replace("record_event start\n", "") + STOP_SCRIPT]
    cluster.start([build_gated_service("db", ["m1"], port=5432, probe={"tcp": True} | FAST_PROBE, stop_command=stop_command)], ("m1", "m2", "m3"))
    machine, outage_path = cluster.machines["m1"], cluster.directory / "api-down"

    def start_database():
        start_seconds = read_clock()
        process = machine.start_pod("db", "db-0", machine.address, 5432)
        events = prepare_until(lambda: cluster.list_events("db", "ready", start_seconds), 60, "db does not listen")
        (cluster.directory / "db.pid").write_text(str(events[0]["pid"]))
        return process

    first_process = start_database()
    prepare_ready_count(cluster, 1)
    if is_api_down:
        outage_path.touch()
    cluster.run_control("stop", "region")
    prepare_until(lambda: len(cluster.list_events("db", "stop_attempt")) >= (5 if is_api_down else 1), 60, "stop_command has not run")
    if is_api_down:
        kill_process(first_process)
    first_process.wait()
    machine.start_process(cluster.binary, "wait", "db", "--id", "db-0", "--exited").wait()
    hand_over(cluster, "--force")
    outage_path.unlink(missing_ok=True)
    second_process, restart_seconds = start_database(), read_clock()
    is_listed = bool(poll_until(lambda: cluster.look_up("db"), 8))
    poll_until(lambda: second_process.poll() is not None, 30)
    delays = [round(event["seconds"] - restart_seconds, 1) for event in cluster.list_events("db", "stop_success", restart_seconds)]
    require(second_process.poll() is None and is_listed,
            f"in standby, stop_command ran {delays} s after the new db was listening; db is alive: {second_process.poll() is None}; it was listed: {is_listed}")
    return "the new db runs and is listed"


run_cases({"trigger": lambda cluster: check_successor(cluster, True), "control": lambda cluster: check_successor(cluster, False)})
