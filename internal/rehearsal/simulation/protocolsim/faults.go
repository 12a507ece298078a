package protocolsim

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// targetKind says which hosts a fault can affect.
type targetKind uint8

const (
	targetNode targetKind = iota
	targetMachine
)

type faultKind struct {
	name   string
	target targetKind
	inject func(s *simulation, target *host, duration time.Duration)
}

var faultKinds = []faultKind{
	{"kill node", targetNode, (*simulation).killProcess},
	{"kill agent", targetMachine, (*simulation).killProcess},
	{"kill agent and erase its directory", targetMachine, (*simulation).eraseAgentDirectory},
	{"pause node", targetNode, (*simulation).pauseProcess},
	{"pause agent", targetMachine, (*simulation).pauseProcess},
	{"stall replica", targetNode, (*simulation).stallReplica},
	{"isolate node", targetNode, (*simulation).isolateHost},
	{"isolate machine", targetMachine, (*simulation).isolateHost},
	{"block links of node", targetNode, (*simulation).blockRandomLinks},
	{"block links of machine", targetMachine, (*simulation).blockRandomLinks},
	{"split network", targetNode, (*simulation).splitNetwork},
	{"buffer messages to node", targetNode, (*simulation).bufferMessages},
	{"buffer messages to machine", targetMachine, (*simulation).bufferMessages},
	{"saturate link of node", targetNode, (*simulation).saturateLink},
	{"saturate link of machine", targetMachine, (*simulation).saturateLink},
	{"interrupt write", targetNode, (*simulation).interruptWrite},
	{"hang disk of node", targetNode, (*simulation).hangDisk},
	{"hang disk of machine", targetMachine, (*simulation).hangDisk},
	{"slow disk of node", targetNode, (*simulation).slowDisks},
	{"slow disk of machine", targetMachine, (*simulation).slowDisks},
	{"unwritable disk of node", targetNode, (*simulation).makeDiskUnwritable},
	{"unwritable disk of machine", targetMachine, (*simulation).makeDiskUnwritable},
	{"slow launches", targetMachine, (*simulation).slowLaunches},
	{"cut node off from machines", targetNode, (*simulation).cutOffMachines},
	{"wipe disk", targetNode, (*simulation).wipeDisk},
	{"roll back disk", targetNode, (*simulation).rollBackDisk},
	{"roll back disk in a bare majority", targetNode, (*simulation).rollBackBareMajority},
	{"cut power of node", targetNode, (*simulation).cutHostPower},
	{"cut power of machine", targetMachine, (*simulation).cutHostPower},
	{"cut power of domain", targetMachine, (*simulation).cutDomainPower},
	{"cut power of region", targetNode, (*simulation).cutRegionPower},
	{"crash instance", targetMachine, (*simulation).crashInstance},
	{"hang instance", targetMachine, (*simulation).hangInstance},
	{"change budget", targetMachine, (*simulation).changeBudget},
}

var operatorFaultKinds = []faultKind{
	{"pause region", targetMachine, (*simulation).pauseRegion},
	{"stop instances", targetMachine, (*simulation).stopInstances},
	{"retry instances", targetMachine, (*simulation).retryInstances},
	{"waive edge", targetMachine, (*simulation).waiveEdge},
	{"lower min_ready", targetMachine, (*simulation).lowerMinReady},
	{"fence machine", targetMachine, (*simulation).fenceMachine},
	{"hand over", targetMachine, (*simulation).handOverRegion},
	{"hand over and arm", targetMachine, (*simulation).handOverAndArm},
}

type faultState struct {
	controls              []ledger.Control   // sent, and not known to be recorded or refused
	finalOutageIndex      region.LedgerIndex // the last entry before the power cut that must end standby
	enabledKinds          []faultKind
	endTime               clock.Instant       // of the last fault
	nextForcedPauseTime   clock.Instant       // see settings.forcesPauses
	budgets               []region.Milliwatts // by domain: what the operator requests
	crashedInstances      bitset.BitSet       // by instance: a fault has ended it after it was ready
	unacknowledgedBudgets bitset.BitSet       // by domain: the last request has had no reply
}

// runFaults returns once the last fault has ended, other than the loss of a minority.
func (s *simulation) runFaults() {
	enabledCount := s.random.drawInt(1, drawOne(s.random, 4, 8, len(faultKinds)))
	s.faults.enabledKinds = drawPermutation(s.random, faultKinds)[:enabledCount]
	if s.settings.hasOperator {
		chosen := drawPermutation(s.random, operatorFaultKinds)[:s.random.drawInt(1, 4)]
		s.faults.enabledKinds = append(s.faults.enabledKinds, chosen...)
	}
	if s.settings.hasReplacements {
		s.faults.enabledKinds = append(s.faults.enabledKinds, drawPermutation(s.random, replacementFaultKinds)[:s.random.drawInt(1, 2)]...)
	}
	if s.settings.hasPowerEvidence {
		s.faults.enabledKinds = append(s.faults.enabledKinds, drawPermutation(s.random, powerEvidenceFaultKinds)[:s.random.drawInt(1, 2)]...)
	}
	if s.settings.hasWrongManifest && s.random.drawChance(0.3) {
		s.faults.enabledKinds = append(s.faults.enabledKinds, inferenceFaultKind)
	}
	for _, domain := range s.plan.Domains {
		s.faults.budgets = append(s.faults.budgets, domain.Budget)
	}
	for range s.settings.faultPhase / s.settings.meanFaultGap {
		s.scheduleAction(s.random.drawDuration(s.settings.faultPhase), func() { s.injectFault(nil) })
	}
	if s.settings.hasDeadMinority {
		s.result.Counts["dead minority"]++
		for _, lost := range drawPermutation(s.random, s.nodes)[:len(s.nodes)/2] {
			s.scheduleAction(drawOne(s.random, 0, s.random.drawDuration(s.settings.faultPhase)), func() { s.killProcess(lost.host, scenario.Never) })
		}
	}
	for s.extendFaults(s.settings.faultPhase); s.now < s.faults.endTime && s.result.Failure == nil; {
		s.runUntil(s.faults.endTime)
	}
	s.endErrors()
	s.writeTrace("the faults have ended")
}

// aimFault may inject a fault between a notable step of origin and its remaining effects, or just after them.
func (s *simulation) aimFault(origin *host) {
	switch {
	case !s.isInFaultPhase():
	case s.settings.forcesPauses && s.now >= s.faults.nextForcedPauseTime && origin.process != nil && len(origin.process.effects) > 0:
		s.faults.nextForcedPauseTime = s.now.Add(s.settings.meanFaultGap)
		s.pauseProcess(origin, s.drawFaultDuration())
	case !s.random.drawChance(s.settings.aimRate):
	case s.random.drawChance(0.6):
		s.injectFault(origin)
	default:
		s.scheduleFaultStep(s.random.drawDuration(3*s.settings.maxLatency), func() { s.injectFault(origin) })
	}
}

// injectFault injects an enabled fault. It draws another target if target is nil or of the wrong kind.
func (s *simulation) injectFault(target *host) {
	kind, duration := drawOne(s.random, s.faults.enabledKinds...), s.drawFaultDuration()
	if target == nil || (target.node != nil) != (kind.target == targetNode) {
		target = s.drawTarget(kind.target)
	}
	s.writeTrace("fault: %s, %s, for %v", kind.name, target.name, duration)
	s.result.Counts[kind.name]++
	s.extendFaults(duration)
	kind.inject(s, target, duration)
	for _, n := range s.nodes {
		n.backups = append(n.backups, n.disk.Clone())
	}
}

// drawTarget prefers a leader among the nodes.
func (s *simulation) drawTarget(kind targetKind) *host {
	if kind == targetMachine {
		return drawOne(s.random, s.machines...).host
	}
	for _, n := range s.nodes {
		if n.process != nil && n.replica.Coordinator().IsLeading() && s.random.drawChance(0.4) {
			return n.host
		}
	}
	return drawOne(s.random, s.nodes...).host
}

// drawFaultDuration covers both sides of the election timeout, the machine timeout, the staleness
// limit and the absence timeout.
func (s *simulation) drawFaultDuration() time.Duration {
	if s.random.drawChance(0.04) {
		return 30*time.Second + s.random.drawDuration(15*time.Second)
	}
	return s.random.drawDuration(drawOne(s.random, 100*time.Millisecond, 2*time.Second, 2*time.Second, 6*time.Second, 12*time.Second))
}

func (s *simulation) extendFaults(duration time.Duration) {
	s.faults.endTime = max(s.faults.endTime, s.now.Add(duration))
}

// scheduleFaultStep does nothing if delay is scenario.Never.
func (s *simulation) scheduleFaultStep(delay time.Duration, step func()) {
	if delay != scenario.Never {
		s.extendFaults(delay)
		s.scheduleAction(delay, step)
	}
}
