package membership

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
)

// Announcer sends the membership to agents, and remembers which of them store it.
type Announcer struct {
	Caller

	mutex      sync.Mutex
	announced  client.Membership
	isInformed map[region.MachineID]bool
}

// IsInformed reports whether machine has acknowledged membership.
func (a *Announcer) IsInformed(machine region.MachineID, membership client.Membership) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isInformed[machine] && !membership.IsNewerThan(a.announced)
}

// Announce calls each of machines once. Calls of Announce must not overlap.
func (a *Announcer) Announce(ctx context.Context, membership client.Membership, machines []region.MachineID) error {
	body, err := json.Marshal(membership)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	if membership.IsNewerThan(a.announced) {
		a.announced, a.isInformed = membership, map[region.MachineID]bool{}
	}
	a.mutex.Unlock()
	a.callMachines(ctx, machines, http.MethodPut, body, func(machine region.MachineID, _ client.Membership) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.isInformed[machine] = true
	})
	return nil
}
