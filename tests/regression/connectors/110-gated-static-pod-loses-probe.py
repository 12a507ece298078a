#!/usr/bin/env python3
"""BR1, BR6, G5: a static pod that calls lumen wait, with `type: gated` in the base file, must be probed at its container port.

unmapped: it has no host port. mapped: it maps the host port 8001 to 8080. control: it maps 8080 to 8080.
"""
from probe_cases import *


def check_static_pod(cluster, host_port):
    kubernetes = Kubernetes(cluster)
    command = ["/.lumen/lumend", "wait", "--id=store-m1", f"--port={host_port}", "--address=$(LUMEN_POD_IP)", "store.shop"]
    kubernetes.create_pod("store", "m1", "m1", kind="Node", container=build_container((host_port, 8080)),
                          initContainers=[{"name": "lumen-wait", "image": "none", "command": command}])
    kubernetes.start_lumen(services=[{"name": "store.shop", "type": "gated"}])
    begin_recovery(kubernetes)
    wait_for_grant(kubernetes, "store.shop", "store-m1", host_port)
    return require_listing_by_status(cluster, "store.shop", start_http_server(POD_ADDRESS, 8080, 503))


run_cases({name: lambda cluster, port=port: check_static_pod(cluster, port) for name, port in {"unmapped": 0, "mapped": 8001, "control": 8080}.items()})
