package membership

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/agentclient"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/plan"
)

// maxCallsPerRound keeps a round near one second, so that a relay which has just booted waits no longer.
const maxCallsPerRound = 500

// TrustAudience is the ledger's trust, with the agents that must store it.
type TrustAudience struct {
	Trust pki.Trust
	Plan  *plan.Plan
	// Registrations is by machine, and 0 unless the machine is confirmed.
	Registrations []region.LedgerIndex
}

// TrustAnnouncer sends the trust to each agent process, since a new one may have lost its copy.
type TrustAnnouncer struct {
	mutex            sync.Mutex
	acknowledgements map[region.MachineID]acknowledgement
}

type acknowledgement struct{ trustIndex, registration region.LedgerIndex }

// ListUninformed returns the confirmed machines that have not acknowledged the trust.
func (a *TrustAnnouncer) ListUninformed(audience TrustAudience) (machines []region.MachineID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, registration := range audience.Registrations {
		if registration != 0 && a.acknowledgements[region.MachineID(id)] != (acknowledgement{audience.Trust.Index, registration}) {
			machines = append(machines, region.MachineID(id))
		}
	}
	return machines
}

// Announce has the trust forwarded, calls some of the machines that are still uninformed, and returns how many acknowledged. Relay
// candidates come first, because they admit other agents. The order is otherwise random, so that failing calls starve no other.
func (a *TrustAnnouncer) Announce(ctx context.Context, agents agentclient.Client, audience TrustAudience) (acknowledgedCount int, err error) {
	acknowledge := func(machine region.MachineID) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.acknowledgements == nil {
			a.acknowledgements = map[region.MachineID]acknowledgement{}
		}
		a.acknowledgements[machine] = acknowledgement{audience.Trust.Index, audience.Registrations[machine]}
		acknowledgedCount++
	}
	informed, err := forwardAnnouncement(ctx, agents, audience.Plan, announcement{Trust: &audience.Trust}, a.ListUninformed(audience))
	for _, machine := range informed {
		acknowledge(machine)
	}
	machines := a.ListUninformed(audience)
	if err != nil || len(machines) == 0 {
		return acknowledgedCount, err
	}
	body, err := json.Marshal(audience.Trust)
	if err != nil {
		return 0, err
	}
	var candidates, others []region.MachineID
	for _, i := range rand.Perm(len(machines)) {
		if machine := machines[i]; slices.Contains(audience.Plan.GetRelayGroup(machine).Candidates, machine) {
			candidates = append(candidates, machine)
		} else {
			others = append(others, machine)
		}
	}
	paceCalls(ctx, slices.Concat(candidates, others)[:min(len(machines), maxCallsPerRound)], func(machine region.MachineID) {
		if agents.Call(ctx, agentclient.Locate(audience.Plan, machine), http.MethodPut, "/v1/trust", body, &client.Receipt{}) == nil {
			acknowledge(machine)
		}
	})
	return acknowledgedCount, nil
}
