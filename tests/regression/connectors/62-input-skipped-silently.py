#!/usr/bin/env python3
"""IM1: a stray `}` or `]` between two Kubernetes lists of one file must be an error. The control has no stray character."""
from cases import *


def check_lists(cluster, separator):
    node = {"kind": "Node", "metadata": {"name": "m1"}, "status": {"addresses": [{"type": "InternalIP", "address": "127.25.1.1"}]}}
    pods = [{"kind": "Pod", "metadata": {"name": name}, "spec": {"nodeName": "m1"}} for name in ("web", "db")]
    path = cluster.directory / "pods.json"
    path.write_text(separator.join(json.dumps({"kind": "List", "items": items}) for items in ([node, pods[0]], [pods[1]])))
    result = cluster.run_lumen("import", "kubernetes", path, "--json")
    if result.returncode == 2 and separator.strip():
        return "the file is refused"
    names = sorted(service["name"] for service in json.loads(result.stdout)["services"])
    require(names == ["db", "web"], f"exit status {result.returncode}, with the services {names}")
    return "both lists are read"


run_cases({name: lambda cluster, text=text: check_lists(cluster, text) for name, text in {"brace": "}\n", "bracket": "]\n", "control": "\n"}.items()})
