package simulation

import (
	"time"

	"lumen.example/lumen.git/internal/server/coordinator"
)

// fenceQueryDuration is that of fence_ipmilan with a controller that answers.
const fenceQueryDuration = 200 * time.Millisecond

// beginFenceQueries models a working fence agent, which reads a machine as off until it has booted.
func (s *simulator) beginFenceQueries(asker *coordinator.Coordinator) {
	for _, query := range asker.TakeFenceQueries() {
		isOff := true
		for id := range query.Target.ListMachines(s.plan) {
			isOff = isOff && s.machines[id].bootID == ""
		}
		s.scheduleEvent(fenceQueryDuration, func() {
			if s.getReceiver() == asker {
				asker.ReceiveFenceAnswer(s.now, query, isOff)
			}
		})
	}
}
