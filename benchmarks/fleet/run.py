#!/usr/bin/python3
"""Recovers a generated region on this host with real agents and processes, as root, and prints the analysis."""

import argparse
import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from analyze import analyze_run
from common import FleetError, check_requirements, run_command, run_main
from hosts.isolation import STOP_SIGNALS, enter_private_network, set_parent_death_signal
from operate import Operator
from options import add_host_options, add_wait_options, add_workload_options, format_cpus, parse_cpus, parse_share
from prepare import prepare_fleet
from setup.placement import pack_fleet

HOST_COMMAND = [sys.executable, Path(__file__).resolve().parent / "host.py"]
HOST_START_SECONDS = 3


@contextlib.contextmanager
def power_hosts(arguments: argparse.Namespace, names: list[str], flags: list[str]) -> Iterator[Operator]:
    """Runs the hosts during the block."""
    work, epoch, processes = arguments.work, math.ceil(time.time()) + HOST_START_SECONDS, {}

    def check_hosts() -> None:
        for name, process in processes.items():
            if process.poll() is not None:
                raise FleetError(f"host {name} exited with status {process.returncode}")

    try:
        for name in names:
            cpus = arguments.ledger_cpus if name.startswith("ledger") else arguments.machine_cpus
            processes[name] = subprocess.Popen(
                [*HOST_COMMAND, "run", work / "bundle", name, work / "data" / name, f"--epoch={epoch}", f"--cpus={format_cpus(cpus)}",
                 f"--timeout={2 * arguments.timeout}", f"--agent-nice={arguments.agent_nice}", *flags],
                preexec_fn=lambda: set_parent_death_signal(signal.SIGTERM))
        yield Operator(work / "bundle", epoch, arguments.timeout, check_hosts)
    finally:
        for process in processes.values():
            process.terminate()
        for process in processes.values():
            process.wait()


def run_fleet(arguments: argparse.Namespace) -> None:
    work = arguments.work
    prepare_fleet(arguments, ["used" if arguments.power_cut_share else "empty"])
    names = pack_fleet(work, [], [])
    for name in names:
        run_command(*HOST_COMMAND, "install", work / "bundle", name, work / "data" / name)
    shutil.rmtree(work / "cluster")
    if arguments.power_cut_share:
        with power_hosts(arguments, names, ["--instant"] * arguments.instant_before_cut) as operator:
            if not operator.wait_for_share(arguments.power_cut_share):
                raise FleetError(f"--power-cut-share {arguments.power_cut_share} was not reached within --timeout {arguments.timeout:g}")
            print(f"power cut after {time.time() - operator.epoch:.0f} s", file=sys.stderr)
    flags = [f"--output={work / 'results'}"] + [f"--kill-leader-share={arguments.kill_leader_share}"] * bool(arguments.kill_leader_share)
    with power_hosts(arguments, names, flags) as operator:
        operator.wait_for_end(arguments.until)
        operator.write_result(work / "results")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_workload_options(parser)
    for role in ("machine", "ledger"):
        parser.add_argument(f"--{role}-cpus", type=parse_cpus, default=os.sched_getaffinity(0), metavar="LIST", help="such as 0-11 (default: those of this process)")
    parser.add_argument("--power-cut-share", type=parse_share, metavar="SHARE",
                        help="start from the disks of an earlier run whose power was cut at this share of the starts (default: from an empty ledger)")
    parser.add_argument("--instant-before-cut", action="store_true", help="that earlier run has instant boots and starts, so it is short and records wrong durations")
    add_host_options(parser)
    add_wait_options(parser)
    parser.add_argument("--keep-data", action="store_true", help="keep WORK/data, the data directories")
    arguments = parser.parse_args()
    if arguments.instant_before_cut and not arguments.power_cut_share:
        parser.error("--instant-before-cut needs --power-cut-share")
    check_requirements(programs=["gcc", "ip", "tar", "taskset"], modules=["numpy", "yaml"], needs_root=True)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    enter_private_network()
    run_fleet(arguments)
    if not arguments.keep_data:
        shutil.rmtree(arguments.work / "data")
    return analyze_run(arguments.work, arguments.work / "results", arguments.work / "figures.json")


if __name__ == "__main__":
    run_main(main)
