#!/usr/bin/env python3
"""P5: the admission policy passes each field of a pod's network probes to lumen wait, and admits a pod whose probes do not fit.

fields: every kind of probe, with text that JSON and the kubelet's variables must escape. large: 100 containers with 3 ports and 2 probes each.
"""

from kubernetes_cases import *

HTTP_PROBE = {"httpGet": {"path": '/$(A)/$$/é"\\', "port": "web", "host": "127.0.0.1", "scheme": "HTTPS", "httpHeaders": [{"name": "X-A", "value": 'a\t"b'}, {"name": "X-B", "value": ""}]},
              "initialDelaySeconds": 2, "timeoutSeconds": 3, "periodSeconds": 4, "successThreshold": 5, "failureThreshold": 6}


def create_pod(cluster, **spec):
    """Returns the admitted specification, and the variables of lumen wait as the kubelet expands them."""
    admitted = Kubernetes(cluster, has_admission_policy=True).create_pod("web", "m1", kind="StatefulSet", **spec)["spec"]
    return admitted, {variable["name"]: variable.get("value", "").replace("$$", "$") for variable in admitted["initContainers"][0]["env"]}


def select_fields(value):
    """Omits what is empty, and what no probe of an agent uses."""
    if isinstance(value, dict):
        unused_keys = {"exec", "hostPort", "image", "imagePullPolicy", "resources", "restartPolicy", "terminationMessagePath", "terminationMessagePolicy"}
        return {key: select_fields(item) for key, item in value.items() if item and key not in unused_keys and (key != "name" or "image" not in value)}
    return [select_fields(item) for item in value] if isinstance(value, list) else value


def check_fields(cluster):
    admitted, variables = create_pod(cluster, hostNetwork=True, containers=[
        {"name": "a", "image": "none", "ports": [{"name": "web", "containerPort": 80}, {"containerPort": 53, "protocol": "UDP"}],
         "readinessProbe": HTTP_PROBE, "startupProbe": {"tcpSocket": {"port": 81}}},
        {"name": "b", "image": "none", "readinessProbe": {"exec": {"command": ["true"]}}, "startupProbe": {"grpc": {"port": 82}}},
    ], initContainers=[{"name": "c", "image": "none", "restartPolicy": "Always", "readinessProbe": {"grpc": {"port": 83, "service": "s"}}}])
    expected = select_fields({"hostNetwork": True, "containers": admitted["containers"], "initContainers": admitted["initContainers"][1:]})
    actual = select_fields(json.loads(variables["LUMEN_POD_PROBES"]))
    require(actual == expected, f"probes = {actual}, expected {expected}")
    require(variables["LUMEN_OWNER_KIND"] == "StatefulSet", f"variables = {variables}, expected the owner's kind")
    return "the call has every field"


def check_large(cluster):
    _, variables = create_pod(cluster, containers=[
        {"name": f"c{index}", "image": "none", "ports": [{"containerPort": 1000 + 3 * index + offset} for offset in range(3)],
         "readinessProbe": HTTP_PROBE, "startupProbe": {"tcpSocket": {"port": 81}}} for index in range(100)])
    require(variables["LUMEN_POD_PROBES"] == "", "the call has probes above the limit")
    return "the pod is admitted without its probes"


run_cases({"fields": check_fields, "large": check_large})
