#!/usr/bin/env python3
"""Runs an inline drill of a generated region until it serves, and prints its figures beside those of lumen simulate.

Build the programs first: go build -o bin/ ./cmd/lumen ./benchmarks/operator/viewers
"""
import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

LATENCY_SCRIPT = Path(__file__).parent / "../operator/latency.sh"
PROGRESS_LINE = re.compile(r" *([\d.]+) s .*services (\d+)/(\d+), instances (\d+)/(\d+)")
PARTIAL_RESULT_PREFIX = "partial result: "
# The drill ends after this many progress lines that show a serving region.
SERVING_LINE_COUNT = 2

parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to lumen drill.")
parser.add_argument("region_directory", type=Path, help="it keeps the simulation's result as simulated.json")
parser.add_argument("--binary-directory", type=Path, default="bin")
parser.add_argument("--viewers", type=int, default=0, help="number of operators, each with a dashboard and a lumen status --watch")
arguments, drill_flags = parser.parse_known_args()
lumen = arguments.binary_directory / "lumen"
inputs = [arguments.region_directory / "region.yaml", "--scenario", arguments.region_directory / "scenario.yaml", "--json"]


def load_simulation():
    path = arguments.region_directory / "simulated.json"
    if not path.exists():
        path.write_bytes(subprocess.run([lumen, "simulate", *inputs], stdout=subprocess.PIPE).stdout)
    return json.loads(path.read_bytes())


def start_viewers(drill_directory):
    """Returns the process of the dashboards and that of the commands."""
    environment = os.environ | {"LUMEN_CONFIG": f"{drill_directory}/operator.yaml", "VIEWERS": str(arguments.viewers), "DURATION": "86400"}
    commands = [arguments.binary_directory / "viewers", "-viewers", str(arguments.viewers), "-duration", "24h"], [LATENCY_SCRIPT, lumen]
    return [subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) for command in commands]


def stop_viewers(viewers):
    while viewers:
        process = viewers.pop()
        process.terminate()
        for line in process.communicate()[0].splitlines():
            if not line.startswith("/"):
                print(*line.split())


def run_drill(drill_directory):
    command = [lumen, "drill", *inputs, "--services", "inline", "--dir", drill_directory, *drill_flags]
    drill = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    viewers, serving_line_count, partial_result, half_ready_seconds, previous = [], 0, None, None, (0, 0)
    for line in drill.stderr:
        if line.startswith(PARTIAL_RESULT_PREFIX):
            partial_result = line.removeprefix(PARTIAL_RESULT_PREFIX)
        elif match := PROGRESS_LINE.match(line):
            seconds, ready_ratio = float(match[1]), int(match[4]) / int(match[5])
            if arguments.viewers and previous[1] == 0 < ready_ratio:
                viewers = start_viewers(drill_directory)
            if previous[1] < 0.5 <= ready_ratio:
                half_ready_seconds = seconds - (seconds - previous[0]) * (ready_ratio - 0.5) / (ready_ratio - previous[1])
            previous, serving_line_count = (seconds, ready_ratio), serving_line_count + (match[2] == match[3] and ready_ratio >= 0.99)
            if serving_line_count == SERVING_LINE_COUNT:
                stop_viewers(viewers)
                drill.terminate()
        else:
            sys.stderr.write(line)
    stop_viewers(viewers)
    output = drill.communicate()[0]  # only an error after an interruption
    return json.loads(partial_result or output) | {"half_ready_seconds": half_ready_seconds}


def format_value(value):
    if isinstance(value, dict) and "p50_ms" in value:
        return "p50/p99/p99.9/max ms " + "/".join(f"{value[key]:.0f}" for key in ("p50_ms", "p99_ms", "p999_ms", "max_ms"))
    return round(value, 2) if isinstance(value, float) else value


simulated = load_simulation()
with tempfile.TemporaryDirectory() as directory:
    result = run_drill(directory)
figures, nodes = result["control_plane"], result["control_plane"].pop("nodes")
figures |= {f"node_{key}": sorted(round(node[key]) for node in nodes) for key in ("cpu_seconds", "peak_memory_mib")}
figures["simulated_seconds"] = simulated["serving_seconds"]
figures |= {key: result[key] for key in ("violations", "half_ready_seconds", "priority0_seconds", "serving_seconds", "settled_seconds", "services_unserved")}
for key, value in figures.items():
    if not isinstance(value, dict) or value.get("count") != 0:
        print(key, format_value(value))
sys.exit(result["violations"] != 0 or result["serving_seconds"] is None)
