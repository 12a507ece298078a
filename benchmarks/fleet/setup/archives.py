"""Packs the data directories of lumen init into one archive for each host, and unpacks them. Equal files are stored once."""

import collections
import hashlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import read_json, run_command, write_json


def pack_directories(cluster: Path, bundle: Path, directories_by_host: dict[str, list[str]]) -> None:
    """Writes HOST.tar.gz with the unique files. HOST.copies.json.xz lists the others, whose contents are in shared/."""
    paths_by_host = {host: [path for name in names for path in (cluster / name, *(cluster / name).rglob("*"))] for host, names in directories_by_host.items()}
    digests_by_inode, digests = {}, {}
    for path in (path for paths in paths_by_host.values() for path in paths if path.is_file()):
        if (inode := path.stat().st_ino) not in digests_by_inode:
            digests_by_inode[inode] = hashlib.sha256(path.read_bytes()).hexdigest()
        digests[path] = digests_by_inode[inode]
    use_counts = collections.Counter(digests.values())
    (bundle / "shared").mkdir(mode=0o700)
    for digest, path in {digest: path for path, digest in digests.items() if use_counts[digest] > 1}.items():
        shutil.copy(path, bundle / "shared" / digest)

    def pack_host(host: str) -> None:
        copies, members = [], []
        for path in paths_by_host[host]:
            if use_counts[digests.get(path)] > 1:
                # Lumen replaces, and never modifies, a file that lumen init has hard-linked. Any other needs its own inode.
                copies.append({"path": str(path.relative_to(cluster)), "digest": digests[path], "mode": path.stat().st_mode, "is_linked": path.stat().st_nlink > 1})
            else:
                members.append(f"{path.relative_to(cluster)}\n")
        write_json(bundle / f"{host}.copies.json.xz", copies)
        (cluster / f"{host}.members").write_text("".join(members))
        run_command("tar", "czf", bundle / f"{host}.tar.gz", "-C", cluster, "--no-recursion", "--files-from", cluster / f"{host}.members")

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(pack_host, paths_by_host))


def unpack_directories(bundle: Path, host: str, data_directory: Path) -> None:
    run_command("tar", "xzf", bundle / f"{host}.tar.gz", "-C", data_directory)
    link_targets: dict[str, Path] = {}
    for entry in read_json(bundle / f"{host}.copies.json.xz"):
        path, digest = data_directory / entry["path"], entry["digest"]
        if entry["is_linked"] and link_targets.setdefault(digest, path) != path:
            os.link(link_targets[digest], path)
        else:
            shutil.copyfile(bundle / "shared" / digest, path)
            path.chmod(entry["mode"])
    run_command("sync", "--file-system", data_directory)
