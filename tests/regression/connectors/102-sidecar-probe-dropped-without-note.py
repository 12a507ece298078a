#!/usr/bin/env python3
"""IM1: the import must use the readiness probe of a sidecar, or list it.

The container main has a port and no probe. The container proxy has the pod's only readiness probe.
sidecar: proxy is an init container with restartPolicy Always, whose probe Kubernetes counts for the pod. control: it is in containers.
"""
from functools import partial

from cases import *

MAIN = {"name": "main", "ports": [{"containerPort": 8080}]}
PROXY = {"name": "proxy", "readinessProbe": {"httpGet": {"path": "/ready", "port": 15021}}}
NODE = {"kind": "Node", "metadata": {"name": "m1"}, "status": {"addresses": [{"type": "InternalIP", "address": "10.0.0.1"}]}}


def check_import(spec, cluster):
    pod = {"kind": "Pod", "metadata": {"name": "web"}, "spec": spec | {"nodeName": "m1"}}
    path = cluster.directory / "pods.json"
    path.write_text(json.dumps({"kind": "List", "items": [NODE, pod]}))
    result = cluster.run_lumen("import", "kubernetes", path, "--json")
    probe = json.loads(result.stdout)["services"][0]["probe"]
    notes = [line for line in result.stderr.splitlines() if "readiness probe" in line]
    detail = f"the probe is {probe}; notes: {notes}"
    require(probe.get("http") == "/ready" or notes, detail)
    return detail


run_cases({
    "sidecar": partial(check_import, {"containers": [MAIN], "initContainers": [PROXY | {"restartPolicy": "Always"}]}),
    "control": partial(check_import, {"containers": [MAIN, PROXY]}),
})
