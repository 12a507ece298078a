#!/usr/bin/env python3
"""API9, ST5: after a log rotation and an agent restart, a reader must continue with the next line, or get has_gap.

db writes numbered lines. gap: a reader stops at 1 MiB; the log rotates and gains 2 MiB; the agent restarts; the reader continues.
follow: `lumen logs --follow` runs throughout. The controls omit the restart.
"""
import base64

from cases import *
from clients import *

LINES_PER_MIB = 1024
PROGRAM = """
count = 0
while True:
    target = int(open(environment["CASE_DIRECTORY"] + "/line-count").read() or 0)
    while count < target:
        os.write(1, b"%08d %s\\n" % (count, b"x" * 1014))
        count += 1
    time.sleep(0.1)
"""


def check_log(cluster, is_following, restarts_agent):
    count_path, output_path = cluster.directory / "line-count", cluster.directory / "followed"
    count_path.write_text(str(LINES_PER_MIB))
    cluster.start([{"name": "db", "command": build_python_command(PROGRAM)}], ("m1", "m2", "m3"))
    cluster.wait_for_ready_count(1)
    machine, context = cluster.machines["m1"], build_tls_context(cluster.cluster_directory / "operator")
    offset = call_api(context, "127.25.0.1", "GET", "/v1/instances/db/0/logs?tail=1")[1]["next_offset"]
    if is_following:
        subprocess.Popen([cluster.binary, "logs", "db/0", "--follow", "--config", cluster.cluster_directory / "operator.yaml"],
                         stdout=open(output_path, "w"), stderr=subprocess.DEVNULL, preexec_fn=set_parent_death_signal)
        time.sleep(2)
    count_path.write_text(str(9 * LINES_PER_MIB))
    if not poll_until(lambda: list(machine.directory.glob("**/output.log.1")), 90):
        raise RuntimeError("the log has not rotated")
    time.sleep(2)
    count_path.write_text(str(11 * LINES_PER_MIB))
    time.sleep(4)
    if restarts_agent:
        machine.kill_agent()
        machine.start_agent()
    time.sleep(8)
    if is_following:
        numbers = [line[:8] for line in output_path.read_text().splitlines()]
        require(len(numbers) == len(set(numbers)), f"{len(numbers) - len(set(numbers))} lines were printed twice")
        return f"{len(numbers)} lines, each once"
    chunk = call_api(context, "127.25.0.1", "GET", f"/v1/instances/db/0/logs?offset={offset}")[1]
    first_number = int(base64.b64decode(chunk["data"])[:8])
    require(first_number == LINES_PER_MIB or chunk["has_gap"], f"line {first_number} follows line {LINES_PER_MIB - 1}, and has_gap is false")
    return f"line {first_number} follows; has_gap is {chunk['has_gap']}"


run_cases({
    "gap": lambda cluster: check_log(cluster, False, True), "gap-control": lambda cluster: check_log(cluster, False, False),
    "follow": lambda cluster: check_log(cluster, True, True), "follow-control": lambda cluster: check_log(cluster, True, False),
})
