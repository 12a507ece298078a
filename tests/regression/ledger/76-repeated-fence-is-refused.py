#!/usr/bin/env python3
"""API2, API7: Operator.SubmitControl must acknowledge the repeat of a fence under its RequestID. It needs go and $LUMEN_SOURCE.

The control repeats a pause.
"""
from functools import partial

from ledger_cases import *

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"

	"lumen.example/lumen.git/client"
)

func main() {
	operator, err := client.NewOperator(os.Args[1])
	for attempt := 0; attempt < 2 && err == nil; attempt++ {
		_, err = operator.SubmitControl(context.Background(), client.Control{Action: client.Action(os.Args[2]), Target: os.Args[3], Reason: "test", RequestID: "ticket-1"})
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}
"""


def check_repeat(cluster, action, target):
    cluster.start([{"name": "app"}], list_machine_names(3), excluded_machines=["m3"])
    cluster.wait_for_ready_count(1)
    time.sleep(5)
    result = subprocess.run([SCRATCH / "repeat", cluster.cluster_directory / "operator.yaml", action, target], text=True, capture_output=True, timeout=60)
    event_count = sum(event["action"] == action for event in json.loads(cluster.run_lumen("events", "--json").stdout)["events"])
    require(result.returncode == 0 and event_count == 1, f"{event_count} {action} events; SubmitControl returned: {result.stdout.strip()}")
    return "both calls succeeded, with one event"


(SCRATCH / "repeat.go").write_text(PROGRAM)
run_system_command("go", "-C", os.environ["LUMEN_SOURCE"], "build", "-o", SCRATCH / "repeat", SCRATCH / "repeat.go")
run_cases({"fence": partial(check_repeat, action="fence", target="m3"), "control": partial(check_repeat, action="pause", target="region")})
