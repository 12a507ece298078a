package agent

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/feed"
)

// keptGrantTimeout bounds the time for which a grant that cannot be launched holds its power and its start limits. The machine
// of a late agent is usually confirmed again by then, and a returned grant would take three entries and enlarge the next wave.
const keptGrantTimeout time.Duration = feed.MachineTimeout

// awaitsSuspendedMachines reports whether to keep the grant of an instance whose gate is closed.
func (c *Core) awaitsSuspendedMachines(now clock.Instant, id region.InstanceID) bool {
	local := c.grants[id]
	if local.suspensionTime == 0 {
		local.suspensionTime = now
		c.grants[id] = local
	}
	return now.Sub(local.suspensionTime) < keptGrantTimeout && c.view.AreHardDependenciesRecorded(id, c.config.Machine)
}
