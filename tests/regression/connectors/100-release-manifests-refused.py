#!/usr/bin/env python3
"""UP3, MA10: `lumen check` accepts the manifests that the second release accepts, and reads the same values.

An ambiguous one is refused instead, with a message that the changelog's upgrade steps list.
Each control differs from its case only by the trigger. If $LUMEN_SECOND_RELEASE names that release, its report is compared too.
"""
from functools import partial

from cases import *

MACHINES = "name,address,domain,idle_watts\nm1,10.0.0.1,site,110\nm2,10.0.0.2,site,95\n"
INSTANCES = "service,machine,port\ndb,m1,5432\ndb,m2,\n"
SEMICOLON_TEMPLATE = "name;address;domain;idle_watts\nm1;10.0.0.1;site;110,125\nm2;10.0.0.2;site;%s\n"
NIC_TEMPLATE = "name,address,domain,max_starts,idle_watts,nic\nm1,10.0.0.1,site,4,95,100GbE{0}\nm2,10.0.0.2,site,4,90,25GbE{0}\n"
PROBE_TEMPLATE = "\n      http: %s\n      timeout: 5s"
DOCUMENT = """version: 1
orchestrator: {nodes: [{name: n1, address: 10.0.1.1}]}
domains: [{name: site, budget_watts: 1000}]
machines_file: machines.csv
instances_file: instances.csv
services:
  - name: db
    port: 80
    probe: %s
"""
LIMIT_TEMPLATE = "name,address,domain,idle_watts,max_starts,%s\nm1,10.0.0.1,site,110,4,%s\nm2,10.0.0.2,site,95,%s"
ACCEPTED_INPUTS = {
    "title_with_date": {"instances": "Exported:,2027-01-09\n" + INSTANCES},
    "title_with_time": {"machines": "Exported:,2027-01-09,10:00\n" + MACHINES},
    "control_title_of_two_words": {"instances": "Exported on:,2027-01-09\n" + INSTANCES},
    "trailing_comma_after_text": {"machines": NIC_TEMPLATE.format(",")},
    "trailing_comma_in_one_row": {"machines": LIMIT_TEMPLATE.replace("110", "110.5") % ("size", "2U,", "4,1U\n")},
    "trailing_comma_after_watts": {"machines": LIMIT_TEMPLATE % ("psu", "750W,", "4,750W,\n")},
    "control_no_trailing_comma": {"machines": NIC_TEMPLATE.format("")},
    "last_row_without_ignored_cell": {"machines": LIMIT_TEMPLATE % ("owner,notes", "ops,new", "4,ops")},
    "no_row_with_port": {"instances": "service,machine,port\ndb,m1\ndb,m2"},
    "empty_tcp": {"probe": "{tcp: }"},
    "empty_http_beside_tcp": {"probe": "{http: , tcp: true}"},
    "control_line_ending": {"instances": "service,machine,port\ndb,m1,5432\ndb,m2\n"},
    "control_one_decimal_mark": {"machines": SEMICOLON_TEMPLATE % "95,5"},
    "control_explicit_null": {"probe": PROBE_TEMPLATE % "null"},
}
# Each has a part of the expected message.
AMBIGUOUS_INPUTS = {
    "last_row_without_port": ("the last row lacks cells", {"instances": "service,machine,port\ndb,m1,5432\ndb,m2"}),
    "last_row_ends_in_limit": ("the last row lacks cells", {"machines": LIMIT_TEMPLATE % ("notes", "new", "4")}),
    "last_row_without_last_comma": ("the last row lacks cells", {"instances": "service,machine,port,\ndb,m1,5432,\ndb,m2,54"}),
    "both_decimal_marks": ("has the decimal mark", {"machines": SEMICOLON_TEMPLATE % "95.5"}),
    "trailing_comma_after_number": ("may be one number", {"machines": NIC_TEMPLATE.format(",").replace("GbE", "")}),
    "whole_watts_in_one_longer_row": ("may be one number", {"machines": LIMIT_TEMPLATE % ("size", ",", "4,1U\n")}),
    "empty_yaml_null": ("probe selects no check", {"probe": PROBE_TEMPLATE % ""}),
    "empty_http_over_merged_path": ("probe selects no check", {"probe": "{<<: {http: /ready}, http: }"}),
}
UPGRADE_STEPS = Path(os.environ["LUMEN_SOURCE"], "CHANGELOG.md").read_text().partition("### Upgrading from either release")[2].partition("\n#")[0]


def check_manifest(cluster, expected_message=None, machines=MACHINES, instances=INSTANCES, probe="null"):
    (cluster.directory / "machines.csv").write_text(machines)
    (cluster.directory / "instances.csv").write_text(instances)
    os.chdir(cluster.directory)
    Path("region.yaml").write_text(DOCUMENT % probe)
    release_report = None
    if release := os.environ.get("LUMEN_SECOND_RELEASE"):
        release_report = json.loads(subprocess.run([release, "check", "region.yaml", "--json"], check=True, stdout=subprocess.PIPE).stdout)
    result = cluster.run_lumen("check", "region.yaml", "--json")
    report = json.loads(result.stdout)
    if expected_message:
        require(result.returncode == 2 and expected_message in str(report["errors"]),
                f"lumen check exited {result.returncode} with {report['errors'][:1]}, expected 2 with {expected_message!r}")
        require("`lumen check`" in UPGRADE_STEPS and f"`{expected_message}`" in UPGRADE_STEPS, f"the upgrade steps omit {expected_message!r}")
    else:
        require(result.returncode == 0, f"lumen check exited {result.returncode}: {report['errors'][:1]}")
        require(release_report in (None, report), f"the report is {report}, expected {release_report}")
    return report["verdict"]


run_cases({case_id: partial(check_manifest, **files) for case_id, files in ACCEPTED_INPUTS.items()}
          | {case_id: partial(check_manifest, expected_message=message, **files) for case_id, (message, files) in AMBIGUOUS_INPUTS.items()})
