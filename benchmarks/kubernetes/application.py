#!/usr/bin/env python3
"""The application of power-cut.sh: 36 workloads in 6 levels, with 48 pods. $LEVEL_COUNT and $LEVEL_WIDTH change its size.

application.py level N               prints the workloads of one level, for kubectl apply
application.py measure EVENTS START  prints a run's figures; exits with 1 until every pod is ready
application.py check EVENTS PODS NODE...  checks the recovery of NODEs; PODS is kubectl's list from before their outage
"""
import json
import os
import sys

LEVEL_COUNT, WIDTH = int(os.environ.get("LEVEL_COUNT", 6)), int(os.environ.get("LEVEL_WIDTH", 6))
WORKLOADS = {
    f"l{level}-{index}": {
        "level": level,
        "replicas": 2 if index % 3 == 0 else 1,
        "dependencies": [f"l{level - 1}-{(index + offset) % WIDTH}" for offset in (0, 1) if level > 0],
    }
    for level in range(LEVEL_COUNT)
    for index in range(WIDTH)
}


def build_object(name, workload):
    def build_variable(variable, path):
        return {"name": variable, "valueFrom": {"fieldRef": {"fieldPath": path}}}

    container = {
        "name": "main",
        "image": "localhost/workload:1",
        "args": [name, *workload["dependencies"]],
        "env": [build_variable("POD", "metadata.name"), build_variable("POD_IP", "status.podIP")],
        "readinessProbe": {"httpGet": {"path": "/", "port": 8080}, "periodSeconds": 2},
        "volumeMounts": [{"name": "shared", "mountPath": "/shared"}],
    }
    annotations = {"lumen.example/depends-on": ",".join(workload["dependencies"]), "lumen.example/start-estimate": "4s"}
    template = {
        "metadata": {"labels": {"app": name}, "annotations": annotations},
        "spec": {
            "automountServiceAccountToken": False,
            "containers": [container],
            "volumes": [{"name": "shared", "hostPath": {"path": "/run/shared"}}],
        },
    }
    return {
        "apiVersion": "apps/v1",
        "kind": "StatefulSet" if workload["level"] == 0 else "Deployment",
        "metadata": {"name": name, "namespace": "shop"},
        "spec": {"replicas": workload["replicas"], "selector": {"matchLabels": {"app": name}}, "template": template},
    }


def measure_run(path, start_time):
    """Prints the seconds until the first start, until each workload has a ready pod and until all pods are ready,
    the restarts, the peak of concurrent starts, and the starts that preceded the readiness of a dependency."""
    starting, ready_pods, ready_times = set(), set(), {}
    start_count = peak_count = early_count = 0
    first_seconds = None
    with open(path) as events:
        for line in events:
            time, kind, name, pod = line.split()
            first_seconds = first_seconds or float(time) - start_time
            starting.discard(pod)
            if kind == "start":
                starting.add(pod)
                start_count, peak_count = start_count + 1, max(peak_count, len(starting))
                early_count += any(dependency not in ready_times for dependency in WORKLOADS[name]["dependencies"])
            elif kind == "ready":
                ready_pods.add(pod)
                ready_times.setdefault(name, float(time))
    if len(ready_pods) < sum(workload["replicas"] for workload in WORKLOADS.values()):
        sys.exit(1)
    serving_seconds, complete_seconds = max(ready_times.values()) - start_time, float(time) - start_time
    print(f"{first_seconds:.1f},{serving_seconds:.1f},{complete_seconds:.1f},{start_count - len(ready_pods)},{peak_count},{early_count}")


def check_recovery(events_path, pods_path, lost_nodes):
    """Exits with 1 unless each pod of lost_nodes started once, after its dependencies and within $start_limit, and no other pod started."""
    with open(pods_path) as file:
        pods = json.load(file)["items"]
    lost_pods = sorted(pod["metadata"]["name"] for pod in pods if pod["spec"]["nodeName"] in lost_nodes)
    surviving_workloads = {pod["metadata"]["labels"]["app"] for pod in pods if pod["spec"]["nodeName"] not in lost_nodes}
    ready_workloads, starting_pods, started_pods = set(), set(), []
    peak_count = edge_count = 0
    with open(events_path) as events:
        for line in events:
            _, kind, name, pod = line.split()
            if kind == "start":
                lost_dependencies = set(WORKLOADS[name]["dependencies"]) - surviving_workloads
                if not lost_dependencies <= ready_workloads:
                    sys.exit(f"{pod} started before {sorted(lost_dependencies - ready_workloads)}")
                starting_pods.add(pod)
                started_pods.append(pod)
                peak_count, edge_count = max(peak_count, len(starting_pods)), edge_count + len(lost_dependencies)
            elif kind == "ready":
                starting_pods.remove(pod)
                ready_workloads.add(name)
    if sorted(started_pods) != lost_pods or starting_pods:
        sys.exit(f"started {sorted(started_pods)}, expected {lost_pods}; not ready: {sorted(starting_pods)}")
    if peak_count > int(os.environ["start_limit"]):
        sys.exit(f"{peak_count} concurrent starts, expected at most {os.environ['start_limit']}")
    if edge_count == 0:
        sys.exit(f"no dependency ran only on {lost_nodes}, so the order is untested")
    print(f"# {len(started_pods)} pods started once, {edge_count} edges in order, peak of {peak_count} concurrent starts")


if sys.argv[1] == "level":
    items = [build_object(name, workload) for name, workload in WORKLOADS.items() if workload["level"] == int(sys.argv[2])]
    json.dump({"apiVersion": "v1", "kind": "List", "items": items}, sys.stdout)
elif sys.argv[1] == "check":
    check_recovery(sys.argv[2], sys.argv[3], sys.argv[4:])
else:
    measure_run(sys.argv[2], float(sys.argv[3]))
