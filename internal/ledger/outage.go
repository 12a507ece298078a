package ledger

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/internal/base/region"
)

// This file defines when a recovery begins under Version3. An outage is a cold term start, or the loss of half of the
// confirmed machines. It begins a recovery once a machine that it lost has rebooted, unless most machines have survived it.

// lossCounts counts machines by what an outage did to them. A rebooted one is also lost.
type lossCounts struct {
	lost, rebooted, surviving int
	firstIndex                region.LedgerIndex // of the losses
}

func (c lossCounts) isOutage() bool {
	return c.lost > 0 && outageCounts{affected: c.lost, declared: c.lost + c.surviving}.isOutage()
}

// findLastLoss returns the entry that last ended the confirmation of a boot which has not been confirmed since, if any.
func (m *Machine) findLastLoss() (loss Moment, hasRebooted bool) {
	if !m.Status.IsConfirmed() && m.presentBoot.bootIndex != 0 {
		return m.presentBoot.end, false
	}
	return m.previousBoots[0].end, true
}

// countLosses judges the outage at outageIndex. isIncluded selects its losses among those of the present recovery.
func (s *State) countLosses(outageIndex region.LedgerIndex, isIncluded func(machine *Machine, loss Moment) bool) (counts lossCounts) {
	for id := range s.machines {
		machine := &s.machines[id]
		switch loss, hasRebooted := machine.findLastLoss(); {
		case s.plan.Machines[id].IsRemoved:
		case loss.Index > s.chronology.recovery.Index && loss.Index <= outageIndex && isIncluded(machine, loss):
			counts.lost++
			if hasRebooted {
				counts.rebooted++
			}
			counts.firstIndex = min(cmp.Or(counts.firstIndex, loss.Index), loss.Index)
		case loss.Index > outageIndex, machine.Status.IsConfirmed() && machine.BootIndex <= outageIndex:
			counts.surviving++
		}
	}
	return counts
}

// followOutages runs after the registrations and suspensions of an entry.
func (s *State) followOutages(batch *Batch) {
	if !s.HasRules(Version3) {
		s.noteSuspensions(batch)
		return
	}
	if s.changes.hasReboot {
		s.detectRecovery()
	}
	if s.changes.hasLoss && batch.TermStart != TermStartCold {
		s.detectOutage()
	}
	if s.changes.hasReboot || s.RecoveryStart().Index == s.index {
		s.expireStops()
	}
}

// detectOutage finds an outage that the ledger nodes survive. A planned one may take any time.
func (s *State) detectOutage() {
	counts := s.countLosses(s.index, func(machine *Machine, loss Moment) bool {
		if machine.Status.IsConfirmed() && machine.BootIndex <= s.watermark { // the others were heard after its reboot
			return false
		}
		return s.Time()-loss.Time <= outageWindow || s.IsRegionStopped() && loss.Index > s.stopRecords.regionIndex
	})
	if counts.isOutage() {
		s.recordOutage(counts.firstIndex, true)
		s.detectRecovery() // a machine can reboot before the others are suspended
	}
}

func (s *State) recordOutage(lossIndex region.LedgerIndex, hasEarlierLosses bool) {
	c := &s.chronology
	c.outage = Moment{s.index, c.time}
	if s.HasRules(Version3) {
		c.outageLossIndex, c.hasEarlierLosses, s.recentWaivers = lossIndex, hasEarlierLosses, nil
		c.formerOutage, s.formerWaivers = Moment{}, nil
	}
}

// supersedeOutage moves the pending outage to this cold term start, and keeps its losses.
func (s *State) supersedeOutage() {
	c := &s.chronology
	c.formerOutage, c.outage = c.outage, Moment{s.index, c.time}
	s.formerWaivers, s.recentWaivers = s.recentWaivers, nil
}

// restoreFormerOutage follows confirmations. It undoes supersedeOutage if that was only a restart of the ledger nodes.
func (s *State) restoreFormerOutage() {
	c := &s.chronology
	if !c.hasFormerOutage() || s.countLossesAfterFormerOutage().isOutage() {
		return
	}
	c.outage, c.formerOutage = c.formerOutage, Moment{}
	s.addRecentWaivers(s.formerWaivers)
	s.formerWaivers = nil
}

func (s *State) countLossesAfterFormerOutage() lossCounts {
	c := &s.chronology
	return s.countLosses(c.outage.Index, func(_ *Machine, loss Moment) bool { return loss.Index > c.formerOutage.Index })
}

// repeatsColdStart reports whether most machines that the previous cold term start lost are still silent. The next one must not hide that loss.
func (s *State) repeatsColdStart() bool {
	c := &s.chronology
	return s.HasRules(Version3) && c.hasPendingOutage() && (c.outageLossIndex == c.outage.Index || !c.hasEarlierLosses) &&
		s.countLosses(c.outage.Index, func(_ *Machine, loss Moment) bool { return loss.Index >= c.outageLossIndex }).isOutage()
}

func (s *State) detectRecovery() {
	c := &s.chronology
	if !c.hasPendingOutage() {
		return
	}
	counts := s.countLosses(c.outage.Index, func(_ *Machine, loss Moment) bool { return loss.Index >= c.outageLossIndex })
	if counts.surviving == 0 && c.hasEarlierLosses {
		counts = s.countLosses(c.outage.Index, func(*Machine, Moment) bool { return true })
	}
	if counts.rebooted > 0 && counts.isOutage() {
		s.beginRecovery(counts.firstIndex)
	}
}

// wasLostBeforeConfirmation reports whether an outage without survivors followed the registration of a boot that was never confirmed.
func (s *State) wasLostBeforeConfirmation(machine *Machine) bool {
	c := &s.chronology
	return machine.presentBoot.bootIndex == 0 && machine.BootIndex > c.recovery.Index && machine.BootIndex < c.outage.Index && !s.hasConfirmedMachine()
}

// HasControlsOfRecovery reports whether an outage may still begin a recovery that would end a control of an operator.
func (s *State) HasControlsOfRecovery() bool {
	return s.chronology.hasPendingOutage() && (len(s.lowered) > 0 || s.IsRegionStopped() || s.hasHeldInstance() || slices.Contains(s.waivers, WaivedByOperator))
}

// beginRecovery ends what was decided for the previous recovery. restoreMinReadies and expireStops follow from RecoveryStart.
func (s *State) beginRecovery(lossIndex region.LedgerIndex) {
	c := &s.chronology
	outage, keptWaivers := c.outage, s.recentWaivers
	// Until a survivor of the former outage reboots, the latest may be only a restart of the ledger nodes. It stays pending.
	if c.hasFormerOutage() && s.countLossesAfterFormerOutage().rebooted == 0 {
		outage, keptWaivers = c.formerOutage, slices.Concat(s.formerWaivers, s.recentWaivers)
	}
	c.recovery, c.recoveryLossIndex = outage, lossIndex
	if s.stopRecords.regionIndex < c.recovery.Index {
		s.stopRecords.regionIndex = 0
	}
	s.expireWaiversOfRecovery(keptWaivers)
}
