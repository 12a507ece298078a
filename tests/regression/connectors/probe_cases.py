"""Adds an HTTP server and the steps of a recovery to the cases of kubernetes_cases.py."""

import http.server
import threading

from kubernetes_cases import *

MACHINE_ADDRESS, POD_ADDRESS = "127.25.1.1", "127.25.3.1"


def build_container(*ports, probe_port=8080):
    """Each of ports is (host port, container port). A host port of 0 means none."""
    return {"ports": [{"hostPort": host_port, "containerPort": container_port} for host_port, container_port in ports],
            "readinessProbe": {"httpGet": {"path": "/ready", "port": probe_port}}}


def start_http_server(address, port, status):
    """Answers each request with the attribute status of the returned server."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(self.server.status)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer((address, port), Handler)
    server.status = status
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def begin_recovery(kubernetes):
    kubernetes.reboot_hosts()
    for machine in kubernetes.cluster.machines.values():
        subprocess.Popen(machine.build_namespace_command(kubernetes.cluster.binary, "gate", machine.directory), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_grant(kubernetes, service, pod_name, port=0):
    check_harness(kubernetes.start_caller("m1", service, pod_name, f"--port={port}", f"--address={POD_ADDRESS}").wait(60) == 0, "lumen wait failed")


def require_listing_by_status(cluster, service, server):
    """server is the pod's readiness endpoint, and answers 503. service must be listed only once it answers 200."""
    has_grant = lambda: any(cluster.get_progress().get("instances", {}).get(phase) for phase in ("starting", "ready"))
    check_harness(poll_until(has_grant, 60), f"{service} has no grant")
    listed = poll_until(lambda: cluster.look_up(service), 6)
    require(not listed, f"discovery lists {listed}, although /ready answers 503")
    server.status = 200
    require(poll_until(lambda: cluster.look_up(service), 15), f"/ready answers 200: {cluster.get_explanation(service + '/0')[:400]}")
    return f"{service} is listed only after /ready answers 200"
