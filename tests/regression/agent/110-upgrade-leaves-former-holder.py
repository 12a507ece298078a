#!/usr/bin/env python3
"""After the documented upgrade from the second release, the state holder runs this build, and no instance has restarted or lost its log.

documented_steps: the holder is killed only if the changelog's steps name lumen-state-holder. control: it is killed.
$LUMEN_SECOND_RELEASE must name that release's executable.
"""
from functools import partial

from agent_cases import *


def check_upgrade(kills_holder, cluster):
    if "LUMEN_SECOND_RELEASE" not in os.environ:
        return "skipped without $LUMEN_SECOND_RELEASE"
    new_binary, cluster.binary = cluster.binary, str(Path(os.environ["LUMEN_SECOND_RELEASE"]).resolve())
    cluster.start([{"name": "db", "command": build_shell_command("while echo running; do sleep 0.1; done")}])
    wait_until_listed(cluster, "db")
    cluster.binary, machine = new_binary, cluster.machines["m1"]
    for name in NODE_NAMES:
        cluster.kill_node(name)
        cluster.start_node(name)
        time.sleep(5)
        cluster.wait_for_leader()
    stop_agent(machine)
    machine.start_agent()
    wait_until_listed(cluster, "db", "m1")
    if kills_holder:
        kill_holder(machine)

    def list_holder_executables():
        with contextlib.suppress(OSError):
            return [os.readlink(machine.get_process_directory(pid) / "exe") for pid in find_pids(machine, "lumen-state-holder")]

    def count_log_lines():
        return sum(path.read_bytes().count(b"running\n") for path in machine.directory.rglob("*.log"))

    require(poll_until(lambda: list_holder_executables() == [new_binary], 15), f"the holder runs {list_holder_executables()}, expected {new_binary}")
    line_count = count_log_lines()
    wait_until(lambda: count_log_lines() > line_count + 30, 30, "the log of db does not grow")
    require(len(cluster.list_events()) == 1 and cluster.look_up("db"), "db has restarted or is not listed")
    return "the holder runs this build"


steps = Path(os.environ["LUMEN_SOURCE"], "CHANGELOG.md").read_text().partition("### Upgrading from either release")[2].partition("\n#")[0]
run_cases({"documented_steps": partial(check_upgrade, "lumen-state-holder" in steps), "control": partial(check_upgrade, True)})
