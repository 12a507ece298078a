#!/usr/bin/env python3
"""Shows that each rule can fail: adds one forged violation at a time to the record of a passed run of `power_cuts`.

The exit status is 1 unless every rule accepts the record, and rejects its forgery.
"""

import argparse
import pathlib
import sys

import history
import record
import rules


class Forger:
    """Builds events that follow a record whose region serves at the end. Each `delay` counts from that end, in seconds."""

    def __init__(self, original):
        self.original = original
        self.end_time = max(original.events[kind][-1]["time"] for kind in ("finished", "lookup")) + 1
        self.boot_ids = {event["host"]: event["boot_id"] for event in original.events["power_on"]}
        self.next_index = max(lookup.get("ledger_index", 0) for lookup in original.events["lookup"] + original.events["write"]) + 1

    def build_event(self, kind, delay=0, **fields):
        """Returns an event of any kind."""
        return {"kind": kind, "time": self.end_time + delay, **fields}

    def build_start(self, service, machine, delay=0, **fields):
        """Returns the start of a process."""
        defaults = {"port": self.original.plans[0].services[service].port, "role": "daemon", "boot_id": self.boot_ids[machine], "pid": 0,
                    "generation": 1 << 30, "index": 0, "start_watts": 1, "run_watts": 1, "warmup_seconds": 0}
        return self.build_event("start", delay, service=service, machine=machine, **defaults | fields)

    def build_process_events(self, kind, service):
        """Returns an event of `kind` for each running process of `service`."""
        return [self.build_event(kind, boot_id=process.boot_id, pid=process.pid) for process in self.original.processes
                if process.service == service and process.is_running(self.end_time)]

    def build_lookup(self, delay=0, **fields):
        """Returns a lookup of `metrics` without an answer."""
        return self.build_event("lookup", delay, protocol="http", client="m1", service="metrics", send_time=self.end_time + delay, **fields)

    def build_answer(self, machines, delay=0, **fields):
        """Returns an answer for `metrics`, which runs on m6 and m12."""
        return self.build_lookup(delay, status=200, machines=machines, **{"ledger_index": self.next_index, "age_ms": 0} | fields)

    def build_outage(self, node):
        """Returns a fault that keeps `node` down for a minute."""
        return self.build_event("fault", 60, name="kill_daemon", host=node, begin_time=self.end_time, injected_time=self.end_time,
                                repair_time=self.end_time + 60)


def build_forgeries(forger):
    """Returns, for each rule, events that violate it. Where the rule has a limit, they only just exceed it."""
    event, start, answer = forger.build_event, forger.build_start, forger.build_answer
    before_first_boot = forger.original.plans[0].begin_time + 0.001 - forger.end_time
    reboot = event("power_on", 1, host="m6", boot_id="forged")
    gate = event("gate_open", machine="m1", boot_id=forger.boot_ids["m1"])
    return {
        "order.hard_dependencies": [*forger.build_process_events("exit", "dns")[:2], start("primary", "m6", 9.1)],
        "order.old_ready_records": [*(event("power_off", boot_id=forger.boot_ids[machine]) for machine in ("m1", "m4")), reboot,
                                    start("primary", "m6", 2, boot_id="forged")],
        "order.machine_dependencies": [reboot, start("web", "m6", 2, boot_id="forged", role="prepare")],
        "order.soft_dependencies": [start("primary", "m6", before_first_boot)],
        "order.refused_services": [start("cycle-a", "m1")],
        "power.budgets": [start("web", "m1", start_watts=91)],
        "power.machine_limits": [start(service, "m1") for service in ("dns", "unit", "web")],
        "power.service_limits": [start("web", machine) for machine in ("m1", "m2", "m3", "m4")],
        "power.dependent_limits": [start("auth", "m4"), start("unit", "m1"), start("pod", "m2", role="gated")],
        "uniqueness.one_process": [start("web", "m1")],
        "uniqueness.ports": [start("auth", "m1", port=forger.original.plans[0].services["web"].port)],
        "uniqueness.replacement_indexes": [start("auth", machine, index=20_000_000) for machine in ("m1", "m2")],
        "uniqueness.listed_indexes": [answer(["m12", "m6"], indexes=[1, 1])],
        "uniqueness.single_instances": [start("locker", "m1")],
        "uniqueness.placements": [start("database", "m1")],
        "uniqueness.generations": [start("web", "m1"), start("web", "m1", 1)],
        "uniqueness.oneshots": [start("disks", "m1", role="oneshot")],
        "uniqueness.preparations": [start("primary", "m6", role="prepare")],
        "uniqueness.acknowledged_writes": [event("write", reason="forged", ledger_index=forger.next_index)],
        "discovery.only_ready_instances": [start("metrics", "m1"), answer(["m1", "m12", "m6"], 1)],
        "discovery.failed_instances": [*forger.build_process_events("exit", "metrics"), answer(["m6"], 9.1)],
        "discovery.healthy_instances": [answer(["m6"])],
        "discovery.empty_answers": [answer([])],
        "discovery.staleness": [answer(["m12", "m6"], ledger_index=forger.next_index + 1), answer(["m12", "m6"], 1.1, age_ms=1000)],
        "discovery.one_content": [answer(["m12"]), answer(["m6"])],
        "discovery.majority": [forger.build_outage("ledger-1"), forger.build_outage("ledger-2"), answer(["m12", "m6"], 5.1)],
        "discovery.statuses": [forger.build_lookup(status=404)],
        "discovery.availability": [forger.build_lookup(status=503), event("answers_required", 1, clients=["m1"], begin_time=forger.end_time)],
        "operation.daemon_exits": [event("daemon_exit", host="ledger-1", status=2)],
        "operation.unordered_stops": forger.build_process_events("sigterm", "dns"),
        "operation.prohibited_starts": [start("web", "m1"),
                                        event("starts_prohibited", 1, services=["web"], cause="forged", begin_time=forger.end_time)],
        "operation.gates": [gate],
        "operation.starts_behind_open_gates": [gate, start("web", "m1", 1)],
        "operation.fence_actions": [event("fence_call", action="off")],
        "operation.expectations": [event("expectation", description="forged", is_met=False)],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=pathlib.Path, help="such as OUTPUT_DIRECTORY/power_cuts-1")
    events = record.read_record(parser.parse_args().run_directory)
    original = history.History(events)
    forgeries = build_forgeries(Forger(original))
    detection_count = 0
    for name in rules.RULES:
        original_count = rules.evaluate_rule(name, original)["violation_count"]
        forged_count = rules.evaluate_rule(name, history.History(events + forgeries.get(name, [])))["violation_count"]
        detection_count += original_count == 0 and forged_count > 0
        print(f"{name:40}{original_count} violations in the record, {forged_count} in the forgery")
    print(f"{detection_count} of {len(rules.RULES)} rules detect their forgery")
    sys.exit(0 if detection_count == len(rules.RULES) else 1)


if __name__ == "__main__":
    main()
