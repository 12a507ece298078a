#!/usr/bin/env python3
"""Usage: write_imports.py REGION_DIRECTORY OUTPUT_DIRECTORY

Writes the placements of a region from lumen generate in the formats of lumen import. Each service gets 8 random dependencies.
"""
import csv
import json
import pathlib
import random
import sys

region_directory, output_directory = map(pathlib.Path, sys.argv[1:])
(output_directory / "units").mkdir(parents=True)
random.seed(1)

services = {}
with open(output_directory / "pods.json", "w") as pods:
    pods.write('{"apiVersion": "v1", "kind": "List", "items": [\n')
    pods.write(",\n".join(json.dumps({
        "kind": "Node", "metadata": {"name": machine["name"], "labels": {"topology.kubernetes.io/zone": machine["domain"]}},
        "status": {"addresses": [{"type": "InternalIP", "address": machine["address"]}]},
    }) for machine in csv.DictReader(open(region_directory / "machines.csv"))))
    for number, row in enumerate(csv.DictReader(open(region_directory / "instances.csv"))):
        services[row["service"]] = None
        pods.write(',\n{"kind": "Pod", "metadata": {"name": "pod-%d", "ownerReferences": [{"kind": "StatefulSet", "name": "%s"}]}, "spec": {"nodeName": "%s"}}'
                   % (number, row["service"], row["machine"]))
    pods.write("]}\n")

names = list(services)
with open(output_directory / "compose.yaml", "w") as compose, open(output_directory / "catalog.yaml", "w") as catalog:
    compose.write("services:\n")
    for index, name in enumerate(names):
        dependencies = [names[i] for i in random.sample(range(index), min(8, index))]
        compose.write(f"  {name}: {{image: example, depends_on: {json.dumps(dependencies)}}}\n")
        catalog.write(f"---\napiVersion: backstage.io/v1alpha1\nkind: Component\nmetadata: {{name: {name}}}\n"
                      f"spec: {{dependsOn: {json.dumps(['component:' + other for other in dependencies])}}}\n")
        units = " ".join(other + ".service" for other in dependencies)
        (output_directory / "units" / f"{name}.service").write_text(f"[Unit]\nRequires={units}\nAfter={units}\n[Service]\nExecStart=/bin/true\n")
