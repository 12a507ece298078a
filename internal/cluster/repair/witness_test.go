package repair_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/consensus"
	"lumen.example/lumen.git/internal/testsupport"
)

var configurationLogPattern = regexp.MustCompile(`ledger_index=(\d+) configuration=(".*")\n`)

// listWitnesses returns the names of the witnesses of the newest configuration that a leader has logged.
func (r *testRegion) listWitnesses() (names []string) {
	var newest consensus.Configuration
	for _, match := range configurationLogPattern.FindAllStringSubmatch(r.readFile("log"), -1) {
		encoded, err := strconv.Unquote(match[2])
		r.requireNoError(err)
		newest = consensus.Configuration{}
		r.requireNoError(json.Unmarshal([]byte(encoded), &newest))
	}
	for _, witness := range append(newest.Witnesses, newest.OutgoingWitnesses...) {
		names = append(names, witness.Name)
	}
	return names
}

// P6: after every machine has been replaced, the region still boots without one of its ledger nodes.
func TestWitnessesFollowThePlan(t *testing.T) {
	r := startRegion(t)
	var replacements []string
	for machine := 1; machine <= machineCount; machine++ {
		replacements = append(replacements, fmt.Sprintf("m%d,", machine), fmt.Sprintf("m%d,", machine+3), fmt.Sprintf("m%d]", machine), fmt.Sprintf("m%d]", machine+3),
			r.block.GetAddress(100+machine).String(), r.block.GetAddress(103+machine).String())
		t.Cleanup(func() { r.cutMachinePower(machine + 3) })
	}
	r.writeFile("changed.yaml", strings.NewReplacer(replacements...).Replace(r.readFile("region.yaml")))

	r.killNodes(oldNodes, 3)
	testsupport.WaitUntil(t, testTimeout, func() bool {
		output, _ := r.buildCommand("apply changed.yaml --dry-run").CombinedOutput()
		return strings.Contains(string(output), `needs while the nodes ["ledger-3"] do not answer`)
	})
	r.startNodes(oldNodes, 3)
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.buildCommand("apply changed.yaml --reason test --allow-removal").Run() == nil })
	for machine := 1; machine <= machineCount; machine++ {
		r.cutMachinePower(machine)
	}
	r.startAgents(4, 5, 6)
	testsupport.WaitUntil(t, testTimeout, func() bool { return fmt.Sprint(r.listWitnesses()) == "[m4 m5 m6]" })

	r.cutPower()
	for machine := 4; machine <= 6; machine++ {
		r.cutMachinePower(machine)
	}
	r.startNodes(oldNodes, 2, 3)
	r.startAgents(4, 5, 6)
	r.waitForStatus("operator.yaml", func(status *client.Status) bool { return status.Progress != nil })
	r.waitUntilServed(4, 5, 6)
}
