#!/usr/bin/env python3
"""MA10: `lumen check` refuses a split number, mixed decimal marks, a truncated row and a probe kind without a value.

The idle_watts of each table exceed the budget together, so the verdict of its control is failed.
"""
from functools import partial

from cases import *

HEADER = "name,address,domain,max_starts,idle_watts,notes"
FIRST_ROW, SECOND_ROW = "db1,10.0.0.1,site,4", "web1,10.0.0.2,site,4"
TAB_TEMPLATE = f"{HEADER}\n{FIRST_ROW},%s,\n{SECOND_ROW},%s,\n".replace(",", "\t")
TABLES = {
    "thousands_with_unit": (f"{HEADER}\n{FIRST_ROW},1,200 W,\n", "invalid"),
    "control_trailing_comma": (f"{HEADER}\n{FIRST_ROW},1200,2U,\n", "failed"),
    "mixed_decimal_marks": (TAB_TEMPLATE % ("1.200", "950,5"), "invalid"),
    "control_decimal_comma": (TAB_TEMPLATE % ("1200", "950,5"), "failed"),
    "truncated_row": (f"{HEADER}\n{FIRST_ROW},600,\n{SECOND_ROW},60", "invalid"),
    "control_no_line_ending": (f"{HEADER}\n{FIRST_ROW},600,\n{SECOND_ROW},600,", "failed"),
}
PROBES = {"blank_probe_kind": ("{http: }", "invalid"), "control_null_probe_kind": ("{http: null}", "passed")}
DOCUMENT = """version: 1
orchestrator: {nodes: [{name: n1, address: 10.0.1.1}]}
domains: [{name: site, budget_watts: 1000}]
machines_file: machines.csv
services: [{name: db, machines: [db1], port: 80, probe: %s}]
"""


def check_manifest(table, probe, expected_verdict, cluster):
    (cluster.directory / "machines.csv").write_text(table)
    path = cluster.directory / "checked.yaml"
    path.write_text(DOCUMENT % probe)
    verdict = json.loads(cluster.run_lumen("check", path, "--json").stdout)["verdict"]
    require(verdict == expected_verdict, f"the verdict is {verdict}, expected {expected_verdict}")
    return verdict


run_cases({case_id: partial(check_manifest, table, "null", verdict) for case_id, (table, verdict) in TABLES.items()}
          | {case_id: partial(check_manifest, f"{HEADER}\n{FIRST_ROW},1,\n", *case) for case_id, case in PROBES.items()})
