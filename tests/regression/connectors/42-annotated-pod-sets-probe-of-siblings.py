#!/usr/bin/env python3
"""BR6: in a rollout that adds the annotation lumen.example/service, the old pods must keep their readiness probe.

Three old pods of web answer /healthz with 503. One new pod, which never starts, has only a port. control: it lacks the annotation.
"""
import http.server
import socketserver
import threading

from kubernetes_cases import *


class UnhealthyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(503)
        self.end_headers()


def check_rollout(cluster, annotations):
    kubernetes = Kubernetes(cluster, zones=["site"] * 4, has_admission_policy=True)

    def create_pod(number, revision, annotations=None, **container):
        pod = kubernetes.build_pod("web", f"m{number}", number, annotations, container={"ports": [{"containerPort": 8080}]} | container, hostNetwork=True)
        pod["metadata"]["labels"] = {"pod-template-hash": revision}
        kubernetes.send_request("POST", "/api/v1/namespaces/shop/pods", pod)

    for number in (1, 2, 3):
        create_pod(number, "a", readinessProbe={"httpGet": {"path": "/healthz", "port": 8080}})
    kubernetes.start_lumen()
    os.environ["LUMEN_REVISION"] = "a"
    for number in (1, 2, 3):
        caller = kubernetes.start_caller(f"m{number}", "web.shop", f"web-{number}", "--port=8080", f"--address=127.25.1.{number}")
        check_harness(caller.wait(30) == 0, "lumen wait failed")
        server = socketserver.ThreadingTCPServer((f"127.25.1.{number}", 8080), UnhealthyHandler)
        server.handle_error = lambda *_: None  # a TCP probe resets its connection
        threading.Thread(target=server.serve_forever, daemon=True).start()
    kubernetes.start_sync()
    kubernetes.wait_until_current()
    create_pod(4, "b", annotations)
    kubernetes.wait_for_report(10)
    listed = cluster.look_up("web.shop", wait="3s")
    require(listed == [], f"{len(listed)} pods that fail their readiness probe are listed")
    return "no pod is listed"


run_cases({"trigger": lambda cluster: check_rollout(cluster, {"service": "web.shop"}), "control": lambda cluster: check_rollout(cluster, None)})
