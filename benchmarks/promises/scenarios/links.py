"""Full links, and faults of the relays and of the followers that serve their views."""

import contextlib
import itertools
import time

import region
from scenarios import steps
from testbed import faults, network

_RELAY_PORT = 7430
_LEDGER_PORT = 7401
# Longer than the rules' bound beside a failover, for a death in the first 3 s.
_DEATH_OBSERVATION_SECONDS = 20
_UPSTREAM_FAULTS = (faults.pause_daemon, faults.isolate_host, faults.isolate_from_nodes, faults.kill_daemon, faults.freeze_disk, faults.cut_power)


def _find_relays(cluster):
    """Returns the active relays, once all other machines send their heartbeats to those and not to a ledger node."""
    def list_relays():
        upstreams = network.measure_received_bytes(cluster.boots, _RELAY_PORT)
        relays = {max(sources, key=sources.get) for sources in upstreams.values() if sources}
        direct_machines = {host for host, sources in network.measure_received_bytes(cluster.boots, _LEDGER_PORT).items() if sources}
        return sorted(relays) if relays == direct_machines else []
    relays = steps.wait_until(cluster, "all machines use relays", list_relays)
    cluster.record.write_event("relays", machines=relays)
    return relays


def _find_view_server(cluster, relay):
    """Returns the follower from which `relay` takes its view. It sends far more than the other, which only answers probes."""
    def find_busy_follower():
        byte_counts = network.measure_received_bytes({relay: cluster.boots[relay]}, _LEDGER_PORT)[relay]
        idle_follower, busy_follower = sorted(steps.list_followers(cluster), key=byte_counts.__getitem__)
        cluster.record.write_event("relay_traffic", relay=relay, byte_counts=byte_counts)
        return busy_follower if byte_counts[busy_follower] > 2 * byte_counts[idle_follower] else None
    return steps.wait_until(cluster, f"a follower serves the view of {relay}", find_busy_follower)


@contextlib.contextmanager
def _expect_no_election(cluster, description):
    term = cluster.operator.find_leader()["term"]
    yield
    steps.expect_condition(cluster, f"no election {description}", cluster.operator.find_leader()["term"] == term)


def _recover_beside_full_links(cluster, random_source, hosts, relays):
    with _expect_no_election(cluster, f"with full links of {hosts}"), faults.inject_on_hosts(cluster, faults.fill_link, hosts):
        time.sleep(steps.OBSERVATION_SECONDS)
        for machine in random_source.sample(region.exclude_hosts(region.MACHINES, relays), 2):
            with faults.cut_power(cluster, machine):
                faults.crash_processes(cluster, random_source.sample(cluster.list_processes("web"), 3))
                time.sleep(steps.OBSERVATION_SECONDS)
            steps.expect_recovery(cluster, f"with full links of {hosts}")


def run_full_leader_link(cluster, random_source):
    """Machines die and return while other traffic fills the leader's link."""
    steps.start_region(cluster)
    _recover_beside_full_links(cluster, random_source, [steps.find_leader(cluster)], _find_relays(cluster))


def run_full_relay_links(cluster, random_source):
    """Machines die and return while other traffic fills the relays' links."""
    steps.start_region(cluster)
    relays = _find_relays(cluster)
    _recover_beside_full_links(cluster, random_source, relays, relays)


def run_leader_link_bursts(cluster, random_source):
    """Other traffic fills the leader's link again and again. Its first second loses the most packets."""
    steps.start_region(cluster)
    for _ in range(15):
        with _expect_no_election(cluster, "when the leader's link fills"):
            with faults.fill_link(cluster, steps.find_leader(cluster)):
                time.sleep(4)
            time.sleep(random_source.uniform(2, 3))


def run_full_link_and_silent_upstream(cluster, random_source):
    """A machine with a full link loses its relay, and a relay with one loses the leader. Neither may leave answers."""
    steps.start_region(cluster)
    for fault, hits_leader in itertools.product((faults.pause_daemon, faults.isolate_host, faults.isolate_from_nodes), (False, True)):
        relays = _find_relays(cluster)
        relay = random_source.choice(relays)
        machine, upstream = (relay, steps.find_leader(cluster)) if hits_leader else (
            random_source.choice(region.exclude_hosts(region.MACHINES, relays)), relay)
        with faults.fill_link(cluster, machine):
            time.sleep(random_source.uniform(0, 6))
            with fault(cluster, upstream):
                time.sleep(steps.OBSERVATION_SECONDS / 2)
        steps.expect_recovery(cluster, f"after {fault.__name__} of the upstream of {machine}")


def run_starved_links(cluster, random_source):
    """A switch delivers only priority packets to a machine, and then to the relays. Their instances stay in the answers of others."""
    steps.start_region(cluster)
    relays = _find_relays(cluster)
    for machines in ([random_source.choice(region.exclude_hosts(region.MACHINES, relays))], relays):
        with _expect_no_election(cluster, f"with starved links of {machines}"), faults.inject_on_hosts(cluster, faults.starve_link, machines):
            faults.crash_processes(cluster, random_source.sample(cluster.list_processes("web"), 2))
            time.sleep(2 * steps.OBSERVATION_SECONDS)
        steps.expect_recovery(cluster, f"after starved links of {machines}")


def run_view_servers(cluster, random_source):
    """The follower that serves a relay's view fails in each way. No lookup may fail."""
    steps.start_region(cluster)
    relays = _find_relays(cluster)
    for fault in _UPSTREAM_FAULTS:
        follower = _find_view_server(cluster, random_source.choice(relays))
        with steps.require_answers(cluster):
            with fault(cluster, follower):
                faults.crash_processes(cluster, random_source.sample(cluster.list_processes("web"), 2))
                time.sleep(steps.OBSERVATION_SECONDS)
                steps.expect_recovery(cluster, f"during {fault.__name__} of a follower")
            time.sleep(5)


def run_relay_faults(cluster, random_source):
    """An active relay fails in each way. The other machines stay in answers, and none of their lookups may fail."""
    # No service may depend on one machine, or its lookups would rightly wait.
    for service in ("locker", "primary"):
        del cluster.region.services[service]
    steps.start_region(cluster)
    for fault in _UPSTREAM_FAULTS:
        relay = random_source.choice(_find_relays(cluster))
        with steps.require_answers(cluster, region.exclude_hosts(region.MACHINES, [relay])):
            with fault(cluster, relay):
                time.sleep(steps.OBSERVATION_SECONDS)
            steps.expect_recovery(cluster, f"after {fault.__name__} of a relay")


def run_deaths_beside_partitions(cluster, random_source):
    """Machines die just before and after the leader loses all machines, or a relay. The partition ends before a transfer is due, or after."""
    steps.start_region(cluster)
    for hits_leader, partition_seconds in itertools.product((True, False), (3, 4.5, steps.OBSERVATION_SECONDS)):
        relays = _find_relays(cluster)
        early_machine, late_machine = random_source.sample(region.exclude_hosts(region.MACHINES, relays), 2)
        fault, host = (faults.isolate_from_machines, steps.find_leader(cluster)) if hits_leader else (faults.isolate_from_leader, relays[0])
        with contextlib.ExitStack() as power_cuts:
            power_cuts.enter_context(faults.cut_power(cluster, early_machine))
            time.sleep(random_source.uniform(0, 3.5))
            with fault(cluster, host):
                delay_seconds = random_source.uniform(0, 3)
                time.sleep(delay_seconds)
                power_cuts.enter_context(faults.cut_power(cluster, late_machine))
                time.sleep(partition_seconds - delay_seconds)
            time.sleep(_DEATH_OBSERVATION_SECONDS - partition_seconds)
        steps.expect_recovery(cluster, f"after deaths beside {fault.__name__}")


def run_cold_terms(cluster, random_source):
    """All ledger nodes restart while views are fresh, so the leader suspends every machine. One on a full link is confirmed last."""
    steps.start_region(cluster)
    for _ in range(4):
        with faults.fill_link(cluster, random_source.choice(region.exclude_hosts(region.MACHINES, _find_relays(cluster)))):
            with faults.inject_on_hosts(cluster, faults.kill_daemon, region.NODES):
                time.sleep(1)
            time.sleep(steps.OBSERVATION_SECONDS / 2)
        steps.expect_recovery(cluster, "after a restart of the ledger")
