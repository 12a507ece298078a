"""What the commands of this directory share: errors, requirements and small files. It needs only the standard library."""

import csv
import importlib.util
import json
import lzma
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

# The manifest's commands name this directory. Each host mounts a private tmpfs above it.
RUN_DIRECTORY = Path("/run/fleet")
EXIT_VIOLATION, EXIT_ERROR, EXIT_INCOMPLETE = 1, 2, 3
DEBIAN_PACKAGES = {"gcc": "gcc and libc6-dev", "ip": "iproute2", "taskset": "util-linux", "tar": "tar", "yaml": "python3-yaml", "numpy": "python3-numpy"}

Json = dict[str, Any]


class FleetError(Exception):
    """The benchmark cannot run. The message says why."""


def run_main(main: Callable[[], int | None]) -> None:
    """Exits with the status that main returns, or with EXIT_ERROR and a one-line message."""
    try:
        sys.exit(main())
    except (FleetError, OSError) as error:
        print(f"{Path(sys.argv[0]).name}: {error}", file=sys.stderr)
        sys.exit(EXIT_ERROR)


def check_requirements(programs: Sequence[str] = (), modules: Sequence[str] = (), needs_root: bool = False) -> None:
    missing = [f"the program {name} (Debian: {DEBIAN_PACKAGES[name]})" for name in programs if not shutil.which(name)]
    missing += [f"the module {name} for {sys.executable} (Debian: {DEBIAN_PACKAGES[name]})" for name in modules if not importlib.util.find_spec(name)]
    if needs_root and os.geteuid() != 0:
        missing.append("root, to create namespaces")
    if missing:
        raise FleetError(f"needs {'; '.join(missing)}")


def run_command(*arguments: object, accepted_statuses: Sequence[int] = (0,)) -> str:
    """Returns the standard output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if result.returncode not in accepted_statuses:
        raise FleetError(f"{' '.join(command)} exited with status {result.returncode}: {result.stderr.strip()[-1000:]}")
    return result.stdout


def read_progress(bundle: Path) -> Json:
    """Returns the progress that lumen status shows, which is empty without current data."""
    output = run_command(bundle / "lumen", "status", "--json", "--config", bundle / "operator.yaml", accepted_statuses=(0, 1, 2))
    return json.loads(output or "{}").get("progress") or {}


def create_empty_directory(path: Path) -> None:
    path.mkdir(parents=True, exist_ok=True)
    if any(path.iterdir()):
        raise FleetError(f"directory {path} must be absent or empty")


def read_json(path: Path) -> Any:
    content = path.read_bytes()
    return json.loads(lzma.decompress(content) if path.suffix == ".xz" else content)


def write_json(path: Path, value: Any) -> None:
    content = json.dumps(value).encode()
    path.write_bytes(lzma.compress(content, preset=1) if path.suffix == ".xz" else content + b"\n")


def read_rows(path: Path) -> list[list[str]]:
    """Returns the rows of a CSV file, its header included."""
    with open(path, newline="") as file:
        return list(csv.reader(file))


def write_rows(path: Path, rows: Iterable[Sequence[object]]) -> None:
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def list_edges(service: Json) -> list[Json]:
    """Returns a service's depends_on, with the manifest's defaults filled in."""
    return [{"kind": "hard", "scope": "region"} | ({"service": edge} if isinstance(edge, str) else edge) for edge in service.get("depends_on", [])]
