package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport"
)

// applyJob declares a oneshot beside the first services. Each run appends the service's name to a file in its data directory.
func (r *testRegion) applyJob(number, machine int) {
	r.writeFile("next.yaml", r.readFile("region.yaml")+
		fmt.Sprintf("  - {name: job%d, type: oneshot, machines: [m%d], command: [/bin/sh, -c, 'echo job%[1]d >> runs']}\n", number, machine))
	r.expectSuccess("apply next.yaml --reason test")
}

func (r *testRegion) waitForJob(number, machine, runCount int) {
	r.t.Helper()
	name := fmt.Sprint("job", number)
	testsupport.WaitUntil(r.t, testTimeout, func() bool {
		runs := r.readFile(fmt.Sprintf("%s/instances/instances/%s-0-0/data/runs", formatMachineDirectory(machine), name))
		output, _ := r.buildCommand("explain " + name + "/0").Output()
		return runs == strings.Repeat(name+"\n", runCount) && strings.Contains(string(output), "completed")
	})
}

// P3, P5: the agent of m3 sleeps while the ID of its completed oneshot passes to other machines, and finally back to m3.
func TestIDsAreReusedWhileAnAgentIsDown(t *testing.T) {
	testsupport.SkipIfShort(t)
	r := startRegion(t)
	const jobID, jobCount = 3 * machineCount, 7
	r.applyJob(0, 3)
	r.waitForJob(0, 3, 1)
	r.killDaemon(formatMachineDirectory(3))
	testsupport.WaitUntil(t, testTimeout, func() bool { return r.waitForProgress("operator.yaml").Machines.Confirmed < machineCount })
	for number := 1; number < jobCount-1; number++ {
		machine := 1 + number/2%2
		r.applyJob(number, machine)
		r.waitForJob(number, machine, 1)
	}
	r.applyJob(jobCount-1, 3)
	r.startAgents(3)
	r.waitForJob(jobCount-1, 3, 1)

	var bundle plan.Bundle
	testsupport.WaitUntil(t, testTimeout, func() bool {
		bundle, _ = plan.DecodeBundle([]byte(r.readFile(formatMachineDirectory(1) + "/applied-plan.bin")))
		return bundle.Revision.ChangeCount == jobCount
	})
	active, err := plan.Decode(bundle.Plan)
	r.requireNoError(err)
	if len(active.Instances) != jobID+2 || active.FormatInstance(jobID) != "job6/0" {
		t.Fatalf("the plan has %d rows and gives ID %d to %s, expected %d and job6/0", len(active.Instances), jobID, active.FormatInstance(jobID), jobID+2)
	}
	for machine := 1; machine <= machineCount; machine++ {
		testsupport.WaitUntil(t, testTimeout, func() bool {
			files, _ := os.ReadDir(r.getPath(formatMachineDirectory(machine) + "/instances/state"))
			return !slices.ContainsFunc(files, func(file os.DirEntry) bool {
				id, err := strconv.Atoi(strings.TrimSuffix(file.Name(), filepath.Ext(file.Name())))
				return err == nil && int(active.Instances[id].Machine) != machine-1
			})
		})
	}

	r.expectSuccess("rollback 2 --reason test")
	r.waitForJob(0, 3, 2) // under another ID, with its own data
	r.expectOriginalProcesses(1, 2, 3)
}

func (r *testRegion) applyMachine(machine int, placements string) {
	r.writeFile("next.yaml", strings.NewReplacer(
		"domain: site}]", fmt.Sprintf("domain: site}, {name: m%d, address: %s, domain: site}]", machine, r.block.GetAddress(100+machine)), "m2, m3]", placements,
	).Replace(r.readFile("region.yaml")))
	r.expectSuccess("apply next.yaml --reason test", formatMachineDirectory(machine))
}

// m5 takes the ID of m4, which returns later with its old certificate.
func TestMachineIDPassesToANewMachine(t *testing.T) {
	testsupport.SkipIfShort(t)
	r := startRegion(t)
	t.Cleanup(func() { r.cutMachinePower(5) })
	r.applyMachine(4, "m2, m3]")
	r.expectSuccess("apply region.yaml --reason test", "- m4")
	r.applyMachine(5, "m2, m3, m5]")
	directory, err := datadir.Open(r.getPath(formatMachineDirectory(5)))
	r.requireNoError(err)
	if actual := directory.Config.Identity.ID; actual != machineCount {
		t.Fatalf("m5 has ID %d, expected %d, which was that of m4", actual, machineCount)
	}

	r.startAgents(4)
	refusal := regexp.MustCompile(`upstream=ledger-. .*bad certificate`)
	testsupport.WaitUntil(t, testTimeout, func() bool { return refusal.MatchString(r.readFile("log")) })
	r.killDaemon(formatMachineDirectory(4)) // one host admits one agent for each ID
	r.startAgents(5)
	r.waitUntilServed(1, 2, 3, 5)
	r.expectOriginalProcesses(1, 2, 3, 5)
	r.expectSuccess("rollback 2 --reason test", "+ m4", "run lumen provision")
}

func TestOldCertificateStaysRefusedWhenItsMachineGetsTheSameRow(t *testing.T) {
	r := startRegion(t)
	for _, machine := range []int{4, 5} {
		r.applyMachine(machine, "m2, m3]")
		r.expectSuccess("apply region.yaml --reason test")
	}
	r.requireNoError(os.Rename(r.getPath(formatMachineDirectory(4)), r.getPath("old-m4")))
	r.applyMachine(4, "m2, m3]")
	r.expectSuccess("apply region.yaml --reason test")
	r.expectSuccess("rollback 2 --reason test") // in that version the old certificate was valid

	var bundle plan.Bundle
	testsupport.WaitUntil(t, testTimeout, func() bool {
		bundle, _ = plan.DecodeBundle([]byte(r.readFile(formatMachineDirectory(1) + "/applied-plan.bin")))
		return bundle.Revision.ChangeCount == 7
	})
	active, err := plan.Decode(bundle.Plan)
	r.requireNoError(err)
	for path, isValid := range map[string]bool{"old-m4": false, formatMachineDirectory(4): true} {
		credentials, err := pki.LoadCredentials(r.getPath(path))
		r.requireNoError(err)
		credentials.RevokeMachines(active.RefusesAgent)
		if err := credentials.CheckRevocation(credentials.Self()); (err == nil) != isValid || credentials.Identity().ID != machineCount {
			t.Errorf("CheckRevocation(%s in %s) = %v, expected ID %d and validity %t", credentials.Identity(), path, err, machineCount, isValid)
		}
	}
}
