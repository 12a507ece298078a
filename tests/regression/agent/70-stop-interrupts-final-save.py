#!/usr/bin/env python3
"""CT5, OP3: a daemon has its stop_timeout to save its data, also if it does that in a child that it forks after SIGTERM.

The child inherits the daemon's handler of SIGTERM, and writes 20 records in 2 s.
stop, shutdown: the child is a multiprocessing.Process. control: the daemon writes the records itself.
"""
from functools import partial

from agent_cases import *

RECORD_COUNT = 20
SCRIPT = f"""
import multiprocessing, signal
def save_records():
    with open(environment["CASE_DIRECTORY"] + "/records", "w", buffering=1) as file:
        for index in range({RECORD_COUNT}):
            print(index, file=file)
            time.sleep(0.1)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    serve_http(open_listener())
finally:
    if USES_CHILD:
        child = multiprocessing.get_context("fork").Process(target=save_records)
        child.start()
        child.join()
    else:
        save_records()
    record_event("exited")
"""


def check_final_save(uses_child, is_shutdown, cluster):
    cluster.start([{"name": "store", "port": 8000, "command": build_python_command(f"USES_CHILD = {uses_child}" + SCRIPT)}])
    wait_until_listed(cluster, "store")
    if is_shutdown:
        stop_agent(cluster.machines["m1"])
        run_shutdown(cluster.machines["m1"], 20)
    else:
        cluster.run_control("stop", "store")
    require_setup(poll_until(lambda: cluster.list_events("store", "exited"), 20), "store did not exit")
    saved_count = len((cluster.directory / "records").read_text().split())
    require(saved_count == RECORD_COUNT, f"store saved {saved_count} of {RECORD_COUNT} records, with a stop_timeout of 2 min")
    return "all records are saved"


run_cases({
    "stop": partial(check_final_save, True, False),
    "shutdown": partial(check_final_save, True, True),
    "control": partial(check_final_save, False, False),
})
