#!/usr/bin/env python3
"""P3, docs/apply.md: an instance that `apply --stop-removed` places elsewhere starts once, after its former process has ended, whatever fails in between.

db/0 ignores SIGTERM until the case creates a file. A manifest puts it on m3, or gives it another port.
failover, power-cut: the fault comes between the stop order and the exit. dead: m1 is off before the change, which must take effect for web at once.
false-fence: only the agent of m1 is down. The process that it still has after the fence must be stopped.
"""
from functools import partial

from repair_cases import *

COMMAND = build_python_command("""import signal
def exit_when_released(*_):
    record_event("term")
    while not os.path.exists(environment["CASE_DIRECTORY"] + "/released"):
        time.sleep(0.1)
    record_event("exit")
    os._exit(0)
signal.signal(signal.SIGTERM, exit_when_released)
serve_http(open_listener())
""")


def start_cluster(cluster):
    entries = [{"machine": "m1", "port": 5000, "id": "first"}]
    cluster.start([{"name": "db", "command": COMMAND, "machines": entries, "stop_timeout": "5m"}, build_web_service("web", 7000, ["m2"])], MACHINE_NAMES)
    cluster.wait_for_ready_count(2, 90)
    return entries[0]


def require_no_start(cluster):
    require(not poll_until(lambda: len(cluster.list_events("db")) > 1, 8), "db/0 has started while its former process may run")


def require_one_start(cluster, entry):
    def list_placements():
        return [(instance["machine"], instance["port"]) for instance in cluster.look_up("db") or []]
    wait_until(lambda: list_placements() == [(entry["machine"], entry["port"])], 60, f"db is listed at {entry}")
    require(len(cluster.list_events("db")) == 2, f"db has the starts {cluster.list_events('db')}, expected 2")
    require(len(read_json(cluster, "plans")["versions"]) == 2, "the change has made more than one plan version")
    return "db/0 started once"


def fail_over(cluster):
    cluster.kill_node(cluster.wait_for_leader())
    require_no_start(cluster)
    cluster.machines["m1"].kill_agent()
    cluster.machines["m1"].start_agent()
    require_no_start(cluster)
    (cluster.directory / "released").touch()


def cut_power(cluster):
    cluster.cut_power()
    cluster.restore_power(["m1"])
    cluster.wait_for_ready_count(1, 60)
    require_no_start(cluster)
    cluster.machines["m1"].boot()


def check_fault(fault, change, cluster):
    entry = start_cluster(cluster)
    entry.update(change)
    apply_manifest(cluster, "--stop-removed")
    wait_until(lambda: cluster.list_events("db", "term"), 30, "db/0 gets SIGTERM")
    fault(cluster)
    return require_one_start(cluster, entry)


def check_fence(is_false, cluster):
    entry, machine = start_cluster(cluster), cluster.machines["m1"]
    machine.kill_agent() if is_false else machine.cut_power()
    entry["machine"] = "m3"
    get_service(cluster, "web")["machines"].append("m3")
    apply_manifest(cluster, "--stop-removed")
    wait_until(lambda: list_answer_machines(cluster, "web") == ["m2", "m3"], 30, "the added instance of web is listed")
    require_no_start(cluster)
    wait_until(lambda: cluster.run_lumen("fence", "m1", "--reason", "test").returncode == 0, 30, "lumen fence m1 succeeds")
    result = require_one_start(cluster, entry)
    if is_false:
        machine.start_agent()
        wait_until(lambda: [event["machine"] for event in cluster.list_events("db", "term")] == ["m1"], 30, "the process on m1 gets SIGTERM")
        require("false_fence" in cluster.run_lumen("events").stdout, "lumen events lacks false_fence")
    return result


run_cases({
    f"{fault_name}-{change_name}": partial(check_fault, fault, change)
    for fault_name, fault in (("failover", fail_over), ("power-cut", cut_power)) for change_name, change in (("machine", {"machine": "m3"}), ("port", {"port": 5001}))
} | {"dead": partial(check_fence, False), "false-fence": partial(check_fence, True)})
