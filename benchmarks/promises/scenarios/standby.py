"""The handover to a normal scheduler, and outages in standby."""

import time

import region
from scenarios import steps
from testbed import faults

# An instance is held once it has failed its probes for over a minute.
_HOLD_SECONDS = 75
# The supervisor's restart delay and the launch of two processes, without any wait for Lumen.
_IMMEDIATE_START_SECONDS = 3
_HANDOVER_AFTER_SECONDS = 10
# An instance that no probe sees ready is charged for 2 minutes after its gate has opened, and other gates may wait for those watts.
_BUDGETED_GATE_TIMEOUT_SECONDS = 120 + steps.RECOVERY_TIMEOUT_SECONDS


def _wait_for_gates(cluster, timeout_seconds):
    boot_ids = {boot.boot_id for host, boot in cluster.boots.items() if host in region.exclude_hosts(region.MACHINES, cluster.ungated_machines)}
    steps.wait_until(cluster, "all gates open", lambda: boot_ids <= set(cluster.read_history().gate_times), timeout_seconds)


def hand_over_region(cluster, *flags):
    steps.record_owner(cluster, "scheduler")
    cluster.operator.run_control("handover", *flags)
    _wait_for_gates(cluster, steps.RECOVERY_TIMEOUT_SECONDS)


def _remove_refused_services(cluster):
    """A refused service is below min_ready, so it prevents a handover without --force."""
    for name in [name for name, service in cluster.region.services.items() if service.is_refused]:
        del cluster.region.services[name]


def enter_standby(cluster):
    """Starts the region, and hands it over."""
    _remove_refused_services(cluster)
    cluster.has_scheduler = True
    steps.start_region(cluster)
    hand_over_region(cluster)


def _retire_primary(cluster):
    cluster.retired_instances.add(("primary", cluster.region.services["primary"].machines[0]))
    faults.crash_processes(cluster, cluster.list_processes("primary"))


def run_holds(cluster, _):
    """An instance that the normal scheduler has retired is not started by two recoveries, until an operator names it."""
    enter_standby(cluster)
    _retire_primary(cluster)
    with steps.prohibit_starts(cluster, ["primary"], "held"):
        time.sleep(_HOLD_SECONDS)
        for description in ("from standby", "after a second power cut"):
            steps.cycle_region_power(cluster)
            steps.expect_recovery(cluster, description)
    cluster.retired_instances.clear()
    cluster.operator.run_control("start", "primary")
    steps.expect_recovery(cluster, "of the held instance")
    hand_over_region(cluster)


def run_deleted_callers(cluster, _):
    """Two callers are deleted without a notice, one of them while it starts. Their grants close in standby, once the plan lacks them."""
    cluster.has_scheduler = True
    cluster.region.add_services(region.Service("slow", 8020, ["m3"], type="gated", start_seconds=3600, start_watts=6))
    cluster.create_hosts()
    cluster.restore_power(region.HOSTS)
    steps.expect_recovery(cluster, "from new disks", excluded_services=["slow"])
    cluster.retired_instances.update([("slow", "m3"), ("pod", "m12")])
    faults.crash_processes(cluster, steps.wait_for_starts(cluster, "slow", "gated") + cluster.list_processes("pod", "m12"))
    hand_over_region(cluster, "--force")
    del cluster.region.services["slow"]
    cluster.region.services["pod"].machines = ["m2"]
    cluster.operator.apply_plan(cluster.region)
    steps.wait_until(cluster, "only the removed caller on m7, which passes its probe, keeps its grant",
                     lambda: cluster.operator.read_json("plans").get("running_removed_count") == 1, _BUDGETED_GATE_TIMEOUT_SECONDS)


def _expect_immediate_restarts(cluster, description):
    processes = cluster.list_processes("pod") + cluster.list_processes("task")
    faults.crash_processes(cluster, processes)
    steps.wait_until(cluster, f"gated instances restart at once {description}",
                     lambda: all(cluster.list_processes(old.service, old.machine) not in ([], [old]) for old in processes), _IMMEDIATE_START_SECONDS)


def run_standby_without_ledger(cluster, _):
    """In standby, gated instances start at once while the ledger is down, and while their agents are dead or paused too."""
    enter_standby(cluster)
    machines = cluster.region.services["pod"].machines + cluster.region.services["task"].machines
    with faults.inject_on_hosts(cluster, faults.cut_power, region.NODES):
        _expect_immediate_restarts(cluster, "without a ledger")
        time.sleep(steps.OBSERVATION_SECONDS)
        for fault in (faults.freeze_disk, faults.pause_daemon, faults.kill_daemon):
            with faults.inject_on_hosts(cluster, fault, machines):
                _expect_immediate_restarts(cluster, f"without a ledger and with {fault.__name__}")
        time.sleep(3)
        _expect_immediate_restarts(cluster, "beside agents that cannot register")
    steps.expect_recovery(cluster, "of the ledger in standby")
    steps.cycle_region_power(cluster)
    steps.expect_recovery(cluster, "from standby")
    hand_over_region(cluster)


def run_half_of_the_machines(cluster, random_source):
    """Machines reboot in standby during a fault of the leader. Five of twelve get open gates, and six arm the region."""
    # The mock of the normal scheduler starts no external service.
    del cluster.region.services["unit"]
    enter_standby(cluster)
    for fault in (faults.cut_power, faults.pause_daemon, faults.isolate_from_machines, faults.freeze_disk):
        for machine_count in (5, 6):
            machines, leader = random_source.sample(region.MACHINES, machine_count), steps.find_leader(cluster)
            is_outage = 2 * machine_count >= len(region.MACHINES)
            cluster.cut_power(machines)
            steps.record_owner(cluster, "lumen" if is_outage else "scheduler", machines)
            with fault(cluster, leader):
                for booting_machines in (machines[:1], machines[1:]):
                    cluster.restore_power(booting_machines)
                    time.sleep(random_source.choice([0, 2, 6]))
                steps.expect_recovery(cluster, f"of {machine_count} machines during {fault.__name__} of the leader")
            if is_outage:
                hand_over_region(cluster)
            time.sleep(5)


def _expect_automatic_handover(cluster):
    steps.wait_until(cluster, "min_ready of every service", lambda: all(
        len(steps.list_serving_machines(cluster, service.name)) >= service.min_ready for service in cluster.region.list_servers()))
    time.sleep(_HANDOVER_AFTER_SECONDS - 1)
    steps.record_owner(cluster, "gate")
    _wait_for_gates(cluster, _BUDGETED_GATE_TIMEOUT_SECONDS)
    steps.expect_recovery(cluster, "with an automatic handover")


def _enter_standby_automatically(cluster, spare_watts=120):
    """Starts a region whose budgets, by default, admit the surge of only one machine of rack-2 or rack-4 at a time."""
    cluster.has_scheduler = True
    cluster.region.orchestrator_options["handover_after"] = f"{_HANDOVER_AFTER_SECONDS}s"
    cluster.region.spare_watts = spare_watts
    _remove_refused_services(cluster)
    cluster.region.add_services(region.Service("cache", 8020, region.list_machines("rack-2") + region.list_machines("rack-4"), start_watts=300,
                                               start_seconds=2, warmup_seconds=1))
    cluster.create_hosts()
    cluster.restore_power(region.HOSTS)
    _expect_automatic_handover(cluster)


def run_automatic_handover(cluster, _):
    """Lumen hands over by itself after each cold start, but not while a service is down. Late machines then pass their gates in turn."""
    _enter_standby_automatically(cluster)
    late_machines = ["m5", "m12"]
    steps.cycle_region_power(cluster, ["m6", *late_machines])
    steps.expect_recovery(cluster, "without the machine of primary")
    time.sleep(2 * _HANDOVER_AFTER_SECONDS)
    cluster.restore_power(["m6"])
    _expect_automatic_handover(cluster)
    cluster.restore_power(late_machines)
    _wait_for_gates(cluster, _BUDGETED_GATE_TIMEOUT_SECONDS)
    steps.expect_recovery(cluster, "of late machines in standby")


def run_domain_recovery(cluster, random_source):
    """A rack loses power in standby. Its recovery meets a failover, a paused agent, a restarted agent and a second power cut."""
    _enter_standby_automatically(cluster)
    for fault, hits_leader in ((faults.kill_daemon, True), (faults.pause_daemon, False), (faults.kill_daemon, False), (faults.cut_power, False)):
        machines = region.list_machines(random_source.choice(["rack-2", "rack-4"]))
        with faults.inject_on_hosts(cluster, faults.cut_power, machines):
            time.sleep(random_source.uniform(0, 8))
        machine = steps.wait_for_starts(cluster, "cache", "scheduled")[0].machine
        with fault(cluster, steps.find_leader(cluster) if hits_leader else machine):
            time.sleep(random_source.uniform(0, 8))
        _wait_for_gates(cluster, _BUDGETED_GATE_TIMEOUT_SECONDS)
        steps.expect_recovery(cluster, f"of a rack in standby, with {fault.__name__}")


def run_closed_gate(cluster, _):
    """A machine reboots in standby, and its surge does not fit. Its instances are held, and start in turn after `arm` and `start`."""
    _enter_standby_automatically(cluster, spare_watts=25)
    machine = cluster.region.services["primary"].machines[0]
    services = [service.name for service in cluster.region.list_servers() if machine in service.machines]
    with faults.cut_power(cluster, machine):
        steps.record_owner(cluster, "lumen", [machine])
    with steps.prohibit_starts(cluster, services, "held"):
        time.sleep(_HOLD_SECONDS)
        cluster.operator.run_control("arm")
        time.sleep(_HANDOVER_AFTER_SECONDS / 2)
    for service in services:
        cluster.operator.run_control("start", service)
    steps.expect_recovery(cluster, "behind a closed gate")


def run_closed_rack_gates(cluster, _):
    """A rack reboots in standby, and the surge of none of its machines fits. After over a minute, `lumen arm` starts their instances in turn."""
    cluster.region.services["web"].start_watts = 60
    _enter_standby_automatically(cluster, spare_watts=0)
    machines = region.list_machines("rack-2")
    with faults.inject_on_hosts(cluster, faults.cut_power, machines):
        steps.record_owner(cluster, "lumen", machines)
    time.sleep(_HOLD_SECONDS)
    cluster.operator.run_control("arm")
    steps.expect_recovery(cluster, "of a rack behind closed gates")


def run_standby_timers_during_changes(cluster, _):
    """While the plan keeps changing, the region hands itself over, and holds an instance that has been retired."""
    _enter_standby_automatically(cluster)
    steps.cycle_region_power(cluster)
    with steps.change_plan_repeatedly(cluster):
        _expect_automatic_handover(cluster)
        _retire_primary(cluster)
        time.sleep(_HOLD_SECONDS)
    with steps.prohibit_starts(cluster, ["primary"], "held"):
        steps.cycle_region_power(cluster)
        steps.expect_recovery(cluster, "from standby")
