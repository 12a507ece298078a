"""Replacements, and the evidence that frees the power of machines that stay dead."""

import time

import region
from scenarios import standby, steps
from testbed import faults

_REPLACE_AFTER_SECONDS = 8
_DARK_MACHINES = region.list_machines("rack-4")


def permit_replacements(cluster):
    """Makes `auth` stateless, and `locker` a service that must never run twice. Each has an instance in rack-4."""
    cluster.region.orchestrator_options["replace_after"] = f"{_REPLACE_AFTER_SECONDS}s"
    cluster.region.services["auth"].replace = "always"
    cluster.region.services["locker"].replace = "after_fence"


def install_fence_agent(cluster):
    """Declares the mock fence agent."""
    cluster.region.orchestrator_options["fence_command"] = region.build_program_command("fence_agent.py", cluster.record.path)


def expect_replacement(cluster, service, lost_machines):
    min_ready = cluster.region.services[service].min_ready
    steps.wait_until(cluster, f"min_ready of {service} without {lost_machines}",
                     lambda: len(steps.list_serving_machines(cluster, service) - set(lost_machines)) >= min_ready)


def _wait_for_fence_call(cluster, machine, mode):
    steps.wait_until(cluster, f"a call of the fence agent ({mode}) for {machine}",
                     lambda: any((call["machine"], call["mode"]) == (machine, mode) for call in cluster.read_history().events["fence_call"]))


def run_replacements(cluster, _):
    """A rack is cut off, then dead, then fenced. It returns after a second power cut, while its replacements run."""
    permit_replacements(cluster)
    steps.start_region(cluster)
    with steps.prohibit_starts(cluster, ["locker"], "not fenced"):
        with faults.inject_on_hosts(cluster, faults.isolate_host, _DARK_MACHINES):
            expect_replacement(cluster, "auth", _DARK_MACHINES)
            cluster.cut_power(_DARK_MACHINES)
        time.sleep(_REPLACE_AFTER_SECONDS)
    cluster.operator.run_control("fence", "rack-4")
    with faults.kill_daemon(cluster, steps.find_leader(cluster)):
        expect_replacement(cluster, "locker", _DARK_MACHINES)
    steps.cycle_region_power(cluster, _DARK_MACHINES)
    steps.expect_recovery(cluster, "with replacements")
    expect_replacement(cluster, "locker", _DARK_MACHINES)
    replacement = cluster.list_processes("locker")[0]
    with faults.pause_daemon(cluster, replacement.machine):
        cluster.restore_power(_DARK_MACHINES)
        time.sleep(_REPLACE_AFTER_SECONDS + steps.OBSERVATION_SECONDS)
    steps.expect_recovery(cluster, "of the late rack", excluded_services=["locker"])
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "of the declared placement")


def run_broken_fence_agent(cluster, _):
    """A machine that is only cut off is not fenced: not by a broken agent, a working one, or a reading from before its boot."""
    permit_replacements(cluster)
    install_fence_agent(cluster)
    steps.start_region(cluster)
    machine = cluster.region.services["locker"].machines[0]
    cluster.record.write_event("fence_mode", mode="delayed")
    with faults.cut_power(cluster, machine):
        _wait_for_fence_call(cluster, machine, "delayed")
    steps.expect_recovery(cluster, "while the fence agent runs")
    with faults.isolate_host(cluster, machine), steps.prohibit_starts(cluster, ["locker"], "its machine has power"):
        time.sleep(steps.OBSERVATION_SECONDS)
        for mode in ("usage_error", "wrong_status", "hung", "working"):
            cluster.record.write_event("fence_mode", mode=mode)
            time.sleep(2)
            # A new leader asks sooner than the minute after which this one would.
            with faults.kill_daemon(cluster, steps.find_leader(cluster)):
                _wait_for_fence_call(cluster, machine, mode)
            time.sleep(3)
    steps.expect_recovery(cluster, "after the partition")


def _declare_heavy_rack(cluster):
    permit_replacements(cluster)
    cluster.region.add_services(region.Service("batch", 8020, ["m9", *_DARK_MACHINES], start_watts=100, run_watts=100))


def _recover_on_short_supply(cluster):
    """Lowers the site's budget until the live machines fit only without the watts of rack-4, which is first cut off and then dark."""
    _declare_heavy_rack(cluster)
    steps.start_region(cluster)
    cluster.region.budget_overrides["site"] = cluster.region.compute_budget("site", _DARK_MACHINES)
    cluster.operator.apply_plan(cluster.region)
    with faults.inject_on_hosts(cluster, faults.isolate_host, _DARK_MACHINES):
        faults.crash_processes(cluster, cluster.list_processes("primary"))
        time.sleep(_REPLACE_AFTER_SECONDS + steps.OBSERVATION_SECONDS)
        cluster.cut_power(_DARK_MACHINES)
    cluster.restore_power(_DARK_MACHINES)
    short_budgets, cluster.region.budget_overrides = cluster.region.budget_overrides, {}
    cluster.operator.apply_plan(cluster.region)
    steps.expect_recovery(cluster, "on the full supply")
    cluster.region.budget_overrides = short_budgets
    cluster.operator.apply_plan(cluster.region)
    for description in ("on a short supply", "on a short supply after a second power cut"):
        steps.cycle_region_power(cluster, _DARK_MACHINES)
        steps.expect_recovery(cluster, description)


def _return_dark_machines(cluster):
    cluster.restore_power(_DARK_MACHINES)
    time.sleep(steps.OBSERVATION_SECONDS)
    cluster.region.budget_overrides = {}
    cluster.operator.apply_plan(cluster.region)
    steps.expect_recovery(cluster, "of the late rack", excluded_services=["locker"])
    expect_replacement(cluster, "locker", [])


def run_fence_agent(cluster, _):
    """The fence agent frees the power of a dark rack, and permits an `after_fence` replacement."""
    install_fence_agent(cluster)
    _recover_on_short_supply(cluster)
    expect_replacement(cluster, "locker", _DARK_MACHINES)
    _return_dark_machines(cluster)


def run_shared_feed(cluster, _):
    """A shared feed frees the power of a dark rack, and permits no `after_fence` replacement."""
    cluster.region.site_options["shared_feed"] = True
    _recover_on_short_supply(cluster)
    steps.expect_condition(cluster, "no replacement of locker without a fence", not cluster.list_processes("locker"))
    _return_dark_machines(cluster)


def _need_watts_of_dark_rack(cluster):
    """Leaves standby by a power cut after which rack-4 stays dark, and declares `report`, which fits only in the watts of that rack."""
    steps.cycle_region_power(cluster, _DARK_MACHINES)
    steps.expect_recovery(cluster, "from standby without a rack")
    cluster.region.add_services(region.Service("report", 8021, ["m3"], start_watts=200, run_watts=200))
    cluster.operator.apply_plan(cluster.region)


def run_ungated_machines(cluster, _):
    """Evidence frees nothing of a rack whose scheduler has no gate, and starts before its agents are heard. With gates, it does."""
    _declare_heavy_rack(cluster)
    install_fence_agent(cluster)
    cluster.region.site_options["shared_feed"] = True
    cluster.region.budget_overrides["site"] = cluster.region.compute_budget("site")
    cluster.ungated_machines = _DARK_MACHINES
    standby.enter_standby(cluster)
    with steps.prohibit_starts(cluster, ["locker", "report"], "a scheduler without a gate may boot"):
        _need_watts_of_dark_rack(cluster)
        with faults.kill_daemon(cluster, steps.find_leader(cluster)):
            time.sleep(_REPLACE_AFTER_SECONDS + steps.OBSERVATION_SECONDS)
        with faults.inject_on_hosts(cluster, faults.isolate_host, _DARK_MACHINES):
            cluster.restore_power(_DARK_MACHINES)
            time.sleep(3)
            faults.crash_processes(cluster, cluster.list_processes("database", "m3"))
            steps.expect_recovery(cluster, "beside a rack that is not heard", excluded_machines=_DARK_MACHINES, excluded_services=["report"])
        del cluster.region.services["report"]
        cluster.operator.apply_plan(cluster.region)
        steps.expect_recovery(cluster, "of the rack without gates")
    standby.hand_over_region(cluster)
    with faults.inject_on_hosts(cluster, faults.cut_power, _DARK_MACHINES):
        cluster.ungated_machines = []
    steps.expect_recovery(cluster, "of the rack with gates")
    _need_watts_of_dark_rack(cluster)
    steps.expect_recovery(cluster, "with the watts of a rack that has gates")
    expect_replacement(cluster, "locker", _DARK_MACHINES)
