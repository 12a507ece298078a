#!/usr/bin/env python3
"""Measures the CPU time of idle agents and their state holders, each with 52 ready instances, in percent of a core.

Each BUILD is a directory with lumen and lumend. All builds and kinds of probe run at the same time, in network
namespaces of their own, so that they share the host's noise. Needs root, gcc, util-linux and iproute2.
"""

import argparse
import ctypes
import json
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

INSTANCE_COUNT, FIRST_PORT, RELAY_CANDIDATE_COUNT = 52, 10000, 3
PROBES = {"notify": {"notify": True}, "running": {"running": "1s"}, "tcp": {"tcp": True}, "http": {"http": "/ready"}}
CLONE_NEWNET = 0x40000000
# The agent's collection after its start precedes the measurement.
SETTLING_SECONDS = 15


def build_manifest(kind: str, machine_count: int, program: Path) -> dict:
    machines = [{"name": f"m{index}", "address": f"10.25.1.{index + 1}", "domain": "site"} for index in range(machine_count)]
    return {
        "version": 1, "region": "idle", "machines": machines, "domains": [{"name": "site", "budget_watts": 10**6}],
        "orchestrator": {"nodes": [{"name": f"ledger-{number}", "address": f"10.25.0.{number}"} for number in range(1, 6)]},
        "services": [
            {"name": f"service-{index}", "command": [str(program), "instance"], "probe": PROBES[kind], "start_estimate": "1s",
             "machines": [machine["name"] for machine in machines]} | ({"port": FIRST_PORT + index} if kind in ("tcp", "http") else {})
            for index in range(INSTANCE_COUNT)],
    }


def list_children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


def read_usage(pid: int) -> tuple[int, int]:
    """Returns the nanoseconds on a CPU and the number of time slices of all threads."""
    rows = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows)


def count_ready_instances(build: Path, cluster: Path) -> int:
    status = subprocess.run([build / "lumen", "status", "--json", "--config", cluster / "operator.yaml"], capture_output=True).stdout
    return (json.loads(status or "{}").get("progress") or {}).get("instances", {}).get("ready", 0)


def measure_cluster(build: Path, kind: str, options: argparse.Namespace, program: Path) -> str:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("cannot create a network namespace; run this as root")
    directory = Path(tempfile.mkdtemp(dir=program.parent))
    cluster, manifest = directory / "cluster", build_manifest(kind, options.machines, program)
    hosts = manifest["orchestrator"]["nodes"] + manifest["machines"]
    commands = "link set lo up\n" + "".join(f"address add {host['address']}/32 dev lo\n" for host in hosts)
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    (directory / "region.json").write_text(json.dumps(manifest))
    subprocess.run([build / "lumen", "init", directory / "region.json", "--output", cluster], check=True, stdout=subprocess.DEVNULL)
    processes: list[subprocess.Popen] = []

    def start_process(*arguments: object) -> subprocess.Popen:
        """The end of the returned process ends all descendants of the command."""
        processes.append(subprocess.Popen(["unshare", "--pid", "--kill-child", "--mount-proc", *map(str, arguments)], stderr=subprocess.DEVNULL))
        return processes[-1]

    try:
        for node in (cluster / "nodes").iterdir():
            start_process(build / "lumend", "server", node)
        agents = [start_process(build / "lumend", "agent", cluster / "machines" / machine["name"], "--discovery-address", machine["address"],
                                "--wait-directory", directory / "absent") for machine in manifest["machines"]]
        expected_count, deadline = INSTANCE_COUNT * options.machines, time.monotonic() + 120
        while count_ready_instances(build, cluster) != expected_count and time.monotonic() < deadline:
            time.sleep(1)
        bare = start_process(program, "bare", kind, manifest["machines"][0]["address"], INSTANCE_COUNT if kind in ("tcp", "http") else 0)
        time.sleep(SETTLING_SECONDS)
        agent_pids = [list_children(agent.pid)[0] for agent in agents]
        holder_pids = [next(child for child in list_children(pid) if Path(f"/proc/{child}/comm").read_text() == "lumen-holder\n") for pid in agent_pids]
        pids = agent_pids + holder_pids + list_children(bare.pid)
        witness_names = {witness["name"] for witness in json.loads((cluster / "nodes/ledger-1/cluster.json").read_text())["witnesses"]}
        ordinary = [index for index in range(RELAY_CANDIDATE_COUNT, options.machines) if f"m{index}" not in witness_names]
        print(f"measuring {build} {kind}: PIDs", ",".join(str(agent_pids[index]) for index in ordinary), file=sys.stderr)
        initial_usage = {pid: read_usage(pid) for pid in pids}
        time.sleep(options.seconds)
        percent, slice_rate = {}, {}
        for pid in pids:
            nanoseconds, slice_count = (final - initial for final, initial in zip(read_usage(pid), initial_usage[pid]))
            percent[pid], slice_rate[pid] = nanoseconds / options.seconds / 1e7, slice_count / options.seconds
        if (ready_count := count_ready_instances(build, cluster)) != expected_count:
            sys.exit(f"{build} {kind}: {ready_count} instances are ready, expected {expected_count}")
    finally:
        for process in processes:
            process.kill()
            process.wait()
    pairs = list(zip(agent_pids, holder_pids))
    totals = [percent[agent] + percent[holder] for agent, holder in pairs]
    ordinary_totals = [totals[index] for index in ordinary]
    figures = (statistics.median(ordinary_totals), max(ordinary_totals), statistics.median(percent[pid] for pid in holder_pids), totals[0], percent[pids[-1]])
    slices = statistics.median(slice_rate[agent] + slice_rate[holder] for agent, holder in (pairs[index] for index in ordinary))
    return f"| {build.name} | {kind} | {' | '.join(f'{figure:.3f}' for figure in figures)} | {slices:.0f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", metavar="BUILD", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--probes", nargs="+", choices=PROBES, default=list(PROBES))
    parser.add_argument("--machines", type=int, default=24, help="the median and the largest omit the relay candidates and the witnesses")
    parser.add_argument("--seconds", type=int, default=120, help="the default includes the Go runtime's periodic collection")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory) / "programs"
        subprocess.run(["gcc", "-O2", "-static", "-o", program, Path(__file__).with_name("programs.c")], check=True)
        variants = [(build, kind) for kind in options.probes for build in options.builds]
        with ProcessPoolExecutor(len(variants)) as executor:
            futures = [executor.submit(measure_cluster, build, kind, options, program) for build, kind in variants]
            rows = [future.result() for future in futures]
    print("| build | probe | median | largest | of which the holder | relay | bare probes | time slices a second |\n| --- | --- |" + " ---: |" * 6, *rows, sep="\n")


if __name__ == "__main__":
    main()
