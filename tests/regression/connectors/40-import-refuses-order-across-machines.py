#!/usr/bin/env python3
"""IM1, IM6: the import must accept an order between units that share no machine, since systemd holds nothing for it.

web has the usual After=db.service and runs on m1. db runs only on m2, and the base file makes it depend on storage.
control: db has no dependency.
"""
from cases import *


def check_import(cluster, dependencies):
    unit_directory = cluster.directory / "units"
    unit_directory.mkdir()
    for name, order in (("web", "After=db.service"), ("db", ""), ("storage", "")):
        (unit_directory / f"{name}.service").write_text(f"[Unit]\n{order}\n[Service]\nExecStart=/bin/sleep infinity\n")
    cluster.write_manifest([])
    cluster.manifest["services"] = [{"name": "web", "machines": ["m1"]}, {"name": "db", "machines": ["m2"], "depends_on": dependencies},
                                    {"name": "storage", "machines": ["m2"]}]
    cluster.save_manifest()
    result = cluster.run_lumen("import", "systemd", unit_directory, "--base", cluster.manifest_path)
    require(result.returncode == 0, f"lumen import exited {result.returncode}: {result.stdout.strip()}")
    return "the import succeeds"


run_cases({"trigger": lambda cluster: check_import(cluster, ["storage"]), "control": lambda cluster: check_import(cluster, [])})
