#!/usr/bin/env python3
"""With 20% of the agents late, the services that do not need their machines must start on time, and lookups must not fail.

The region of field/01 gets one more machine after every fourth, in the same domain, so these are a fifth of each relay group and of
its candidates. They run only the service `extra`. From real second 20 to 100 each of their agents pauses for 2 to 5 s, and then runs for 1 s.
The control has no pauses. Expected: the region without `extra` serves at most 5 real seconds later, and under 0.1% of the lookups on healthy machines fail.
"""

import csv
import random
import sys

sys.dont_write_bytecode = True
from harness import *

SPEED, FIRST_FAULT_SECOND, LAST_FAULT_SECOND, DRILL_TIMEOUT_SECONDS = 20, 20, 100, 800
MAX_DELAY_SECONDS, MAX_FAILED_SHARE, SERVING_SHARE = 5, 0.001, 0.99


def read_rows(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def add_late_machines(region_directory):
    """Returns their names."""
    generator, rows, late_names = random.Random(5), [], []
    generated_rows = read_rows(region_directory / "machines.csv")
    for start in range(0, len(generated_rows), 4):
        late_names.append(f"late{len(late_names)}")
        address = f"127.2.{len(late_names) // 250}.{len(late_names) % 250 + 1}"
        block = generated_rows[start:start + 4]
        block.insert(generator.randrange(5), {"name": late_names[-1], "address": address, "domain": block[0]["domain"], "idle_watts": 0})
        rows += block
    with open(region_directory / "machines.csv", "w") as file:
        writer = csv.DictWriter(file, generated_rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    with open(region_directory / "region.yaml", "a") as file:
        file.write("  - {name: extra, depends_on: [dns], priority: 4, min_ready: 1, start_estimate: 30s}\n")
    with open(region_directory / "instances.csv", "a") as file:
        file.writelines(f"extra,{name},\n" for name in late_names * 10)
    with open(region_directory / "boot.csv", "a") as file:
        file.writelines(f"{name},{generator.uniform(150, 350):.1f}\n" for name in late_names)
    return late_names


def list_pauses(machine_names):
    generator, faults = random.Random(6), []
    for name in machine_names:
        second = FIRST_FAULT_SECOND + generator.uniform(0, 4)
        while second < LAST_FAULT_SECOND:
            duration_seconds = generator.uniform(2, 5)
            faults.append({"at": f"{second * SPEED:.1f}s", "action": "pause_agent", "machine": name, "for": f"{duration_seconds * SPEED:.1f}s"})
            second += duration_seconds + 1
    return faults


def read_serving_seconds(trace_path):
    """Returns when SERVING_SHARE of the other services' instances that became ready had done so."""
    ready_seconds = {}
    for row in read_rows(trace_path):
        if row["event"] == "ready" and row["service"] != "extra":
            ready_seconds.setdefault((row["service"], row["index"]), float(row["seconds"]))
    return sorted(ready_seconds.values())[int(SERVING_SHARE * len(ready_seconds))]


def run_drill(cluster, has_pauses):
    region_directory = generate_region(cluster, "region", "--scale", 0.03, "--seed", 77)
    late_names, scenario_path, trace_path = add_late_machines(region_directory), region_directory / "pauses.json", region_directory / "trace.csv"
    scenario_path.write_text(json.dumps({"version": 1, "boot_file": "boot.csv", "durations_file": "durations.csv", "faults": list_pauses(late_names * has_pauses)}))
    result = cluster.run_lumen("drill", region_directory / "region.yaml", "--scenario", scenario_path, "--services", "inline", "--agents-per-process", 300,
                               "--speed", SPEED, "--empty-ledger", "--trace", trace_path, "--json", timeout_seconds=DRILL_TIMEOUT_SECONDS)
    if not result.stdout:
        raise RuntimeError(f"lumen drill exited {result.returncode} without a result: {result.stderr[-300:]}")
    measures = json.loads(result.stdout)
    require(measures.get("serving_seconds") and not measures["violations"], f"the drill did not serve, or had violations: {result.stdout[:1500]}")
    return measures["control_plane"] | {"serving_seconds": read_serving_seconds(trace_path)}


def judge_measures(measures, control_measures):
    failed_share = measures["failed_lookup_count"] / measures["lookup_count"]
    delay_seconds = (measures["serving_seconds"] - control_measures["serving_seconds"]) / SPEED
    figure = (f"served after {measures['serving_seconds']:.0f} s, {delay_seconds:.1f} real seconds after the control; {measures['healthy_suspension_count']} healthy machines "
              f"suspended; {measures['failed_lookup_count']} of {measures['lookup_count']} lookups failed ({failed_share:.2%}): {measures['failed_lookups']}")
    return ["pass" if delay_seconds <= MAX_DELAY_SECONDS and failed_share < MAX_FAILED_SHARE else "FAIL", figure]


results = collect_results({"late": lambda cluster: run_drill(cluster, True), "control": lambda cluster: run_drill(cluster, False)}, DRILL_TIMEOUT_SECONDS + 30)
control_verdict, control_measures = results["control"]
report_results({variant_id: judge_measures(detail, control_measures) if verdict == control_verdict == "pass" else [verdict, "not compared" if verdict == "pass" else detail]
                for variant_id, (verdict, detail) in results.items()})
