package protocolsim

import (
	"errors"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const (
	// maxSlowSyncDelay is the slowest sync that the ledger promises to work with.
	maxSlowSyncDelay = 5 * time.Second
	maxLaunchDelay   = 8 * time.Second
)

var errUnwritableDisk = errors.New("the disk is full or read-only")

// diskHealth holds the ends of a host's disk faults, in true time. They outlast its processes and boots.
type diskHealth struct {
	hungUntil, slowUntil, unwritableUntil clock.Instant
	syncDelay                             time.Duration
}

// computeDiskDelay returns how much the faults of a host delay a synced write that begins now.
func (s *simulation) computeDiskDelay(h *host) time.Duration {
	delay := max(0, h.health.hungUntil.Sub(s.now))
	if s.now < h.health.slowUntil {
		delay += h.health.syncDelay
	}
	if delay > 0 {
		s.result.Counts["delayed write"]++
		s.extendFaults(delay)
	}
	return delay
}

func (s *simulation) isDiskWritable(h *host) bool { return s.now >= h.health.unwritableUntil }

func (s *simulation) hangDisk(target *host, duration time.Duration) {
	target.health.hungUntil = max(target.health.hungUntil, s.now.Add(duration))
	s.recordFault(target, scenario.HangDisk, duration, func() {})
}

// slowDisks also slows other hosts, as a cold start does, and for long enough to matter.
func (s *simulation) slowDisks(target *host, duration time.Duration) {
	delay, spreadRate := s.random.drawDuration(drawOne(s.random, 300*time.Millisecond, time.Second, maxSlowSyncDelay)), drawOne(s.random, 0, 0.5, 1)
	for _, h := range s.hosts {
		if h == target || s.random.drawChance(spreadRate) {
			h.health.slowUntil, h.health.syncDelay = max(h.health.slowUntil, s.now.Add(2*duration)), delay
			s.recordFault(h, scenario.SlowDisk, 2*duration, func() {})
		}
	}
}

// makeDiskUnwritable stands for a full and for a read-only disk. A ledger node exits at its next write. An agent
// keeps no record of its launches and plans, and its witness stops.
func (s *simulation) makeDiskUnwritable(target *host, duration time.Duration) {
	target.health.unwritableUntil = max(target.health.unwritableUntil, s.now.Add(duration))
	s.recordFault(target, drawOne(s.random, scenario.FillDisk, scenario.ReadOnlyDisk), duration, func() {
		if target.node != nil && s.isDiskWritable(target) {
			target.node.disk.WriteError = nil
		}
	})
	if target.node != nil {
		target.node.disk.WriteError = errUnwritableDisk
	}
}

func (s *simulation) slowLaunches(target *host, duration time.Duration) {
	s.recordFault(target, scenario.SlowLaunch, duration, func() {})
	s.emulator.DelayLaunches(target.machine.id, &scenario.Fault{
		Action: scenario.SlowLaunch, At: s.now.Sub(0), For: duration, Delay: s.random.drawDuration(maxLaunchDelay),
	})
}

// cutOffMachines separates a node from some or all machines, and not from the other nodes.
func (s *simulation) cutOffMachines(target *host, duration time.Duration) {
	s.recordFault(target, scenario.CutLeader, duration, func() {})
	cutRate := drawOne(s.random, 0.3, 0.6, 1)
	for _, m := range s.machines {
		if s.random.drawChance(cutRate) {
			s.blockLink(target, m.host, duration)
			s.blockLink(m.host, target, duration)
		}
	}
}

// restartAgentsAfterPlanChange kills some agents around the time at which they switch to a plan that was just activated.
func (s *simulation) restartAgentsAfterPlanChange() {
	if !s.isInFaultPhase() || !s.settings.restartsAfterPlanChange {
		return
	}
	for _, m := range drawPermutation(s.random, s.machines)[:s.random.IntN(3)] {
		s.scheduleFaultStep(s.random.drawDuration(drawOne(s.random, 50*time.Millisecond, 2*time.Second)), func() {
			s.result.Counts["agent restart after a plan change"]++
			drawOne(s.random, s.killProcess, s.eraseAgentDirectory)(m.host, s.random.drawDuration(time.Second))
		})
	}
}
