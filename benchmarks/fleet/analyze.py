#!/usr/bin/python3
"""Checks a fleet's records against the manifest, and prints where the time went.

The exit status is 1 after a violation, 2 for unusable input, and 3 if the region did not serve.
"""

import argparse
import json
from pathlib import Path

from common import EXIT_INCOMPLETE, EXIT_VIOLATION, check_requirements, run_main
from options import parse_path


def analyze_run(work: Path, results_directory: Path, json_path: Path | None, clock_tolerance_ms: int | None = None) -> int:
    # These import numpy, which check_requirements must report first.
    from analysis.figures import compute_figures
    from analysis.report import format_report

    figures = compute_figures(work, results_directory, clock_tolerance_ms)
    if json_path:
        json_path.write_text(json.dumps(figures, indent=1) + "\n")
    print(format_report(figures))
    if figures["violation_count"]:
        return EXIT_VIOLATION
    return EXIT_INCOMPLETE if figures["serving"]["real_seconds"] is None else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=parse_path, help="output of prepare.py and pack.py, or of run.py")
    parser.add_argument("results", type=parse_path, help="directory that is searched for the results of host.py and operate.py")
    parser.add_argument("--json", type=parse_path, metavar="FILE", help="also write the figures to this file")
    parser.add_argument("--clock-tolerance-ms", type=int, metavar="MS", help="largest difference between the hosts' clocks (default 150, or 0 on one kernel)")
    arguments = parser.parse_args()
    check_requirements(modules=["numpy"])
    return analyze_run(arguments.work, arguments.results, arguments.json, arguments.clock_tolerance_ms)


if __name__ == "__main__":
    run_main(main)
