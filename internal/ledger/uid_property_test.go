package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/testsupport/regiontest"
)

const modelHostCount = 3

// modelHost is the truth about one host, whatever its machine's name.
type modelHost struct {
	isOn      bool
	bootCount int
	plan      *plan.Plan // that its agent holds
	processes map[region.Grant]region.InstanceUID
}

// uidModel drives a ledger with the service db. Its agents launch every grant, and the ledger alone decides which changes are safe.
type uidModel struct {
	testLedger
	random       *rapid.T
	policy       string
	hosts        [modelHostCount]modelHost
	renameCounts [modelHostCount]int
	versions     []*plan.Plan // that lead to the active one
	backup       *State
	epoch        region.Epoch
	launchCount  *int
}

func (m *uidModel) drawManifest() string {
	var machines, entries []string
	for host, count := range m.renameCounts {
		machines = append(machines, fmt.Sprintf("{name: m%d%s, address: 127.1.0.%d, domain: site, spare_slots: 1}", host, strings.Repeat("x", count), host+1))
	}
	for index, id := range rapid.SampledFrom([]string{"ab", "ab", "a", "b"}).Draw(m.random, "ids") {
		host := m.drawHost()
		entries = append(entries, fmt.Sprintf("{machine: m%d%s, port: %d, id: %c}", host, strings.Repeat("x", m.renameCounts[host]), 10*index+rapid.IntRange(1, 2).Draw(m.random, "port"), id))
	}
	return fmt.Sprintf("domains: [{name: site, budget_watts: 1000}]\nmachines: [%s]\nservices: [{name: db, replace: %s, min_ready: 100%%, machines: [%s]}]",
		strings.Join(machines, ", "), m.policy, strings.Join(entries, ", "))
}

func (m *uidModel) drawHost() int { return rapid.IntRange(0, modelHostCount-1).Draw(m.random, "host") }

func findHostMachine(compiled *plan.Plan, host int) region.MachineID {
	return region.MachineID(slices.IndexFunc(compiled.Machines, func(machine plan.Machine) bool { return !machine.IsRemoved && int(machine.Name[1]-'0') == host }))
}

// isJoined is false while the agent of host is down, or holds a plan that lumen recover has lost.
func (m *uidModel) isJoined(host int) bool {
	return m.hosts[host].isOn && slices.ContainsFunc(m.versions, func(version *plan.Plan) bool { return version.Revision == m.hosts[host].plan.Revision })
}

// restartAgent has lost its state files, and with them each unreported exit.
func (m *uidModel) restartAgent(host int) {
	if !m.isJoined(host) {
		return
	}
	h, machine := &m.hosts[host], findHostMachine(m.plan, host)
	var inventory []region.InstanceState
	for _, grant := range m.listProcesses(host) {
		inventory = append(inventory, region.InstanceState{Grant: grant, Phase: region.PhaseAdopted})
	}
	h.plan = m.plan
	m.registerAgent(machine, region.BootID(fmt.Sprint("boot-", h.bootCount)), inventory...)
	m.confirmMachine(machine, m.index)
	m.applyBatch(Batch{Watermark: m.index})
}

func (m *uidModel) listProcesses(host int) []region.Grant {
	return slices.SortedFunc(maps.Keys(m.hosts[host].processes), func(a, b region.Grant) int { return int(a.Instance) - int(b.Instance) })
}

func (m *uidModel) cutPower(host int) {
	m.hosts[host].isOn, m.hosts[host].processes = false, map[region.Grant]region.InstanceUID{}
	m.hosts[host].bootCount++
	m.applyBatch(Batch{Suspensions: []region.MachineID{findHostMachine(m.plan, host)}})
}

func (m *uidModel) endProcess(host int, grant region.Grant, isReported bool) {
	delete(m.hosts[host].processes, grant)
	if id := findHostMachine(m.plan, host); isReported && m.isJoined(host) {
		machine := m.GetMachine(id)
		m.applyBatch(Batch{Reports: []Report{{
			Machine: id, Registration: machine.Registration, Sequence: machine.Sequence + 1, Instances: []region.InstanceState{{Grant: grant, Phase: region.PhaseExitedAfterReady}},
		}}})
	}
}

func (m *uidModel) followStopOrders() {
	for host := range modelHostCount {
		for _, grant := range m.ListStops(findHostMachine(m.plan, host)) {
			if m.isJoined(host) {
				m.endProcess(host, grant, true)
			}
		}
	}
}

func (m *uidModel) changePlan(change func(*plan.Successor)) {
	activation := m.stagePlan(func(successor *plan.Successor) {
		successor.ReclaimRows(m.generation, m.BuildUnusedFilter())
		change(successor)
	})
	activation.HoldsTakeovers, activation.StopsRemoved = true, rapid.Bool().Draw(m.random, "stops removed")
	changes, former := m.applyBatch(Batch{PlanActivation: &activation}), m.versions[len(m.versions)-1]
	if m.random.Logf("rows %v, refusal: %v", m.plan.Instances, changes.PlanRefusal); changes.PlanChanged {
		m.versions = append(m.versions, m.plan)
	}
	for host := range modelHostCount {
		machine := findHostMachine(m.plan, host)
		if m.renameCounts[host] = len(m.plan.Machines[machine].Name) - len("m0"); machine != findHostMachine(former, host) {
			if len(m.hosts[host].processes) > 0 && m.isJoined(host) {
				m.random.Fatalf("host %d is renamed while it runs %v", host, m.hosts[host].processes)
			}
			m.restartAgent(host)
		} else if m.isJoined(host) {
			m.hosts[host].plan = m.plan
		}
	}
}

// grantAll proposes every start and a replacement of each instance, after the leader has read the plans of the unaccounted machines.
func (m *uidModel) grantAll() {
	for host, h := range m.hosts {
		if h.isOn && !m.isJoined(host) && m.IsLostRevision(h.plan.Revision) {
			controls, err := m.BuildLostMoveControls(h.plan)
			if err != nil {
				m.random.Fatal(err)
			}
			m.applyBatch(Batch{Controls: controls})
		}
	}
	declared := m.plan.Services[0].Instances
	for _, id := range declared {
		m.raiseGeneration()
		m.applyBatch(Batch{Replacements: ReplacementCommands{Creations: []plan.Replacement{{ID: region.NewReplacementID(id, 1), Machine: findHostMachine(m.plan, m.drawHost())}}}})
	}
	m.raiseGeneration()
	m.applyBatch(Batch{Wave: Wave{m.generation, declared}, Replacements: ReplacementCommands{Grants: m.ListReplacements()}})
	for _, id := range slices.Concat(declared, m.ListReplacements()) {
		if record := m.GetInstance(id); record.Phase.IsOpen() && record.Generation == m.generation {
			m.launchProcess(int(m.plan.Machines[m.GetPlacement(id).Machine].Name[1]-'0'), region.Grant{Instance: id, Generation: record.Generation})
		}
	}
}

func (m *uidModel) launchProcess(host int, grant region.Grant) {
	uid := m.plan.GetUID(grant.Instance)
	for other, h := range m.hosts {
		if slices.Contains(slices.Collect(maps.Values(h.processes)), uid) {
			m.random.Fatalf("%s starts on host %d while UID %s runs on host %d: %v", m.plan.FormatInstance(grant.Instance), host, uid, other, h.processes)
		}
	}
	m.random.Logf("launch of %v with UID %s on host %d", grant, uid, host)
	m.hosts[host].processes[grant] = uid
	*m.launchCount++
}

// recoverLedger lets the stops that the lost ledger has ordered end first: no plan shows which of an instance's former placements still run.
func (m *uidModel) recoverLedger(source *State) {
	if source.plan.Revision != m.plan.Revision {
		m.followStopOrders()
		if len(m.ListRemovedToStop(m.plan)) > 0 || slices.ContainsFunc([]int{0, 1, 2}, func(host int) bool { return m.hosts[host].isOn && !m.isJoined(host) }) {
			return
		}
	}
	m.epoch++
	m.versions = m.versions[:source.plan.Revision.Version()]
	snapshot := NewRecoverySnapshot(source.plan, m.epoch, source.budgets).KeepRecords(source.plan, source).KeepAppliedPlan(source.AppliedPlan())
	m.plan, m.backup = source.plan, nil
	m.startRecoveredLedger(snapshot)
	m.submitControl(ActionResume, "region")
	for host := range modelHostCount {
		m.applyBatch(Batch{Suspensions: []region.MachineID{findHostMachine(m.plan, host)}})
		m.renameCounts[host] = len(m.plan.Machines[findHostMachine(m.plan, host)].Name) - len("m0")
	}
	for host := range modelHostCount {
		if rapid.Bool().Draw(m.random, "registers") {
			m.restartAgent(host)
		}
	}
}

func (m *uidModel) takeStep() {
	host := m.drawHost()
	h, machine := &m.hosts[host], findHostMachine(m.plan, host)
	switch step := rapid.SampledFrom([]string{
		"grant", "grant", "grant", "apply", "apply", "rename", "move", "rollback", "exit", "stops", "agent", "cut", "fence", "boot", "backup", "recover", "restore",
	}).Draw(m.random, "step"); step {
	case "grant":
		m.grantAll()
	case "apply", "rename":
		if step == "rename" {
			m.renameCounts[host]++
		}
		declared, keepsMoves := regiontest.CompilePlan(m.t, m.drawManifest()), rapid.Bool().Draw(m.random, "keeps moves")
		m.changePlan(func(successor *plan.Successor) { successor.Declare(declared, keepsMoves) })
	case "move":
		id := rapid.SampledFrom(m.plan.Services[0].Instances).Draw(m.random, "instance")
		m.changePlan(func(successor *plan.Successor) { successor.Move(id, machine, m.plan.Instances[id].Port+100) })
	case "rollback":
		earlier := m.versions[rapid.IntRange(0, len(m.versions)-1).Draw(m.random, "version")]
		m.changePlan(func(successor *plan.Successor) { successor.Restore(earlier) })
	case "exit":
		for _, grant := range m.listProcesses(host) {
			m.endProcess(host, grant, rapid.Bool().Draw(m.random, "is reported"))
		}
	case "stops":
		m.followStopOrders()
	case "agent":
		m.restartAgent(host)
	case "cut", "fence":
		if m.cutPower(host); step == "fence" {
			m.submitControl(ActionFence, m.plan.Machines[machine].Name)
		}
	case "boot": // with a new directory, which has no lost plan
		if !h.isOn {
			h.isOn, h.plan = true, m.plan
			m.restartAgent(host)
		}
	case "backup":
		m.backup = m.Clone(make([]Instance, len(m.instances)))
	case "recover", "restore":
		source := m.State
		if step == "restore" && m.backup != nil {
			source = m.backup
		}
		if m.epoch < region.MaxEpoch {
			m.recoverLedger(source)
		}
	}
}

// P3, under moves, port changes, renames, rollbacks, replacements, power cuts, lumen recover and lost agent state.
func TestNoUIDHasTwoProcesses(t *testing.T) {
	t.Parallel()
	launchCount := 0
	rapid.Check(t, func(random *rapid.T) {
		m := &uidModel{testLedger: testLedger{t: t}, random: random, policy: rapid.SampledFrom([]string{"never", "after_fence"}).Draw(random, "replace"), launchCount: &launchCount}
		m.testLedger = newRunningLedger(t, m.drawManifest())
		m.versions = []*plan.Plan{m.plan}
		for host := range m.hosts {
			m.hosts[host] = modelHost{isOn: true, plan: m.plan, processes: map[region.Grant]region.InstanceUID{}}
			m.restartAgent(host)
		}
		for range 60 {
			m.takeStep()
		}
	})
	if t.Logf("%d launches", launchCount); launchCount == 0 {
		t.Error("no step has launched a process")
	}
}
