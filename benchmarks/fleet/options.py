"""The options that run.py shares with the commands for many hosts."""

import argparse
import os
from pathlib import Path


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_share(text: str) -> float:
    if not 0 < float(text) < 1:
        raise argparse.ArgumentTypeError(f"share {text} must be between 0 and 1")
    return float(text)


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < float("inf"):
        raise argparse.ArgumentTypeError(f"{text} must be a positive number")
    return float(text)


def parse_cpus(text: str) -> set[int]:
    """Parses a list such as 0-11,16."""
    ranges = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    cpus = {cpu for bounds in ranges for cpu in range(bounds[0], bounds[-1] + 1)}
    if not cpus or max(cpus) >= os.cpu_count():
        raise argparse.ArgumentTypeError(f"CPU list {text} must name CPUs from 0 to {os.cpu_count() - 1}")
    return cpus


def format_cpus(cpus: set[int]) -> str:
    return ",".join(map(str, sorted(cpus)))


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("build", type=parse_path, help="directory of the executables lumen and lumend to measure")
    parser.add_argument("region", type=parse_path, help="output of lumen generate")
    parser.add_argument("work", type=parse_path, help="directory to write; it must be absent or empty")
    parser.add_argument("--divisor", type=parse_positive_number, default=6, help="divides start durations, warmups and soft timeouts (default 6)")
    parser.add_argument("--boot-divisor", type=parse_positive_number, default=1, help="divides boot times, for quick tests (default 1)")
    parser.add_argument("--instant", action="store_true", help="starts take no time, and grants are paused until every machine has registered")


def add_host_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--agent-nice", type=int, choices=range(-20, 1), default=0, metavar="N",
                        help="nice value of agents relative to instances, from -20 to 0; -10 is 9 times the CPU weight (default 0)")
    parser.add_argument("--kill-leader-share", type=parse_share, metavar="SHARE",
                        help="freeze the leader permanently once it has granted this share of the instances")


def add_wait_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--until", choices=["complete", "serving"], default="complete", help="end of the run (default complete)")
    parser.add_argument("--timeout", type=parse_positive_number, default=1800, metavar="SECONDS", help="longest run, from the epoch (default 1800)")
