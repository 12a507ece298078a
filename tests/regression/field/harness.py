"""Shared code of the scripts in this directory. It extends ../cases.py and ../gated/gated_cases.py.

$LUMEN and $LUMEND are the executables. The variants of a case run concurrently, each in private network and mount namespaces,
so a case needs root, util-linux and iproute2. Arguments select variants by ID. CASES_VERBOSE=1 prints commands and logs.
The exit status is 0 if every variant passes, 1 if one fails, and 2 after an error of the harness.
"""

import os
import sys
from pathlib import Path

GATED_DIRECTORY = Path(__file__).resolve().parents[1] / "gated"
if not all(os.access(os.environ.get(name, ""), os.X_OK) for name in ("LUMEN", "LUMEND")):
    print("set LUMEN and LUMEND to the paths of the executables", file=sys.stderr)
    sys.exit(2)
sys.dont_write_bytecode = True
sys.path.insert(0, str(GATED_DIRECTORY))

import cases
from gated_cases import *

LUMEN, LUMEND = (str(Path(os.environ[name]).resolve()) for name in ("LUMEN", "LUMEND"))

# For build_python_command: look_up_endpoint returns once the agent lists a ready instance of the service.
LOOKUP_SCRIPT = """import http.client, json
def look_up_endpoint(service):
    while True:
        try:
            connection = http.client.HTTPConnection(environment["LUMEN_DISCOVERY_URL"].partition("//")[2], timeout=5)
            connection.request("GET", f"/v1/services/{service}?wait=1s")
            for instance in json.load(connection.getresponse()).get("instances") or []:
                return instance["address"], instance["port"]
        except (OSError, ValueError):
            pass
        time.sleep(0.5)
"""


class LumendMachine(GatedMachine):
    def start_agent(self, binary=None, prefix=()):
        super().start_agent(binary or LUMEND, prefix)


class LumendCluster(Cluster):
    def start_node(self, name, prefix=()):
        with open(self.directory / f"{name}.log", "a") as log:
            self.node_processes[name] = subprocess.Popen([*map(str, prefix), LUMEND, "server", self.cluster_directory / "nodes" / name],
                                                         stdout=log, stderr=log, preexec_fn=set_parent_death_signal)


cases.Machine, cases.Cluster = LumendMachine, LumendCluster


def generate_region(cluster, name, *flags):
    """Returns the output directory of lumen generate."""
    output_directory = cluster.directory / name
    run_system_command(LUMEN, "generate", "--output", output_directory, "--hard-cycles", 0, *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return output_directory


def write_instances(cluster, header, rows):
    """Returns the value for instances_file."""
    (cluster.directory / "instances.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in [header, *rows]))
    return "instances.csv"


def collect_results(variants, timeout_seconds=400):
    """Takes a mapping of ID to function, and returns one of ID to [verdict, the function's result or the failure]."""
    cases.CASE_TIMEOUT_SECONDS = timeout_seconds
    pids = []
    for variant_id, function in variants.items():
        if (pid := os.fork()) == 0:
            try:
                run_case_process(variant_id, function, LUMEN)
            finally:
                sys.stdout.flush()
                os._exit(0)
        pids.append(pid)
    for pid in pids:
        os.waitpid(pid, 0)
    result_paths = {variant_id: SCRATCH / variant_id / "result.json" for variant_id in variants}
    return {variant_id: json.loads(path.read_text()) if path.exists() else ["ERROR", "no result"] for variant_id, path in result_paths.items()}


def report_results(results):
    """Prints the results in reverse order, so that the first variant's figure is the last line, and exits."""
    for variant_id, (verdict, detail) in reversed(results.items()):
        print(f"{variant_id} {verdict}: {detail}", flush=True)
    sys.exit(max({"pass": 0, "FAIL": 1}.get(verdict, 2) for verdict, _ in results.values()))


def run_variants(variants, timeout_seconds=400):
    if unknown_ids := [variant_id for variant_id in sys.argv[1:] if variant_id not in variants]:
        report_results({unknown_ids[0]: ["ERROR", f"unknown variant; expected one of {', '.join(variants)}"]})
    selected = {variant_id: function for variant_id, function in variants.items() if variant_id in sys.argv[1:]}
    report_results(collect_results(selected or variants, timeout_seconds))
