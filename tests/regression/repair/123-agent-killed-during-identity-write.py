#!/usr/bin/env python3
"""IN2, UP3: two instances find the data that they wrote under each release, although their agent is killed at each step of an identity's write.

$LUMEN_RELEASE, $LUMEN_SECOND_RELEASE and $LUMEN_THIRD_RELEASE are the `lumen` of c7effc4, fef1084 and b72c9077. The script builds a missing one.
strace sends SIGKILL before one system call on a file of db/0. The first write labels the directory of the release, and the others follow port changes.
"""
import tempfile
from functools import partial

from repair_cases import *

# Records the event "INDEX-found-OWNER", for the index and the port that created its data.
COMMAND = build_python_command("""if not os.path.exists("owner"):
    with open("owner", "w") as file:
        file.write(environment["LUMEN_INDEX"] + ":" + environment["LUMEN_PORT"])
record_event(environment["LUMEN_INDEX"] + "-found-" + open("owner").read())
serve_http(open_listener())
""")
EXPECTED_LAUNCHES = ["0-found-0:5000", "1-found-1:6000"]
# The system calls of the write, each with its path in the instance's directory.
STEPS = [("openat", "identity.new"), ("write", "identity.new"), ("fsync", "identity.new"), ("renameat,renameat2", "identity.new"), ("fsync", "")]


def check_kills(release, first_step, cluster):
    present_binary, cluster.binary = cluster.binary, release
    instances_path = cluster.directory / "db.csv"
    def write_ports(ports, ids=None):
        rows = [f"db,m1,{port}" + (f",{ids[index]}" if ids else "") for index, port in enumerate(ports)]
        instances_path.write_text("\n".join(["service,machine,port" + ",id" * bool(ids), *rows]) + "\n")
    write_ports([5000, 6000])
    cluster.write_manifest([{"name": "db", "command": COMMAND, "machines": []}], MACHINE_NAMES, instances_file=instances_path.name)
    cluster.initialize()
    cluster.restore_power()
    require_launches(cluster, 0, EXPECTED_LAUNCHES)
    upgrade_cluster(cluster, present_binary)

    machine = cluster.machines["m1"]
    for offset, (system_calls, name) in enumerate(STEPS[first_step:] + STEPS[:first_step], 1):
        path = machine.directory / "instances/instances/db-5000-0" / name
        (agent_pid,) = list_child_pids(machine.agent_process.pid)
        tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-P", path, "-e", f"trace={system_calls}", "-e", f"inject={system_calls}:signal=KILL", "-p", str(agent_pid)],
                                  stderr=subprocess.PIPE, preexec_fn=set_parent_death_signal)
        if b"attached" not in tracer.stderr.readline():
            raise RuntimeError(f"strace did not attach to process {agent_pid}")
        write_ports([5000 + offset, 6000 + offset], ["u0-0", "u0-1"])
        wait_until(lambda: cluster.run_lumen("apply", cluster.manifest_path, "--stop-removed", "--reason", "test").returncode == 0, 60, "lumen apply succeeds")
        if not poll_until(lambda: machine.agent_process.poll() is not None, 60):
            raise RuntimeError(f"the agent has not called {system_calls} on {path}")
        tracer.terminate()  # it also follows the instances that the agent has launched
        tracer.communicate()
        machine.start_agent()
        expected_ports = [5000 + offset, 6000 + offset]
        wait_until(lambda: sorted(instance["port"] for instance in cluster.look_up("db") or []) == expected_ports, 60, f"db lists the ports {expected_ports}")
        launches = {event["event"] for event in cluster.list_events("db", None) if "found" in event["event"]}
        require(sorted(launches) == EXPECTED_LAUNCHES, f"after the kill at {system_calls} the launches are {sorted(launches)}, expected {EXPECTED_LAUNCHES}")
    return f"both instances found their data after {len(STEPS)} kills"


RELEASES = {"LUMEN_RELEASE": ("c7effc4", 1), "LUMEN_SECOND_RELEASE": ("fef1084", 3), "LUMEN_THIRD_RELEASE": ("b72c9077", 4)}
run_cases({commit: partial(check_kills, os.environ.get(name) or build_release(tempfile.mkdtemp(dir=SCRATCH), commit), step) for name, (commit, step) in RELEASES.items()})
