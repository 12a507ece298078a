#!/usr/bin/env python3
"""AP7, G5: apply --stop-removed after lumen recover also stops an instance whose machine registers later."""
from repair_cases import *


def check_stop(cluster, recovers):
    cluster.start([{"name": "db"}], MACHINE_NAMES)
    cluster.wait_for_ready_count(1)
    cluster.machines["m1"].kill_agent()
    if recovers:
        recover_ledger(cluster)
        wait_until(lambda: list_unaccounted_machines(cluster) == ["m1"], 30, "only m1 is unaccounted")
    time.sleep(5)
    get_service(cluster, "db")["machines"] = ["m2"]
    cluster.save_manifest()
    result = cluster.run_lumen("apply", cluster.manifest_path, "--stop-removed", "--reason", "test")
    if result.returncode == 2 and "m1" in result.stdout:
        return f"refused: {format_output(result)}"
    cluster.machines["m1"].start_agent()
    has_started = poll_until(lambda: len(cluster.list_events("db")) == 2, 25)
    is_running = cluster.machines["m1"].get_process_directory(cluster.list_events("db")[0]["pid"]).exists()
    require(has_started and not is_running, f"apply exited {result.returncode}; old process runs: {is_running}; "
            f"lookup: {list_answer_machines(cluster, 'db')}; {cluster.get_explanation('db')[-200:]}")
    return "the old instance ended, and the new one started"


run_cases({"trigger": lambda cluster: check_stop(cluster, True), "control": lambda cluster: check_stop(cluster, False)})
