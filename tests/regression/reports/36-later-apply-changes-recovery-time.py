#!/usr/bin/env python3
"""RE1: a plan change after the end of a recovery changes neither its time nor its stalls in lumen report.

trigger: the change adds a service. control: it changes a priority.
"""
from cases import *

IDLE_SECONDS = 20


def read_report(cluster):
    return json.loads(cluster.run_lumen("report", "--json").stdout)


def check_report(cluster, adds_service):
    cluster.start([{"name": "db"}, {"name": "web", "machines": ["m2"], "depends_on": ["db"]}])
    cluster.wait_for_ready_count(2, 90)
    time.sleep(IDLE_SECONDS)
    expected_seconds = read_report(cluster)["serving_seconds"]
    services = cluster.manifest["services"]
    if adds_service:
        services.append(services[0] | {"name": "added"})
    else:
        services[1]["priority"] = 3
    cluster.save_manifest()
    cluster.run_control("apply", cluster.manifest_path)
    cluster.wait_for_ready_count(len(services), 60)
    report = read_report(cluster)
    require(report["serving_seconds"] == expected_seconds and not report.get("ended_stalls"),
            f"serving_seconds changed from {expected_seconds} to {report['serving_seconds']}: {' '.join(report['summary'])} "
            f"lumen status says: {cluster.run_lumen('status').stdout.splitlines()[0]}")
    return f"serving_seconds stays {expected_seconds}"


run_cases({"trigger": lambda cluster: check_report(cluster, True), "control": lambda cluster: check_report(cluster, False)})
