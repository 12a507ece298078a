"""Assigns machines to hosts, creates the cluster with their addresses, and writes each host's files to the bundle."""

import shutil
from pathlib import Path

from common import FleetError, Json, read_json, read_rows, run_command, write_json, write_rows
from setup.archives import pack_directories


def initialize_cluster(work: Path, manifest_name: str) -> Json:
    """Returns the cluster.json of the new WORK/cluster."""
    shutil.rmtree(work / "cluster", ignore_errors=True)
    run_command(work / "bundle/lumen", "init", work / manifest_name, "--output", work / "cluster", "--allow-refused")
    return read_json(next((work / "cluster/nodes").iterdir()) / "cluster.json")


def list_witnesses(cluster: Json) -> list[str]:
    return [witness["name"] for witness in cluster["witnesses"]]


def assign_hosts(machines: list[list[str]], witnesses: list[str], host_count: int) -> dict[str, int]:
    """Returns each machine's host index. A leaf domain stays whole, because its relays use loopback. The witnesses' domains are spread first."""
    domains = {name: domain for name, _, domain, *_ in machines}
    domain_order = dict.fromkeys([domains[name] for name in witnesses] + list(domains.values()))
    if host_count > len(domain_order):
        raise FleetError(f"{host_count} hosts exceed the region's {len(domain_order)} leaf domains")
    domain_hosts = {domain: index % host_count for index, domain in enumerate(domain_order)}
    return {name: domain_hosts[domain] for name, domain in domains.items()}


def write_addressed_manifest(work: Path, ledger_addresses: list[str], machine_addresses: dict[str, str]) -> None:
    manifest = read_json(work / "region.json")
    nodes = manifest["orchestrator"]["nodes"]
    if len(ledger_addresses) != len(nodes):
        raise FleetError(f"{len(ledger_addresses)} ledger addresses given, but the region has {len(nodes)} ledger nodes")
    for node, address in zip(nodes, ledger_addresses):
        node["address"] = address
    header, *machines = read_rows(work / "machines.csv")
    write_rows(work / "addressed-machines.csv", [header] + [[name, machine_addresses.get(name, address), *rest] for name, address, *rest in machines])
    write_json(work / "addressed-region.json", manifest | {"machines_file": "addressed-machines.csv"})


def pack_fleet(work: Path, ledger_addresses: list[str], host_addresses: list[str]) -> list[str]:
    """Returns the names of the hosts. Without addresses, one host has all machines, and the region's loopback addresses stay."""
    bundle, machines = work / "bundle", read_rows(work / "machines.csv")[1:]
    if (bundle / "hosts").exists():
        shutil.rmtree(bundle / "hosts")
    if host_addresses:
        witnesses = read_json(work / "witnesses.json")
        host_indexes = assign_hosts(machines, witnesses, len(host_addresses))
        # The ledger nodes must reach the witnesses, so the first one of each host gets the host's address.
        host_witnesses = {host_indexes[name]: name for name in reversed(witnesses)}
        write_addressed_manifest(work, ledger_addresses, {name: host_addresses[index] for index, name in host_witnesses.items()})
        cluster = initialize_cluster(work, "addressed-region.json")
        if list_witnesses(cluster) != witnesses:
            raise FleetError(f"the addresses changed the witnesses from {witnesses} to {list_witnesses(cluster)}")
    else:
        host_indexes = assign_hosts(machines, [], 1)
        cluster = read_json(next((work / "cluster/nodes").iterdir()) / "cluster.json")

    boot_seconds, sampled_services = dict(read_rows(work / "boot.csv")[1:]), read_json(work / "sampled_services.json")
    members = {f"ledger-{index}": [{"name": node["name"], "directory": f"nodes/{node['name']}", "endpoint": node["operator_endpoint"]}]
               for index, node in enumerate(cluster["nodes"])}
    for name, address, *_ in machines:
        if boot_seconds.get(name) != "never":
            members.setdefault(f"machines-{host_indexes[name]}", []).append({
                "name": name, "directory": f"machines/{name}", "address": address,
                "boot_seconds": float(boot_seconds.get(name, 0)), "sampled_service": sampled_services.get(name)})
    (bundle / "hosts").mkdir()
    for host, entries in members.items():
        write_json(bundle / f"hosts/{host}.json", entries)
    pack_directories(work / "cluster", bundle / "hosts", {host: [entry["directory"] for entry in entries] for host, entries in members.items()})
    shutil.copytree(work / "cluster/operator", bundle / "operator", dirs_exist_ok=True)
    shutil.copy(work / "cluster/operator.yaml", bundle)
    write_json(work / "hosts.json", {host: [entry["name"] for entry in entries] for host, entries in members.items()})
    return list(members)
