"""Mocks of what starts instances beside Lumen: the supervisors of gated and external services, and the normal scheduler."""

from testbed import daemon

_POLL_SECONDS = 0.1
_RESTART_SECONDS = 0.5


def start_supervisors(cluster, boot):
    """Starts the supervisors that the region's present declarations give the machine of `boot`."""
    for service in cluster.region.services.values():
        supervise_service = {"gated": _supervise_gated_service, "external": _supervise_external_service}.get(service.type)
        if supervise_service and boot.host in service.machines:
            boot.start_thread(supervise_service, cluster, boot, service)
    if cluster.has_scheduler:
        boot.start_thread(_run_scheduler, cluster, boot)


def _start_instance(cluster, boot, service, role, prefix=()):
    return boot.start_process([*prefix, *service.build_command(cluster.record.path, role)],
                              {"LUMEN_MACHINE": boot.host, "LUMEN_PORT": str(service.port)})


def _run_lumen_client(cluster, boot, command):
    """Runs `lumen wait` or `lumen gate`, which have no timeout and so must succeed."""
    status = boot.start_process(command).wait()
    if status != 0:
        boot.call_inside(lambda: cluster.record.write_event("daemon_exit", host=boot.host, status=status, command=command))
    return status == 0


def _supervise_gated_service(cluster, boot, service):
    wait_command = [cluster.lumend, "wait", service.name, "--id", f"{service.name}-{boot.host}"]
    while not boot.ended.wait(_RESTART_SECONDS):
        if (service.name, boot.host) in cluster.retired_instances:
            continue
        if service.is_wrapped:
            _start_instance(cluster, boot, service, "gated", [*wait_command, "--"]).wait()
        elif _run_lumen_client(cluster, boot, wait_command):
            _start_instance(cluster, boot, service, "gated").wait()
            # A retired instance reports no exit, like a deleted pod.
            if (service.name, boot.host) not in cluster.retired_instances:
                boot.start_process([*wait_command, "--exited"]).wait()


def _supervise_external_service(cluster, boot, service):
    """Runs a unit without restarts. `command` creates the request file; `stop_command` deletes it and waits for the other file to go."""
    request_path = boot.run_directory / "units" / service.name
    active_path = request_path.with_suffix(".active")
    while not boot.ended.wait(_POLL_SECONDS):
        if not boot.call_inside(request_path.exists):
            continue
        boot.call_inside(active_path.touch)
        process = None
        while boot.call_inside(request_path.exists):
            process = process or _start_instance(cluster, boot, service, "external")
            boot.ended.wait(_POLL_SECONDS)
        if process:
            process.terminate()
            process.wait()
        boot.call_inside(active_path.unlink)


def _run_scheduler(cluster, boot):
    """Waits at the gate, and then starts every daemon that is missing and not retired, without regard to order or budgets."""
    if boot.host in cluster.ungated_machines:
        # A scheduler without a gate is enabled at the first handover.
        while not boot.call_inside(cluster.read_history).events["ownership"]:
            boot.ended.wait(_RESTART_SECONDS)
    elif _run_lumen_client(cluster, boot, [cluster.lumend, "gate", daemon.DATA_DIRECTORY]):
        cluster.record.write_event("gate_open", machine=boot.host, boot_id=boot.boot_id)
    else:
        return
    children = {}
    while not boot.ended.wait(_RESTART_SECONDS):
        running = {process.service for process in cluster.list_processes(machine=boot.host)}
        running.update(name for name, child in children.items() if child.poll() is None)
        for service in cluster.region.list_servers():
            is_declared = service.type == "daemon" and boot.host in service.machines
            if is_declared and service.name not in running and (service.name, boot.host) not in cluster.retired_instances:
                children[service.name] = _start_instance(cluster, boot, service, "scheduled")
