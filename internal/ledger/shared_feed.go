package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan/target"
)

// The values of Event.Action for a shared feed.
const (
	FeedOutageEvent = "shared_feed"
	// FalseFeedAlarm is for a machine that has kept its power through an outage of its domain.
	FalseFeedAlarm = "false_shared_feed"
)

// outageWindow is the ledger time within which the machines of one power cut are suspended. It covers the lag of
// an overloaded leader, and one failover.
const outageWindow = 15 * time.Second

// FeedOutageWindow is the time within which the machines of a shared feed must lose power.
const FeedOutageWindow = outageWindow

// contact is what the ledger last knew of one boot of a machine.
type contact struct {
	// bootIndex is the machine's BootIndex, or 0 if that boot has never been confirmed.
	bootIndex region.LedgerIndex
	// heardIndex is an entry that it was heard after.
	heardIndex region.LedgerIndex
	// end is the entry that last ended its confirmation.
	end Moment
	// hasOutlivedContact is as in Registration. end then does not date a loss of power: a cold term start suspends all machines at once.
	hasOutlivedContact bool
}

// feedOutage is a silence of most machines of a domain, from which they returned with new boot IDs.
type feedOutage struct {
	// heardIndex is an entry that all of them were heard after, so the cut ended every boot that had registered by then.
	heardIndex region.LedgerIndex
	// end is the suspension of the last of them.
	end Moment
}

// isSurvivedBy reports whether a boot from before the outage was heard after it.
func (outage feedOutage) isSurvivedBy(c contact) bool {
	hasRunLonger := c.end.Time > outage.end.Time+outageWindow || c.hasOutlivedContact && c.end.Index >= outage.end.Index
	return c.bootIndex != 0 && c.bootIndex <= outage.heardIndex && (c.heardIndex >= outage.end.Index || hasRunLonger)
}

// noteConfirmation, noteSilence and noteNewBoot keep a machine's contacts. Entries of format version 1 have none.
func (s *State) noteConfirmation(confirmation Confirmation) {
	if machine := &s.machines[confirmation.Machine]; !s.isVersion1Entry {
		machine.presentBoot.bootIndex, machine.presentBoot.heardIndex = machine.BootIndex, confirmation.HeardIndex
	}
	s.refuteFeedOutage(confirmation.Machine)
}

func (s *State) noteSilence(machine *Machine) {
	if !s.isVersion1Entry {
		machine.presentBoot = contact{machine.BootIndex, max(machine.presentBoot.heardIndex, s.watermark), Moment{s.index, s.Time()}, false}
	}
}

func (m *Machine) noteNewBoot(hasOutlivedContact bool) {
	if m.presentBoot.bootIndex == 0 {
		return
	}
	if m.presentBoot.end.Time-m.previousBoots[0].end.Time > outageWindow {
		m.previousBoots[1] = m.previousBoots[0]
	}
	m.presentBoot.hasOutlivedContact = hasOutlivedContact
	m.previousBoots[0], m.presentBoot = m.presentBoot, contact{}
}

// findFeedOutage returns the latest outage of over half of machines.
func (s *State) findFeedOutage(machines []region.MachineID) (feedOutage, bool) {
	var returned []contact
	for _, id := range machines {
		for _, previous := range s.machines[id].previousBoots {
			if previous.bootIndex != 0 && !previous.hasOutlivedContact {
				returned = append(returned, previous)
			}
		}
	}
	slices.SortFunc(returned, func(a, b contact) int {
		return cmp.Or(cmp.Compare(a.end.Index, b.end.Index), cmp.Compare(a.heardIndex, b.heardIndex))
	})
	majorityCount := len(machines)/2 + 1
	for ; len(returned) >= majorityCount; returned = returned[:len(returned)-1] {
		majority := returned[len(returned)-majorityCount:]
		if end := majority[majorityCount-1].end; end.Time-majority[0].end.Time <= outageWindow {
			earliest := slices.MinFunc(majority, func(a, b contact) int { return cmp.Compare(a.heardIndex, b.heardIndex) })
			return feedOutage{earliest.heardIndex, end}, true
		}
	}
	return feedOutage{}, false
}

// ListUnpoweredMachines returns the machines that are still charged, although the shared feed of a domain shows
// that they have lost power. It visits every machine.
func (s *State) ListUnpoweredMachines(domain region.DomainID) (unpowered []region.MachineID) {
	if !s.plan.Domains[domain].HasSharedFeed {
		return nil
	}
	machines := slices.Collect(target.Target{Kind: target.Domain, ID: uint32(domain)}.ListMachines(s.plan))
	machines = slices.DeleteFunc(machines, func(id region.MachineID) bool { return s.plan.Machines[id].IsRemoved })
	outage, isFound := s.findFeedOutage(machines)
	if !isFound {
		return nil
	}
	for _, id := range machines {
		machine := &s.machines[id]
		isInOldBoot := machine.BootIndex != 0 && machine.BootIndex <= outage.heardIndex && !machine.IsFenced
		isHeard := machine.Status.IsConfirmed() || machine.Registration > outage.end.Index
		if isInOldBoot && isHeard || outage.isSurvivedBy(machine.presentBoot) || slices.ContainsFunc(machine.previousBoots[:], outage.isSurvivedBy) {
			return nil
		}
		if isInOldBoot && !machine.IsUnpowered {
			unpowered = append(unpowered, id)
		}
	}
	return unpowered
}

func (s *State) applyFeedOutage(domain region.DomainID) {
	machines, draw := s.ListUnpoweredMachines(domain), s.GetDraw(domain)
	if len(machines) == 0 {
		return
	}
	for _, id := range machines {
		s.setUnpowered(id, true)
	}
	s.recordEvent(Event{
		Action: FeedOutageEvent, Target: target.Target{Kind: target.Domain, ID: uint32(domain)}.Format(s.plan),
		Detail:      fmt.Sprintf("frees %s W of %s", draw-s.GetDraw(domain), terminal.FormatQuantity(len(machines), "silent machine")),
		Attribution: Attribution{Actor: SystemActor, Reason: "most machines of the domain fell silent together and have rebooted"},
	})
}

func (s *State) setUnpowered(id region.MachineID, isUnpowered bool) {
	if s.machines[id].IsUnpowered != isUnpowered {
		s.updateMachine(id, func(machine *Machine) { machine.IsUnpowered = isUnpowered })
		s.changes.Unpowered = append(s.changes.Unpowered, id)
	}
}

// refuteFeedOutage charges a machine again that is heard in its old boot. Its grants have stayed open, so nothing is stopped.
func (s *State) refuteFeedOutage(id region.MachineID) {
	if !s.machines[id].IsUnpowered {
		return
	}
	domain := s.plan.Machines[id].Domain
	draw := s.GetDraw(domain)
	s.setUnpowered(id, false)
	s.recordEvent(Event{
		Action: FalseFeedAlarm, Target: target.Target{Kind: target.Machine, ID: uint32(id)}.Format(s.plan),
		Detail:      fmt.Sprintf("%s W are charged again, possibly above a budget; correct shared_feed in the manifest", s.GetDraw(domain)-draw),
		Attribution: Attribution{Actor: SystemActor, Reason: "the machine returned without a reboot"},
	})
}

func (c contact) encode() *lumenpb.MachineContact {
	if c == (contact{}) {
		return nil
	}
	return &lumenpb.MachineContact{
		BootIndex: uint64(c.bootIndex), HeardIndex: uint64(c.heardIndex), EndIndex: uint64(c.end.Index), EndTime: int64(c.end.Time),
		HasOutlivedContact: c.hasOutlivedContact,
	}
}

func decodeContact(message *lumenpb.MachineContact) contact {
	end := Moment{region.LedgerIndex(message.GetEndIndex()), time.Duration(message.GetEndTime())}
	return contact{region.LedgerIndex(message.GetBootIndex()), region.LedgerIndex(message.GetHeardIndex()), end, message.GetHasOutlivedContact()}
}
