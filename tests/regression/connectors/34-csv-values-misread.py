#!/usr/bin/env python3
"""CH1, G12: `lumen check` reads each machine of a CSV file as written, or refuses the file. It accepts CR line endings.

Each file has machines whose idle_watts exceed the budget together, so the verdict is never passed.
"""
from functools import partial

from cases import *

HEADER = "name,address,domain,max_starts,idle_watts,notes"
FIRST_ROW, SECOND_ROW = "db1,10.0.0.1,site,4", "web1,10.0.0.2,site,4"
AMBIGUOUS_FILES = {
    "unquoted_thousands_with_decimals": f"{HEADER}\n{FIRST_ROW},1,200.00,\n{SECOND_ROW},1,150.50,\n",
    "control_unquoted_thousands": f"{HEADER}\n{FIRST_ROW},1,200,\n{SECOND_ROW},1,150,\n",
}
VALID_FILES = {
    "cr_with_line_feed_in_cell": f'{HEADER}\r{FIRST_ROW},600,"new\ndisk"\r{SECOND_ROW},600,\r',
    "control_crlf_with_line_feed_in_cell": f'{HEADER}\r\n{FIRST_ROW},600,"new\ndisk"\r\n{SECOND_ROW},600,\r\n',
}


def check_file(text, expected_verdicts, cluster):
    (cluster.directory / "machines.csv").write_bytes(text.encode())
    cluster.write_manifest([], machines_file="machines.csv", machines=[], domains=[{"name": "site", "budget_watts": 1000}])
    verdict = json.loads(cluster.run_lumen("check", cluster.manifest_path, "--json").stdout)["verdict"]
    require(verdict in expected_verdicts, f"the verdict is {verdict}, expected one of {expected_verdicts}")
    return verdict


run_cases({case_id: partial(check_file, text, ["failed", "invalid"]) for case_id, text in AMBIGUOUS_FILES.items()}
          | {case_id: partial(check_file, text, ["failed"]) for case_id, text in VALID_FILES.items()})
