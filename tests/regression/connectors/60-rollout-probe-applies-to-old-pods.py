#!/usr/bin/env python3
"""SY1, AP1, DI1: the first pod of a rollout must not change how the running pods of the former revision are judged.

Three pods of web serve /healthz on a host port, in standby. A rollout creates one pod on m4, which never starts (a bad image).
new_path: its probe is /ready, which the old pods lack. no_probe: it has only a port, while web-0 answers /healthz with 503.
revisions: under the admission policy, the pods of three revisions run, and each serves only its own probe.
control: it has the old probe, while web-0 answers with 503.
"""
import http.server
import socketserver
import threading

from kubernetes_cases import *


class ReadinessHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(404 if self.path != getattr(self.server, "probe_path", "/healthz") else 200 if self.server.is_healthy else 503)
        self.end_headers()

    def handle(self):
        try:
            super().handle()
        except OSError:
            pass


def build_container(path):
    return {"ports": [{"containerPort": 8080}]} | ({"readinessProbe": {"httpGet": {"path": path, "port": 8080}}} if path else {})


def check_rollout(cluster, new_path, expected_machines):
    kubernetes = Kubernetes(cluster, zones=("site",) * 4)
    for index in range(3):
        kubernetes.create_pod("web", f"m{index + 1}", index, container=build_container("/healthz"), hostNetwork=True)
    kubernetes.start_lumen()
    for index in range(3):
        name, address = f"m{index + 1}", f"127.25.1.{index + 1}"
        check_harness(kubernetes.start_caller(name, "web.shop", f"web-{index}", f"--address={address}").wait(30) == 0, "lumen wait failed")
        server = socketserver.ThreadingTCPServer((address, 8080), ReadinessHandler)
        server.is_healthy = name in expected_machines
        threading.Thread(target=server.serve_forever, daemon=True).start()
    kubernetes.start_sync()
    kubernetes.wait_until_current()

    def list_machines():
        return sorted(instance["machine"] for instance in cluster.look_up("web.shop", wait="3s"))

    check_harness(poll_until(lambda: list_machines() == expected_machines, 30), "the healthy pods are not listed")
    kubernetes.create_pod("web", "m4", 3, container=build_container(new_path), hostNetwork=True)
    time.sleep(40)
    status = kubernetes.get_sync_status()
    require(list_machines() == expected_machines, f"listed: {list_machines()}; the pods that pass their own readiness probe: {expected_machines}; the sync is {status.get('state')}")
    return f"listed: {expected_machines}"


def check_revisions(cluster):
    kubernetes = Kubernetes(cluster, has_admission_policy=True)

    def create_pod(number, revision, path):
        pod = kubernetes.build_pod("web", f"m{number}", number, container=build_container(path), hostNetwork=True)
        pod["metadata"]["labels"] = {"pod-template-hash" if number < 3 else "controller-revision-hash": revision}
        container = kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", pod)["spec"]["initContainers"][0]
        require("--port=8080" in container["command"], f"the call lacks the host port: {container['command']}")
        return number, path, {variable["name"]: variable["value"] for variable in container["env"] if "value" in variable}

    def start_pod(number, path, environment):
        os.environ.update(environment)
        check_harness(kubernetes.start_caller(f"m{number}", "web.shop", f"web-{number}", f"--address=127.25.1.{number}").wait(30) == 0, "lumen wait failed")
        server = socketserver.ThreadingTCPServer((f"127.25.1.{number}", 8080), ReadinessHandler)
        server.is_healthy, server.probe_path = True, path
        threading.Thread(target=server.serve_forever, daemon=True).start()

    first_pod = create_pod(1, "a", "/healthz")
    kubernetes.start_lumen()
    start_pod(*first_pod)
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    start_pod(*create_pod(2, "b", "/ready"))
    start_pod(*create_pod(3, "c", "/status"))
    count_listed = lambda: len(cluster.look_up("web.shop", wait="3s") or [])
    require(poll_until(lambda: count_listed() == 3, 40), f"{count_listed()} of 3 pods that pass their own readiness probes are listed")
    return "the pods of all revisions are listed"


run_cases({
    "revisions": check_revisions,
    "new_path": lambda cluster: check_rollout(cluster, "/ready", ["m1", "m2", "m3"]),
    "no_probe": lambda cluster: check_rollout(cluster, None, ["m2", "m3"]),
    "control": lambda cluster: check_rollout(cluster, "/healthz", ["m2", "m3"]),
})
