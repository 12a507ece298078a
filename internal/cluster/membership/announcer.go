package membership

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
)

// Announcer sends the membership to agents, and remembers which of them store it.
type Announcer struct {
	Caller

	mutex         sync.Mutex
	announced     client.Membership
	isInformed    map[region.MachineID]bool
	registrations map[region.MachineID]region.LedgerIndex
}

// NoteRegistration forgets the acknowledgement of an earlier agent process, since a new one may have lost its copy.
func (a *Announcer) NoteRegistration(machine region.MachineID, registration region.LedgerIndex) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.registrations == nil {
		a.registrations = map[region.MachineID]region.LedgerIndex{}
	}
	if a.registrations[machine] != registration {
		a.registrations[machine] = registration
		delete(a.isInformed, machine)
	}
}

// IsInformed reports whether machine has acknowledged membership.
func (a *Announcer) IsInformed(machine region.MachineID, membership client.Membership) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isInformed[machine] && !membership.IsNewerThan(a.announced)
}

// Announce has membership forwarded to the confirmed machines, and then calls once each of the others, and each
// silent one. Calls of Announce must not overlap.
func (a *Announcer) Announce(ctx context.Context, membership client.Membership, silent, confirmed []region.MachineID) error {
	body, err := json.Marshal(membership)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	if membership.IsNewerThan(a.announced) {
		a.announced, a.isInformed = membership, map[region.MachineID]bool{}
	}
	a.mutex.Unlock()
	informed, err := forwardAnnouncement(ctx, a.newAgentClient(), a.Plan, announcement{Membership: &membership}, confirmed)
	if err != nil {
		return err
	}
	for _, machine := range informed {
		a.noteInformed(machine)
	}
	remaining := slices.DeleteFunc(slices.Clone(confirmed), func(machine region.MachineID) bool { return a.IsInformed(machine, membership) })
	a.callMachines(ctx, slices.Concat(silent, remaining), http.MethodPut, body, func(machine region.MachineID, _ client.Membership) { a.noteInformed(machine) })
	return nil
}

func (a *Announcer) noteInformed(machine region.MachineID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isInformed[machine] = true
}
