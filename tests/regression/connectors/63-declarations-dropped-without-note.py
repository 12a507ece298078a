#!/usr/bin/env python3
"""IM1: the import of a pod must translate or list each declaration.

sidecar: a proxy's readiness probe precedes that of the application. annotation: the key is lumen.example/depends_on.
The control has one probe, and lumen.example/depends-on.
"""
from cases import *


def check_import(cluster, probe_paths, annotation_key):
    def build_pod(name, annotations, paths):
        containers = [{"name": f"c{index}", "readinessProbe": {"httpGet": {"path": path, "port": 8080 + index}}} for index, path in enumerate(paths)]
        return {"kind": "Pod", "metadata": {"name": name, "annotations": annotations}, "spec": {"nodeName": "m1", "containers": containers}}

    path = cluster.directory / "pods.json"
    path.write_text(json.dumps({"kind": "List", "items": [
        {"kind": "Node", "metadata": {"name": "m1"}, "status": {"addresses": [{"type": "InternalIP", "address": "127.25.1.1"}]}},
        build_pod("db", {}, ["/ready"]), build_pod("api", {"lumen.example/depends-on": "db"}, ["/ready"]),
        build_pod("storefront", {f"lumen.example/{annotation_key}": "db"}, probe_paths)]}))
    result = cluster.run_lumen("import", "kubernetes", path, "--json")
    if "storefront" in result.stderr or "depends_on" in result.stderr:
        return f"the import lists it: {result.stderr[:200]}"
    service = next(service for service in json.loads(result.stdout)["services"] if service["name"] == "storefront")
    require(service.get("depends_on") == ["db"] and "/ready" in str(service["probe"]), f"no note; depends_on: {service.get('depends_on')}; probe: {service['probe']}")
    return "the edge and the application's probe are imported"


run_cases({
    "sidecar": lambda cluster: check_import(cluster, ["/proxy", "/ready"], "depends-on"),
    "annotation": lambda cluster: check_import(cluster, ["/ready"], "depends_on"),
    "control": lambda cluster: check_import(cluster, ["/ready"], "depends-on"),
})
