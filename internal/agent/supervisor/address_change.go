package supervisor

import (
	"context"
	"fmt"

	"lumen.example/lumen.git/internal/agent/probe"
)

// hasFormerAddress reports whether the machine had another address at the launch. A caller's own address does not follow the machine's.
func (a *attempt) hasFormerAddress() bool {
	return a.record.Address.IsValid() && a.record.Address != a.supervisor.config.Address && !a.record.Caller.Address.IsValid()
}

// checkPresentAddress fails unless an instance with a former address accepts connections where discovery lists it (P5).
// An exec, notify or running probe does not show that.
func (a *attempt) checkPresentAddress(ctx context.Context) error {
	if !a.hasFormerAddress() {
		return nil
	}
	if endpoints := a.listEndpoints(); len(endpoints) > 0 {
		if probe.CheckTCP(ctx, endpoints[len(endpoints)-1], a.spec.Probe.Timeout) == nil {
			return nil
		}
	}
	return fmt.Errorf("it was launched with the address %s, and accepts no connection at the machine's present address %s; restart it with lumen retry --force",
		a.record.Address, a.supervisor.config.Address)
}
