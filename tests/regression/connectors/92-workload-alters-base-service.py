#!/usr/bin/env python3
"""SY5, LM1: a workload with the name of a service that the base file places must not change that service.

daemon: the base file declares the daemon db on m1, without replace. A Deployment named db is created, and m1 is off after the next outage.
unit: the base file declares the gated unit scheduler with a port. A Deployment named scheduler has a readiness probe at another port.
In the controls, the Deployment has another name.
"""
import socket

from kubernetes_cases import *

KUBELET = {"name": "kubelet", "machines": ["*"], "command": ["sleep", "1000"], "start_estimate": "1s"}


def sync_workload(cluster, service, workload, container=None):
    kubernetes = Kubernetes(cluster)
    kubernetes.send_request("PATCH", "/api/v1/namespaces/default", {"metadata": {"labels": {"lumen.example/gated": "true"}}})
    kubernetes.create_pod("web", "m2")
    kubernetes.base["orchestrator"]["replace_after"] = "10s"
    kubernetes.start_lumen(services=[KUBELET, service], service_defaults={"supervisor": "kubelet"}, machine_defaults={"spare_slots": 8})
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    kubernetes.create_pod(workload, "m2", namespace="default", container=container)
    kubernetes.wait_for_report(5)
    return kubernetes, kubernetes.wait_for_report()


def check_daemon(cluster, workload):
    service = {"name": "db", "machines": ["m1"], "command": build_shell_command(), "start_estimate": "1s", "env": {"EVENT_FILE": str(cluster.event_path)}}
    _, status = sync_workload(cluster, service, workload)
    cluster.cut_power()
    cluster.restore_power(excluded_machines=["m1"])
    for machine in (cluster.machines["m2"], cluster.machines["m3"]):
        subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    check_harness(poll_until(lambda: len(cluster.look_up("kubelet") or []) == 2, 90), "kubelet is not ready")
    starts = poll_until(lambda: [event["machine"] for event in cluster.list_events("db") if event["machine"] != "m1"], 30)
    require(not starts, f"db was started on {starts}, and discovery lists {starts and poll_until(lambda: cluster.look_up('db'), 10)}; "
                        f"the sync was {status['state']}, with {status.get('set_aside')} set aside")
    return "db is not replaced"


def check_unit(cluster, workload):
    service = {"name": "scheduler", "type": "gated", "machines": ["m1"], "port": 10259}
    kubernetes, status = sync_workload(cluster, service, workload, {"readinessProbe": {"httpGet": {"path": "/health", "port": 8974}}})
    kubernetes.reboot_hosts()
    for machine in cluster.machines.values():
        subprocess.Popen(machine.build_namespace_command(cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    check_harness(kubernetes.start_caller("m1", "scheduler", "scheduler-0").wait(90) == 0, "lumen wait failed")
    with socket.create_server(("127.25.1.1", 10259), backlog=1024):
        require(poll_until(lambda: cluster.look_up("scheduler"), 30),
                f"the sync was {status['state']}, with {status.get('set_aside')} set aside: {cluster.get_explanation('scheduler/0')[:400]}")
    return "scheduler is listed"


run_cases({
    "daemon": lambda cluster: check_daemon(cluster, "db"), "daemon_control": lambda cluster: check_daemon(cluster, "other"),
    "unit": lambda cluster: check_unit(cluster, "scheduler"), "unit_control": lambda cluster: check_unit(cluster, "other"),
})
