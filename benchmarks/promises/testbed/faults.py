"""Faults. One of a host is a context manager, `fault(cluster, host)`, which lasts until the context exits and is recorded."""

import contextlib
import functools
import signal
import threading
import time

import record
import region
from testbed import boot, congestion, network

_SLOW_WRITE_SECONDS = 0.8


def _record_fault(inject_fault):
    """Turns a generator into a fault. Its event has the interval in which it may have been in force, and that in which it surely was."""
    inject_fault = contextlib.contextmanager(inject_fault)

    @contextlib.contextmanager
    @functools.wraps(inject_fault)
    def inject_recorded_fault(cluster, host):
        times = {"begin_time": record.read_clock()}
        try:
            with inject_fault(cluster, host):
                times["injected_time"] = record.read_clock()
                try:
                    yield
                finally:
                    times["repair_time"] = record.read_clock()
        finally:
            cluster.record.write_event("fault", name=inject_fault.__name__, host=host, **times)
    return inject_recorded_fault


@contextlib.contextmanager
def inject_on_hosts(cluster, fault, hosts):
    """Injects `fault` on all of `hosts`."""
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(fault(cluster, host))
        yield


@_record_fault
def kill_daemon(cluster, host):
    """Kills the agent or the ledger node."""
    with cluster.daemons[host].kill_process():
        yield


@_record_fault
def pause_daemon(cluster, host):
    """Stops the agent or the ledger node with SIGSTOP."""
    cluster.daemons[host].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.daemons[host].send_signal(signal.SIGCONT)


@_record_fault
def cut_power(cluster, host):
    """Switches the host off, and boots it afterwards."""
    cluster.cut_power([host])
    try:
        yield
    finally:
        cluster.restore_power([host])


def _drop_packets(paths):
    network.change_blackholes("add", paths)
    try:
        yield
    finally:
        network.change_blackholes("delete", paths)


def _list_paths(host, peers):
    return [path for peer in peers if peer != host for path in ((host, peer), (peer, host))]


@_record_fault
def isolate_host(cluster, host):
    """Drops all packets between the host and the others."""
    yield from _drop_packets(_list_paths(host, region.HOSTS))


@_record_fault
def isolate_from_nodes(cluster, host):
    """Drops all packets between the host and the ledger nodes."""
    yield from _drop_packets(_list_paths(host, region.NODES))


@_record_fault
def isolate_from_machines(cluster, host):
    """Drops all packets between the host and the machines."""
    yield from _drop_packets(_list_paths(host, region.MACHINES))


@_record_fault
def isolate_from_leader(cluster, host):
    """Drops all packets between the host and the ledger node that leads now."""
    yield from _drop_packets(_list_paths(host, [cluster.operator.find_leader()["name"]]))


@_record_fault
def drop_inbound_packets(cluster, host):
    """Drops what other hosts send to the host, and delivers what it sends."""
    yield from _drop_packets([(peer, host) for peer in region.HOSTS if peer != host])


@_record_fault
def fill_link(cluster, host):
    """Saturates the host's link in both directions."""
    with congestion.fill_link(cluster.boots[host]):
        yield


@_record_fault
def starve_link(cluster, host):
    """Delivers no bulk data to the host."""
    with congestion.starve_link(cluster.boots[host]):
        yield


@_record_fault
def freeze_disk(cluster, host):
    """Blocks all writes."""
    with cluster.boots[host].disk.freeze_writes():
        yield


@_record_fault
def throttle_disk(cluster, host):
    """Blocks writes for _SLOW_WRITE_SECONDS at a time."""
    stopped = threading.Event()

    def freeze_repeatedly():
        while not stopped.wait(0.02):
            with cluster.boots[host].disk.freeze_writes():
                time.sleep(_SLOW_WRITE_SECONDS)
    thread = threading.Thread(target=freeze_repeatedly, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


@_record_fault
def fill_disk(cluster, host):
    """Leaves no free block."""
    with cluster.boots[host].disk.fill_space():
        yield


@_record_fault
def fail_disk(cluster, host):
    """Fails all I/O, and reboots the host afterwards."""
    cluster.boots[host].disk.fail_writes()
    try:
        yield
    finally:
        cluster.cut_power([host])
        cluster.restore_power([host])


@_record_fault
def revoke_issuer(cluster, host):
    """Revokes the issuer that has the machine's name. Afterwards the machine gets a new disk from the CA."""
    cluster.operator.run_control("certificate", "revoke", f"issuer/{host}")
    yield
    cluster.cut_power([host])
    cluster.operator.provision_machine(host)
    cluster.install_disk(host)
    cluster.restore_power([host])


def _signal_processes(cluster, processes, number):
    for process in processes:
        host_boot = cluster.boots.get(process.machine)
        if host_boot and host_boot.boot_id == process.boot_id:
            # The PID is one of the host's namespace.
            with contextlib.suppress(boot.BootEndedError):
                host_boot.start_process(["sh", "-c", f"kill -{number.value} {process.pid}"]).wait()


def crash_processes(cluster, processes):
    """Makes instances exit with status 1."""
    _signal_processes(cluster, processes, signal.SIGUSR1)
    _wait_for_events()


def hang_processes(cluster, processes):
    """Makes instances stop answering. They still obey SIGTERM."""
    _signal_processes(cluster, processes, signal.SIGUSR2)
    _wait_for_events()


def _wait_for_events():
    # An expectation that follows must not see the processes as healthy.
    time.sleep(0.3)
