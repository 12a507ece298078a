package agent

import (
	"testing"
	"time"

	"lumen.example/lumen.git/internal/agent/discovery"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
)

// P3: after a handover the normal scheduler may start the instance, so a launch that was delayed must not.
func TestDelayedLaunchIsRefusedAfterAHandover(t *testing.T) {
	a := newTestAgent(t)
	a.expectLaunches(a.buildUpdate(1), 1)
	a.view.RecordProof(clock.Now().Add(time.Hour))
	p, grant := &process{machine: 1, store: discovery.NewStore()}, region.Grant{Instance: app, Generation: 1}
	p.store.Attach(a.view)
	for _, isHandedOver := range []bool{false, true} {
		p.gate.isOpen.Store(isHandedOver)
		if actual := p.isLaunchBlocked(grant); actual != isHandedOver {
			t.Errorf("isLaunchBlocked() = %t with isHandedOver=%t", actual, isHandedOver)
		}
	}
}
