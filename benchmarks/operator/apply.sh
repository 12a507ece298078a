#!/bin/bash
# Moves 1% of the placements of a running drill, and prints the timings of the plan change.
# Usage: apply.sh REGION_DIRECTORY DRILL_DIRECTORY
# REGION_DIRECTORY is from lumen generate, and DRILL_DIRECTORY the --dir of lumen drill --keep on this host.
# The drill's own result has the pause of the grants, as plan_change_pause.
set -euo pipefail
LUMEN=${LUMEN:-lumen} LUMEN_CONFIG=$2/operator.yaml exec python3 - "$1" "$2" "$(dirname "$0")" <<'PYTHON'
import datetime, glob, json, os, re, subprocess, sys, tempfile, time

READY_TIMEOUT_SECONDS = 300
STATUS_ATTEMPTS = 10
region_directory, drill_directory, script_directory = sys.argv[1:]


def run_lumen(*arguments):
    return json.loads(subprocess.run([os.environ["LUMEN"], *arguments, "--json"], stdout=subprocess.PIPE).stdout)


def read_ready_count():
    for _ in range(STATUS_ATTEMPTS):
        if progress := run_lumen("status").get("progress"):
            return progress["instances"]["ready"]
        time.sleep(1)
    sys.exit(f"no leader had current data in {STATUS_ATTEMPTS} attempts")


def read_log_lines(kind, pattern):
    """Yields the time and the match of each line of the nodes' or machines' logs that matches pattern."""
    for path in glob.glob(f"{drill_directory}/{kind}/*/lumen.log"):
        with open(path) as file:
            for match in re.finditer(r"^time=(\S+) .*" + pattern, file.read(), re.MULTILINE):
                yield datetime.datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp(), match


with tempfile.TemporaryDirectory() as directory:
    subprocess.run([f"{script_directory}/move_placements.py", region_directory, directory], check=True)
    ready_count, start_time = read_ready_count(), time.time()
    result = run_lumen("apply", f"{directory}/region.yaml", "--allow-refused", "--stop-removed", "--reason", "benchmark")
figures = {"change": result["summary"], "command_seconds": time.time() - start_time, "ready_again_seconds": None}
while time.time() - start_time < READY_TIMEOUT_SECONDS and figures["ready_again_seconds"] is None:
    time.sleep(2)
    if read_ready_count() >= 0.999 * ready_count:
        figures["ready_again_seconds"] = time.time() - start_time

version = rf"plan_version={result['version']}\b"
activations = [(end, int(match[2]) / 1000) for end, match in read_log_lines("nodes", rf'msg="plan activated" {version} duration_ms=(\d+)')]
commit_time = min(end - duration for end, duration in activations)
switches = sorted(moment - commit_time for moment, _ in read_log_lines("machines", rf'msg="plan changed" .*{version}'))
figures |= {
    **{f"{step}_seconds": max(moment for moment, _ in read_log_lines("nodes", rf'msg="plan {step}" {version}')) - start_time for step in ("staged", "distributed")},
    "activation_seconds": commit_time - start_time,
    # The leader's is the shortest, and the only one that grants wait for.
    "node_pause_seconds": sorted(duration for _, duration in activations),
    # An agent switches with its first grant of the new plan, or else with its next heartbeat.
    "switched_agent_count": len(switches),
    **{f"agent_switch_{name}_seconds": switches[int(rank * (len(switches) - 1))] for name, rank in (("p50", 0.5), ("p99", 0.99), ("max", 1))},
    "suspended_machine_count": sum(
        int(match[2]) for moment, match in read_log_lines("nodes", r'msg="machines suspended" machine_count=(\d+)') if moment > start_time
    ),
}
print(json.dumps({key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}, indent=2))
PYTHON
