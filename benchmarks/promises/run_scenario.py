#!/usr/bin/env python3
"""Runs one scenario in its own namespaces, and writes its record and the hosts' logs. It needs root, and judges nothing."""

import argparse
import os
import pathlib
import random
import threading
import time
import traceback

import region
import scenarios
from scenarios import steps
from testbed import cluster, commands

STALL_SECONDS = 0.5


def record_stalls(writer):
    """Records each sleep that ends STALL_SECONDS late. On such a host, probes and the rules with a deadline can fail without a defect."""
    while True:
        wake_time = time.monotonic() + 0.1
        time.sleep(0.1)
        delay_seconds = time.monotonic() - wake_time
        if delay_seconds > STALL_SECONDS:
            writer.write_event("host_stall", seconds=delay_seconds)


def abort_run(failure):
    """Ends the run after an exception in a thread, since a record without that thread's events would prove nothing."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lumen", type=pathlib.Path, help="path of the operator's binary")
    parser.add_argument("lumend", type=pathlib.Path, help="path of the hosts' binary")
    parser.add_argument("output_directory", type=pathlib.Path, help="an existing directory without a record")
    parser.add_argument("scenario", choices=scenarios.SCENARIOS)
    parser.add_argument("seed", type=int)
    parser.add_argument("--basic", action="store_true", help="declare only what the first release accepts")
    arguments = parser.parse_args()
    threading.excepthook = abort_run
    tested_cluster = cluster.Cluster(arguments.lumen.resolve(), arguments.lumend.resolve(), arguments.output_directory.resolve(),
                                     region.Region(arguments.basic))
    threading.Thread(target=record_stalls, args=(tested_cluster.record,), daemon=True).start()
    random_source = random.Random(f"{arguments.scenario} {arguments.seed}")
    for run_phase in (lambda: scenarios.SCENARIOS[arguments.scenario](tested_cluster, random_source), tested_cluster.finish_record):
        try:
            run_phase()
        except steps.ExpectationError:
            continue
        except commands.CommandError as error:
            steps.expect_condition(tested_cluster, str(error), False)
    tested_cluster.record.write_event("finished")
    # The hosts end with this process. An orderly exit would raise exceptions in the threads of the clients.
    os._exit(0)


if __name__ == "__main__":
    main()
