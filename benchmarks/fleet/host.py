#!/usr/bin/env python3
"""Plays one host of a fleet, as root. NAME is ledger-INDEX or machines-INDEX, with indexes from 0."""

import argparse
import fcntl
import os
import signal
import sys
import time

from common import FleetError, check_requirements, create_empty_directory, run_main
from hosts.isolation import raise_pid_max, run_as_init
from hosts.session import run_session
from options import add_host_options, parse_cpus, parse_path, parse_positive_number
from setup.archives import unpack_directories

MAX_DELAY_SECONDS = 120


def check_host_name(arguments: argparse.Namespace) -> None:
    if not (arguments.bundle / f"hosts/{arguments.name}.json").exists():
        raise FleetError(f"bundle {arguments.bundle} has no host {arguments.name}; pack.py writes ledger-0, ... and machines-0, ...")


def install_host(arguments: argparse.Namespace) -> None:
    check_requirements(programs=["tar"])
    check_host_name(arguments)
    create_empty_directory(arguments.data)
    unpack_directories(arguments.bundle / "hosts", arguments.name, arguments.data)


def run_host(arguments: argparse.Namespace) -> int:
    check_requirements(programs=["taskset"], needs_root=True)
    check_host_name(arguments)
    if not (arguments.data / ("nodes" if arguments.name.startswith("ledger") else "machines")).is_dir():
        raise FleetError(f"{arguments.data} has no data directory of {arguments.name}; run host.py install first")
    if (delay_seconds := time.time() - arguments.epoch) > MAX_DELAY_SECONDS:
        raise FleetError(f"--epoch {arguments.epoch} passed {delay_seconds:.0f} s ago; each run needs a new one")
    if delay_seconds > 0:
        print(f"host.py: warning: {arguments.name} starts {delay_seconds:.1f} s after --epoch, which the results include", file=sys.stderr)
    if arguments.output:
        arguments.output.mkdir(parents=True, exist_ok=True)
    with open(arguments.data / "pid", "a") as pid_file:
        try:
            fcntl.flock(pid_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FleetError(f"a host already runs from {arguments.data}") from None
        pid_file.truncate(0)
        print(os.getpid(), file=pid_file, flush=True)
        with raise_pid_max():
            return run_as_init(lambda: run_session(arguments))


def stop_host(arguments: argparse.Namespace) -> None:
    with open(arguments.data / "pid") as pid_file:
        try:
            fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:  # Only the lock proves that the PID is still the host's.
            os.kill(int(pid_file.read()), signal.SIGTERM)
            fcntl.flock(pid_file, fcntl.LOCK_SH)


def main() -> int | None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    install = commands.add_parser("install", help="unpack the host's data directories")
    run = commands.add_parser("run", help="restore power at --epoch, and run until stopped")
    stop = commands.add_parser("stop", help="make a running host write its results and end all its processes, and wait for that")
    for command in (install, run):
        command.add_argument("bundle", type=parse_path, help="a copy of WORK/bundle")
        command.add_argument("name", help="ledger-INDEX or machines-INDEX")
    for command, function in ((install, install_host), (run, run_host), (stop, stop_host)):
        command.add_argument("data", type=parse_path, help="directory for the host's data directories")
        command.set_defaults(function=function)
    run.add_argument("--epoch", type=int, required=True, help="Unix time at which power returns, the same on all hosts")
    run.add_argument("--output", type=parse_path, help="directory for the results; without it, a stop is an immediate power cut")
    run.add_argument("--cpus", type=parse_cpus, default=os.sched_getaffinity(0), metavar="LIST", help="CPUs of the machines or the node (default: all)")
    run.add_argument("--instant", action="store_true", help="boots and starts take no time, whatever the bundle says; for the run before a power cut")
    run.add_argument("--timeout", type=parse_positive_number, default=3600, metavar="SECONDS", help="stop this long after the epoch (default 3600)")
    add_host_options(run)
    arguments = parser.parse_args()
    return arguments.function(arguments)


if __name__ == "__main__":
    run_main(main)
