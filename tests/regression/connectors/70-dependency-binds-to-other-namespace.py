#!/usr/bin/env python3
"""IM1, BR1: `depends-on: db` of a pod in namespace shop names shop's db, or the import says that it does not.

Namespace default has a db too. pending: the pod of shop's db has no node. control: it has one.
"""
from cases import *


def check_import(cluster, node_name):
    def build_pod(name, namespace, node_name, annotations):
        return {"kind": "Pod", "metadata": {"name": name, "namespace": namespace, "annotations": annotations},
                "spec": {"nodeName": node_name}, "status": {"phase": "Running" if node_name else "Pending"}}

    node = {"kind": "Node", "metadata": {"name": "m1"}, "status": {"addresses": [{"type": "InternalIP", "address": "127.25.1.1"}]}}
    pods = [build_pod("db", "default", "m1", {}), build_pod("db", "shop", node_name, {}), build_pod("web", "shop", "m1", {"lumen.example/depends-on": "db"})]
    path = cluster.directory / "pods.json"
    path.write_text(json.dumps({"kind": "List", "items": [node, *pods]}))
    result = cluster.run_lumen("import", "kubernetes", path, "--json")
    web = next(service for service in json.loads(result.stdout)["services"] if service["name"] == "web.shop")
    edges = json.dumps(web.get("depends_on"))
    require("db.shop" in edges or "web.shop ->" in result.stderr, f"web.shop depends on {edges}, and no note names the edge")
    return f"web.shop depends on {edges}"


run_cases({
    "pending": lambda cluster: check_import(cluster, ""),
    "control": lambda cluster: check_import(cluster, "m1"),
})
