#!/usr/bin/python3
"""Tests the check against forged violations, and the figures that need more than a sum."""

import math
import unittest

import numpy

from analysis.checks import Checker, check_records
from analysis.ledger import count_events, find_resumption
from analysis.region import Region
from analysis.results import FAILURE, LAUNCH, RECORD_TYPE, SUCCESS, get_real_times
from analysis.schedule import describe_critical_chain, describe_launch_rate
from analysis.timeline import Timeline

ROWS = {"disk/0": 0, "disk/1": 1, "db/0": 2, "db/1": 3, "web/0": 4, "web/1": 5}
# Start and end in ms. The rack peaks at its budget, 140 W, from 3,000 ms: 20 idle, 10 for each db, and 50 for each web.
VALID_ATTEMPTS = {"disk/0": (0, 100), "disk/1": (0, 200), "db/0": (100, 500), "db/1": (500, 1500), "web/0": (2500, 4000), "web/1": (3000, 4000)}


def build_region(rack_watts=140, site_watts=1000, db_limits=None, machine_max_starts=""):
    services = [
        {"name": "disk", "type": "oneshot", "start_watts": 5},
        {"name": "db", "depends_on": [{"service": "disk", "scope": "machine"}], "min_ready": 1, "start_watts": 60, "run_watts": 10, "warmup": "1.000s"} | (db_limits or {}),
        {"name": "web", "depends_on": ["db"], "start_watts": 50, "run_watts": 5}]
    domains = [{"name": "site", "budget_watts": site_watts}, {"name": "rack", "parent": "site", "budget_watts": rack_watts}]
    machines = [{"name": name, "domain": "rack", "idle_watts": "10", "max_starts": machine_max_starts} for name in ("m1", "m2")]
    placements = [[service["name"], machine["name"]] for service in services for machine in machines]
    return Region({"services": services, "domains": domains}, machines, placements, {})


def build_attempt(instance, start_ms, end_ms, kind=SUCCESS, generation=1, listed=None):
    """Without end_ms, the attempt was killed."""
    launch = (LAUNCH, ROWS[instance], generation, start_ms, 0, 0, 0, -1)
    return [launch] if end_ms is None else [launch, (kind, ROWS[instance], generation, start_ms, end_ms, 2000, 0, ROWS.get(listed, -1))]


def build_records(changes=None, additions=()):
    return numpy.array([record for instance, times in (VALID_ATTEMPTS | (changes or {})).items() if times for record in build_attempt(instance, *times)]
                       + list(additions), RECORD_TYPE)


class CheckTest(unittest.TestCase):
    def assert_violations(self, expected, records, tolerance_ms=0, **region_options):
        result = check_records(Checker(build_region(**region_options), records, tolerance_ms))
        self.assertEqual({rule: count for rule, count in result["violations_by_rule"].items() if count}, expected, result["first_violations"])
        self.assertEqual(result["violation_count"], sum(expected.values()))
        return result

    def test_run_at_its_limits_is_valid(self):
        result = self.assert_violations({}, build_records(), db_limits={"max_starts": 1, "max_dependent_starts": 2}, machine_max_starts="1")
        self.assertEqual((result["fullest_domain"], result["duplicate_start_count"]), ({"name": "rack", "share": 1}, 0))

    def test_start_before_min_ready(self):
        self.assert_violations({"order": 1}, build_records({"web/0": (499, 4000)}), rack_watts=1000)

    def test_killed_start_before_min_ready(self):
        self.assert_violations({"order": 1}, build_records({"web/0": (499, None)}))

    def test_start_before_local_dependency(self):
        self.assert_violations({"order": 1}, build_records({"db/1": (150, 1500)}), rack_watts=1000)

    def test_failed_attempt_opens_no_gate(self):
        self.assert_violations({"order": 2}, build_records({"db/0": (100, 500, FAILURE), "db/1": (500, 1500, FAILURE)}))

    def test_clock_tolerance_excuses_only_small_differences(self):
        self.assert_violations({}, build_records({"web/0": (350, 4000)}), 150, rack_watts=1000)
        self.assert_violations({"order": 1}, build_records({"web/0": (349, 4000)}), 150, rack_watts=1000)

    def test_draw_above_budget_of_leaf_or_ancestor(self):
        self.assert_violations({"budget": 1}, build_records(), rack_watts=139.99)
        self.assert_violations({"budget": 1}, build_records(), site_watts=139.99)

    def test_start_during_warmup_exceeds_budget(self):
        self.assert_violations({}, build_records({"web/1": (2500, 4000)}))
        self.assert_violations({"budget": 1}, build_records({"web/0": (2499, 4000), "web/1": (2499, 4000)}))

    def test_answer_with_unready_instance(self):
        self.assert_violations({}, build_records({"web/0": (1498, 1600, SUCCESS, 1, "db/1")}), rack_watts=1000)
        self.assert_violations({"answer": 1}, build_records({"web/0": (1400, 1600, SUCCESS, 1, "db/1")}), rack_watts=1000)

    def test_two_live_processes(self):
        self.assert_violations({"uniqueness": 1}, build_records(additions=build_attempt("web/0", 3500, None, generation=2)))

    def test_two_launches_of_one_grant(self):
        self.assert_violations({"uniqueness": 1}, build_records(additions=build_attempt("web/0", 5000, 6000)))

    def test_repeated_start_is_counted(self):
        for first_attempt, expected in (((2500, 4000), 1), ((2500, None), 1), ((2500, 4000, FAILURE), 0)):
            with self.subTest(first_attempt=first_attempt):
                records = build_records({"web/0": first_attempt}, build_attempt("web/0", 5000, 6000, generation=2))
                self.assertEqual(self.assert_violations({}, records)["duplicate_start_count"], expected)

    def test_start_limits(self):
        self.assert_violations({"start_limit": 1}, build_records({"db/1": (499, 1500)}), db_limits={"max_starts": 1})
        self.assert_violations({"start_limit": 1}, build_records(), db_limits={"max_dependent_starts": 1})
        self.assert_violations({"start_limit": 1}, build_records({"web/1": (1499, 4000)}), machine_max_starts="1", rack_watts=1000)

    def test_full_budget_or_limit_restricts_its_rows(self):
        for options, instance, time_ms, expected in (({}, "web/0", 3000, True), ({}, "web/0", 5000, False), ({"rack_watts": 1000}, "web/0", 3000, False),
                                                     ({"rack_watts": 1000, "db_limits": {"max_dependent_starts": 2}}, "web/0", 3000, True),
                                                     ({"rack_watts": 1000, "db_limits": {"max_dependent_starts": 2}}, "db/0", 3000, False)):
            checker = Checker(build_region(**options), build_records(), 0)
            check_records(checker)
            self.assertEqual(checker.is_limited(ROWS[instance], time_ms), expected, (options, instance, time_ms))


class FigureTest(unittest.TestCase):
    def test_critical_chain_follows_the_gates(self):
        region = build_region()
        real, simulated = (Timeline(region, *get_real_times(region, build_records(changes))) for changes in (None, {"web/0": (510, 2010)}))
        chain = describe_critical_chain(real, simulated, ROWS["web/0"])
        self.assertEqual([(link["instance"], link["real"]["delay"], link["simulated"]["delay"]) for link in chain], [("disk/0", 0, 0), ("db/0", 0, 0), ("web/0", 2, 0.01)])
        self.assertEqual(real.get_first_launch_delay_ms("web"), 2000)
        self.assertTrue(math.isnan(real.get_first_launch_delay_ms("disk")))

    def test_serving_needs_99_percent_of_the_instances(self):
        region = build_region()
        timeline = Timeline(region, *get_real_times(region, build_records({"web/1": (3000, 9000)})))
        self.assertEqual(timeline.find_serving_row(region.services, region.row_count), ROWS["web/1"])

    def test_launch_rate_ignores_both_ends(self):
        launch_ms = numpy.concatenate([[0], 50_000 + 10.0 * numpy.arange(98), [math.inf]])
        self.assertEqual(describe_launch_rate(launch_ms, 100)["from_10_to_90_percent"], 100)

    def test_replayed_grants_are_not_counted(self):
        samples = [{"seconds": seconds, "grants_total": count} for seconds, count in ((2, 700), (3, 900), (4, 900), (5, 1000))]
        for has_used_disk, begin_seconds, expected in ((True, 4.5, 100), (True, 1, 300), (False, 1, 1000)):
            summaries = [{"node_samples": node_samples, "has_used_disk": has_used_disk} for node_samples in (samples, samples[:3], [])]
            self.assertEqual(count_events(summaries, "grants_total", begin_seconds), expected, (has_used_disk, begin_seconds))

    def test_wave_of_the_old_leader_is_no_resumption(self):
        samples = [dict(zip(("seconds", "term", "commit_index", "grants_total"), row))
                   for row in ((10.0, 2, 50, 100), (10.8, 3, 50, 100), (10.9, 3, 52, 130), (11.5, 3, 53, 130), (11.6, 3, 54, 140))]
        self.assertEqual(find_resumption(samples, 2), (10.9, 11.6))


if __name__ == "__main__":
    unittest.main()
