package protocolsim

import (
	"fmt"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

// FirstPowerEvidenceSeed is the lowest seed with a fence agent or a shared feed. Its seeds are otherwise like those with replacements.
const FirstPowerEvidenceSeed = 20_000_000

var powerEvidenceFaultKinds = []faultKind{
	{"cut power of site and lose machine", targetMachine, (*simulation).cutSiteAndLoseMachine},
	{"lose machine and partition its next boot", targetMachine, (*simulation).loseAndPartitionMachine},
	{"keep machine off", targetMachine, (*simulation).keepMachineOff},
}

// feedState keeps shared_feed true: without a cut of the whole site, fewer than half of the machines ever reboot.
type feedState struct {
	failsAlone  map[region.MachineID]bool // nil without a shared feed
	isSpreading bool
}

// declarePowerEvidence adds a fence agent, a shared feed of the site, or both.
func (s *simulation) declarePowerEvidence() {
	declared, random := s.manifest, s.random
	hasFenceAgent := random.drawChance(0.6)
	if !hasFenceAgent || random.drawChance(0.3) {
		declared.Domains[0].HasSharedFeed, s.feed.failsAlone = true, map[region.MachineID]bool{}
		for _, id := range random.Perm(len(declared.Machines))[:len(declared.Machines)/2] {
			s.feed.failsAlone[region.MachineID(id)] = !s.settings.hasPlanChanges // which can make any machines a majority
		}
	}
	if !hasFenceAgent {
		return
	}
	declared.Fencing = manifest.Fencing{Command: []string{"fence_simulated"}, Options: map[string]manifest.FenceOptions{}}
	if random.drawChance(0.5) {
		return
	}
	for _, domain := range declared.Domains {
		declared.Fencing.Options[manifest.FormatFenceKey("domain", domain.Name)] = manifest.FenceOptions{"plug": domain.Name}
	}
	for _, machine := range declared.Machines {
		if random.drawChance(0.7) {
			declared.Fencing.Options[manifest.FormatFenceKey("machine", machine.Name)] = manifest.FenceOptions{"plug": machine.Name}
		}
	}
}

// spreadPowerCut precedes the cut of a host, and makes it one of the whole shared feed.
func (s *simulation) spreadPowerCut(origin *host, duration time.Duration) {
	if s.feed.failsAlone == nil || s.feed.isSpreading || origin.machine == nil || s.feed.failsAlone[origin.machine.id] {
		return
	}
	s.feed.isSpreading = true
	for _, m := range s.machines {
		s.cutHostPower(m.host, s.random.drawDuration(min(duration, 5*time.Second)))
	}
	s.feed.isSpreading = false
}

// beginFenceQueries is a fence agent that reads the truth at some moment of its run. During the faults it may be slow, or fail.
func (s *simulation) beginFenceQueries(n *node) {
	asker := n.replica.Coordinator()
	for _, query := range asker.TakeFenceQueries() {
		compiled, maxDelay, isOff := asker.State().Plan(), time.Second, true
		if s.isInFaultPhase() {
			maxDelay, isOff = drawOne(s.random, time.Second, 40*time.Second), s.random.drawChance(0.9)
		}
		readingDelay := s.random.drawDuration(time.Second)
		s.scheduleAction(readingDelay, func() {
			for id := range query.Target.ListMachines(compiled) {
				isOff = isOff && (int(id) >= len(s.machines) || !s.machines[id].isBooted)
			}
		})
		s.scheduleInput(n.process, readingDelay+s.random.drawDuration(maxDelay), func(now clock.Instant) { asker.ReceiveFenceAnswer(now, query, isOff) })
	}
}

func (s *simulation) cutSiteAndLoseMachine(lost *host, duration time.Duration) {
	s.cutSubtreePower(0, duration)
	s.cutHostPower(lost, 2*longLoss+duration)
}

// loseAndPartitionMachine outdates all evidence about the first silence of a machine while it is silent again.
func (s *simulation) loseAndPartitionMachine(lost *host, duration time.Duration) {
	offTime := drawOne(s.random, duration, longLoss)
	s.cutHostPower(lost, offTime)
	s.scheduleFaultStep(offTime+s.random.drawDuration(longLoss/2), func() { s.isolateHost(lost, 2*longLoss+duration) })
}

// keepMachineOff is an operator whose attestation is true: the machine gets power only after lumen allow-on.
func (s *simulation) keepMachineOff(kept *host, duration time.Duration) {
	if !s.settings.hasOperator || s.settings.hasDeadMinority || !kept.machine.hasGate || kept.machine.isKeptOff {
		return
	}
	kept.machine.isKeptOff = true
	s.cutHostPower(kept, duration)
	kept.powerCutCount++
	machine := target.Target{Kind: target.Machine, ID: uint32(kept.machine.id)}
	restorePower := func() {
		kept.powerCutCount, kept.machine.isKeptOff = kept.powerCutCount-1, false
		s.reconcileHost(kept)
	}
	// Starts that were granted before a forced allow-on get time to launch.
	allowOn := func() {
		s.repeatControl(ledger.Control{Action: ledger.ActionAllowOn, Target: machine}, func() { s.scheduleFaultStep(longLoss, restorePower) })
	}
	s.repeatControl(ledger.Control{Action: ledger.ActionStayOff, Target: machine}, func() { s.scheduleFaultStep(duration, allowOn) })
}

// repeatControl submits a control until it is recorded, with force after some tries. Then it calls onRecorded.
func (s *simulation) repeatControl(control ledger.Control, onRecorded func()) {
	const unforcedTryCount = 10
	control.RequestID = ledger.RequestID(fmt.Sprint(s.random.Uint64()))
	var submit func(tryCount int)
	submit = func(tryCount int) {
		if latest := s.invariants.getLatestEntry(); latest.state != nil {
			if _, isRecorded := latest.state.FindEvent(control.RequestID); isRecorded {
				onRecorded()
				return
			}
			control.ObservedIndex, control.IsForced = latest.index, tryCount >= unforcedTryCount
			s.faults.controls = append(s.faults.controls, control)
		}
		s.scheduleFaultStep(2*time.Second, func() { submit(tryCount + 1) })
	}
	submit(0)
}

// checkPowerEvidence requires that the boot of each machine that the ledger takes to be off has ended (P2, P3).
func (s *simulation) checkPowerEvidence(previous, state *ledger.State) {
	for _, m := range s.machines {
		if int(m.id) >= len(previous.Plan().Machines) {
			continue
		}
		record, former := state.GetMachine(m.id), previous.GetMachine(m.id)
		if _, hasEnded := s.invariants.powerOffTimes[record.BootID]; (record.IsUnpowered || record.MayBeLate) && record.BootID != "" && !hasEnded {
			s.reportFailure("power evidence: at index %d the ledger takes %s to be off, while its registered boot runs: %+v", state.Index(), m.name, *record)
		}
		s.result.Counts["automatic fence"] += countIf(record.MayBeLate && !former.MayBeLate)
		s.result.Counts["unpowered machine"] += countIf(record.IsUnpowered && !former.IsUnpowered)
	}
}
