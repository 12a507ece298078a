#!/usr/bin/env python3
"""The application of power-cut.sh: 36 workloads in 6 levels, with 48 pods.

application.py level N               prints the workloads of one level, for kubectl apply
application.py measure EVENTS START  prints a run's figures; exits with 1 until every pod is ready
"""
import json
import sys

LEVEL_COUNT, WIDTH = 6, 6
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


if sys.argv[1] == "level":
    items = [build_object(name, workload) for name, workload in WORKLOADS.items() if workload["level"] == int(sys.argv[2])]
    json.dump({"apiVersion": "v1", "kind": "List", "items": items}, sys.stdout)
else:
    measure_run(sys.argv[2], float(sys.argv[3]))
