package server

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
)

const (
	// The interval between two polls grows with the region, up to maxPollInterval. More frequent ones slow down the agents that boot.
	pollIntervalPerMachine = 250 * time.Microsecond
	maxPollInterval        = feed.HeartbeatInterval / 2
	// maxPolledMachines limits the polls to 10,000 machines a second. A larger region has none.
	maxPolledMachines = 5000
)

// polling asks all machines for a heartbeat after a reboot. The rebooted machine gets no grant until they
// have been heard, which would otherwise take up to two heartbeat intervals (journal/first-grants.md).
type polling struct {
	newestBootIndex region.LedgerIndex
	pollIndex       region.LedgerIndex
	nextPollTime    clock.Instant
}

func (s *ledgerSource) noteBoots(machines []region.MachineID) {
	for _, id := range machines {
		s.newestBootIndex = max(s.newestBootIndex, s.state.GetMachine(id).BootIndex)
	}
}

// GetPollIndex implements feed.Source. The leader's sweeps call for a Flush until the watermark has passed the boots.
func (s *ledgerSource) GetPollIndex(now clock.Instant) region.LedgerIndex {
	machineCount := len(s.state.Plan().Machines)
	interval := min(pollIntervalPerMachine*time.Duration(machineCount), maxPollInterval)
	if s.newestBootIndex > max(s.pollIndex, s.state.Watermark()) && now >= s.nextPollTime && machineCount < maxPolledMachines {
		s.pollIndex, s.nextPollTime = s.newestBootIndex, now.Add(interval)
	}
	return s.pollIndex
}
