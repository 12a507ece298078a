package ledger

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// Moment is an entry and its ledger time.
type Moment struct {
	Index region.LedgerIndex
	Time  time.Duration
}

// chronology dates the entries, and the outages that end controls (outage.go).
type chronology struct {
	time     time.Duration
	outage   Moment // the latest
	recovery Moment
	// formerOutage is the one that outage has superseded, until the machines that survived it prove to have survived outage too.
	formerOutage Moment
	// outageLossIndex is the first entry that lost a machine in outage.
	outageLossIndex region.LedgerIndex
	// hasEarlierLosses means that, if no machine survives outage, it includes those that were silent before outageLossIndex.
	hasEarlierLosses bool
	// recoveryLossIndex is outageLossIndex for recovery. It is 0 once expireStops has nothing left to do.
	recoveryLossIndex region.LedgerIndex
}

func (c *chronology) hasPendingOutage() bool { return c.outage.Index > c.recovery.Index }

func (c *chronology) hasFormerOutage() bool { return c.formerOutage.Index > c.recovery.Index }

// Time returns the ledger time of the last entry. Each leader continues the time of its predecessor on its own
// monotonic clock, so all nodes agree on it. It does not advance while every ledger host is down.
func (s *State) Time() time.Duration { return s.chronology.time }

// RecoveryStart returns the beginning of the latest recovery: the first entry of the ledger, or else the last
// outage from which a machine returned with a new boot ID.
func (s *State) RecoveryStart() Moment { return s.chronology.recovery }

// FindPresentStart is RecoveryStart, except while no machine has returned from a later outage. It then returns that
// outage, which the first reboot will make the beginning of a recovery. It visits every machine.
func (s *State) FindPresentStart() Moment {
	if s.chronology.hasPendingOutage() && !s.hasConfirmedMachine() {
		return s.chronology.outage
	}
	return s.chronology.recovery
}

func (s *State) hasConfirmedMachine() bool {
	return slices.ContainsFunc(s.machines, func(machine Machine) bool { return machine.Status.IsConfirmed() })
}

// applyTime must precede the batch's registrations.
func (s *State) applyTime(batch *Batch) {
	c := &s.chronology
	c.time = max(c.time, batch.Time)
	switch {
	case batch.TermStart != TermStartCold:
	case !s.repeatsColdStart():
		s.recordOutage(s.index, c.hasPendingOutage() && c.hasEarlierLosses)
		if c.recovery.Index == 0 {
			c.recovery = c.outage
		}
	case s.hasConfirmedMachine(): // the survivors of the previous outage may have lost power too
		s.supersedeOutage()
	}
}

// noteSuspensions is detectOutage before Version3.
func (s *State) noteSuspensions(batch *Batch) {
	if len(batch.Suspensions) > 0 && !s.hasConfirmedMachine() {
		s.chronology.outage = Moment{s.index, s.chronology.time}
	}
}

// noteReboot is detectRecovery before Version3. It takes a machine's record from before its registration with a new boot ID.
// Its first boot within a recovery begins no new one, even after a loss of the quorum.
func (c *chronology) noteReboot(machine *Machine) {
	wasLostInOutage := !machine.Status.IsConfirmed() && machine.SuspensionIndex <= c.outage.Index
	if wasLostInOutage && machine.BootIndex > c.recovery.Index {
		c.recovery = c.outage
	}
}

func (c *chronology) encode() *lumenpb.LedgerChronology {
	return &lumenpb.LedgerChronology{
		Time:        int64(c.time),
		OutageIndex: uint64(c.outage.Index), OutageTime: int64(c.outage.Time),
		RecoveryIndex: uint64(c.recovery.Index), RecoveryTime: int64(c.recovery.Time),
		OutageLossIndex: uint64(c.outageLossIndex), HasEarlierLosses: c.hasEarlierLosses, RecoveryLossIndex: uint64(c.recoveryLossIndex),
		FormerOutageIndex: uint64(c.formerOutage.Index), FormerOutageTime: int64(c.formerOutage.Time),
	}
}

func decodeChronology(message *lumenpb.LedgerChronology) chronology {
	return chronology{
		time:     time.Duration(message.GetTime()),
		outage:   Moment{region.LedgerIndex(message.GetOutageIndex()), time.Duration(message.GetOutageTime())},
		recovery: Moment{region.LedgerIndex(message.GetRecoveryIndex()), time.Duration(message.GetRecoveryTime())},

		outageLossIndex: region.LedgerIndex(message.GetOutageLossIndex()), hasEarlierLosses: message.GetHasEarlierLosses(),
		recoveryLossIndex: region.LedgerIndex(message.GetRecoveryLossIndex()),
		formerOutage:      Moment{region.LedgerIndex(message.GetFormerOutageIndex()), time.Duration(message.GetFormerOutageTime())},
	}
}
