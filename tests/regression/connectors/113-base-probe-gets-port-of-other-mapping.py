#!/usr/bin/env python3
"""BR6, IM3: a base file's probe without a port must reach the container port of the instance's own host port.

The pod maps 9100 to its metrics port 9101, and 8080 to 8080. instances_file: that file gives the instance port 8080. control: the entry's port does.
"""
from probe_cases import *


def check_probe(cluster, entry, **base):
    kubernetes = Kubernetes(cluster)
    kubernetes.create_pod("store", "m1", container=build_container((9100, 9101), (8080, 8080)))
    Path("instances.csv").write_text("service,machine,port\nstore.shop,m1,8080\n")
    kubernetes.start_lumen(services=[{"name": "store.shop", "probe": {"http": "/ready"}} | entry], **base)
    begin_recovery(kubernetes)
    wait_for_grant(kubernetes, "store.shop", "store-0")
    start_http_server(POD_ADDRESS, 9101, 200)
    return require_listing_by_status(cluster, "store.shop", start_http_server(POD_ADDRESS, 8080, 503))


run_cases({
    "instances_file": lambda cluster: check_probe(cluster, {}, instances_file="instances.csv"),
    "control": lambda cluster: check_probe(cluster, {"port": 8080}),
})
