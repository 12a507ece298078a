#!/usr/bin/env python3
"""SY1, SY6: after the documented upgrade from the second release, the plan must be what this build imports, or a check must fail.

The steps restart the ledger nodes and the agents, and run `lumen apply`. A rollout then creates one pod with another probe, which never starts.
documented_steps: the sync is restarted only if the changelog's steps name lumen-sync. control: it is restarted.
$LUMEN_SECOND_RELEASE must name that release's executable.
"""
import socket
from functools import partial

from kubernetes_cases import *

PORT = 8080


def create_web_pod(kubernetes, number, revision, probe):
    pod = kubernetes.build_pod("web", f"m{number}", number, container={"ports": [{"containerPort": PORT}], "readinessProbe": probe}, hostNetwork=True)
    pod["metadata"]["labels"] = {"pod-template-hash": revision}
    kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", pod)


def check_upgrade(restarts_sync, cluster):
    if "LUMEN_SECOND_RELEASE" not in os.environ:
        return "skipped without $LUMEN_SECOND_RELEASE"
    new_binary, cluster.binary = cluster.binary, str(Path(os.environ["LUMEN_SECOND_RELEASE"]).resolve())
    kubernetes, listeners = Kubernetes(cluster), []
    for number in (1, 2):
        create_web_pod(kubernetes, number, "a", {"tcpSocket": {"port": PORT}})
    kubernetes.start_lumen()
    for number in (1, 2):
        check_harness(kubernetes.start_caller(f"m{number}", "web.shop", f"web-{number}", f"--address=127.25.1.{number}").wait(40) == 0, "lumen wait failed")
        listeners.append(socket.create_server((f"127.25.1.{number}", PORT), backlog=4096))
    kubernetes.start_sync()
    kubernetes.wait_until_current()

    restart_with_binary(cluster, new_binary)
    if restarts_sync:
        kubernetes.kill_process("sync")
        kubernetes.start_sync()

    def list_machines():
        return sorted(instance["machine"] for instance in cluster.look_up("web.shop", wait="3s") or [])

    check_harness(poll_until(lambda: list_machines() == ["m1", "m2"], 60), "the pods are not listed after the upgrade")
    kubernetes.import_manifest()
    cluster.run_control("apply", "region/region.yaml")
    time.sleep(1)  # creationTimestamp has whole seconds
    create_web_pod(kubernetes, 3, "b", {"httpGet": {"port": PORT}})
    state = kubernetes.wait_for_report(30)["state"]
    machines, doctor_lines = list_machines(), [line for line in cluster.run_lumen("doctor").stdout.splitlines() if "sync" in line]
    kubernetes.import_manifest()
    differences = kubernetes.list_differences()
    detail = f"the sync is {state}; listed: {machines}, expected m1 and m2; differences from the import: {differences}; lumen doctor: {doctor_lines}"
    require(state != "current" or machines == ["m1", "m2"] and not differences, detail)
    return detail


steps = Path(os.environ["LUMEN_SOURCE"], "CHANGELOG.md").read_text().partition("### Upgrading from either release")[2].partition("\n#")[0]
run_cases({"documented_steps": partial(check_upgrade, "lumen-sync" in steps), "control": partial(check_upgrade, True)})
