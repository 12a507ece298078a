#!/usr/bin/env python3
"""Plays the operator: polls lumen status, and returns when the run should end. With instant services it pauses the region until every machine has registered."""

import argparse
import sys
import time
from collections.abc import Callable
from pathlib import Path

from common import EXIT_INCOMPLETE, Json, read_json, read_progress, run_command, run_main, write_json
from options import add_wait_options, parse_path, parse_share

POLL_INTERVAL_SECONDS, REPORT_INTERVAL_SECONDS = 1, 30


class Operator:
    def __init__(self, bundle: Path, epoch: int, timeout_seconds: float, check_hosts: Callable[[], None] = lambda: None) -> None:
        self.bundle, self.epoch, self.timeout_seconds, self.check_hosts = bundle, epoch, timeout_seconds, check_hosts
        self.settings = read_json(bundle / "settings.json")
        self.result: Json = {"status_call_count": 0, "current_status_count": 0, "resume_seconds": None, "serving_seconds": None}

    def get_progress(self) -> Json:
        progress = read_progress(self.bundle)
        if progress or self.result["current_status_count"]:  # Calls before the first leader are not counted.
            self.result["status_call_count"] += 1
            self.result["current_status_count"] += bool(progress)
        self.result["serving_seconds"] = progress.get("serving_seconds") or self.result["serving_seconds"]
        return progress

    def wait_until(self, condition: Callable[[Json], bool]) -> bool:
        """Returns whether the progress met condition before the timeout."""
        report_seconds = REPORT_INTERVAL_SECONDS
        while (seconds := time.time() - self.epoch) < self.timeout_seconds:
            self.check_hosts()
            progress = self.get_progress()
            if progress and condition(progress):
                return True
            if seconds >= report_seconds:
                report_seconds += REPORT_INTERVAL_SECONDS
                counts = progress and f"{progress['machines']['confirmed']} machines confirmed, {progress['instances']['ready']} of {self.settings['ready_count']} instances ready"
                print(f"{seconds:5.0f} s: {counts or 'no current data'}", file=sys.stderr, flush=True)
            time.sleep(POLL_INTERVAL_SECONDS)
        return False

    def run_control(self, action: str) -> None:
        run_command(self.bundle / "lumen", action, "--config", self.bundle / "operator.yaml", "--reason", "fleet benchmark", "--timeout", f"{self.timeout_seconds:.0f}s")

    def wait_for_registrations(self) -> bool:
        """With instant services, pauses the region until every machine is confirmed. The hosts boot none before the pause."""
        if not self.settings["is_instant"]:
            return True
        time.sleep(max(0, self.epoch - time.time()))
        self.run_control("pause")
        if not self.wait_until(lambda progress: progress["machines"]["confirmed"] >= self.settings["machine_count"]):
            return False
        self.result["resume_seconds"] = time.time() - self.epoch
        self.run_control("resume")
        return True

    def wait_for_share(self, share: float) -> bool:
        """Waits until this share of the startable instances is starting or ready."""
        count = share * self.settings["startable_count"]
        return self.wait_for_registrations() and self.wait_until(lambda progress: progress["instances"]["ready"] + progress["instances"]["starting"] >= count)

    def wait_for_end(self, until: str) -> bool:
        if not self.wait_for_registrations():
            return False
        # A region with unserved services never reports serving_seconds.
        if until == "serving" and not self.settings["unserved_count"]:
            return self.wait_until(lambda progress: progress["serving_seconds"] is not None and progress["instances"]["ready"] >= 0.99 * self.settings["startable_count"])
        return self.wait_until(lambda progress: progress["instances"]["ready"] >= self.settings["ready_count"])

    def write_result(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        write_json(output_directory / "operator.json", self.result)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundle", type=parse_path, help="a copy of WORK/bundle")
    parser.add_argument("--epoch", type=int, required=True, help="the hosts' --epoch")
    goal = parser.add_mutually_exclusive_group(required=True)
    goal.add_argument("--output", type=parse_path, help="directory for operator.json")
    goal.add_argument("--power-cut-share", type=parse_share, metavar="SHARE", help="only wait until this share of the instances has started")
    add_wait_options(parser)
    arguments = parser.parse_args()
    operator = Operator(arguments.bundle, arguments.epoch, arguments.timeout)
    if arguments.power_cut_share:
        is_reached = operator.wait_for_share(arguments.power_cut_share)
    else:
        is_reached = operator.wait_for_end(arguments.until)
        operator.write_result(arguments.output)
    print(f"{'reached the goal' if is_reached else 'timeout'} after {time.time() - arguments.epoch:.0f} s")
    return 0 if is_reached else EXIT_INCOMPLETE


if __name__ == "__main__":
    run_main(main)
