package plan

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
)

// LostMove says that a plan version which lumen recover has lost puts an instance of the recovered plan on another host.
type LostMove struct {
	Instance    region.InstanceID
	MachineName string
}

// ListLostMoves returns the instances with data that a rollback from lost to recovered would return to another host.
func ListLostMoves(recovered, lost *Plan) (moves []LostMove, _ error) {
	successor := NewSuccessor(lost, 0)
	successor.Restore(recovered)
	restored, err := successor.Build()
	if err != nil {
		return nil, fmt.Errorf("compare plan version %d with version %d: %w", recovered.Revision.Version(), lost.Revision.Version(), err)
	}
	for _, id := range ListAddedInstances(lost, restored) { // a removed instance may still run too
		from, to := restored.Instances[FindFormerRow(lost, restored, id)], restored.Instances[id]
		if service, _ := recovered.FindService(restored.Services[to.Service].Name); !restored.IsSameHost(from.Machine, to.Machine) && recovered.Services[service].MayHaveData() {
			moves = append(moves, LostMove{recovered.GetInstanceID(service, to.Index), restored.Machines[from.Machine].Name})
		}
	}
	return moves, nil
}
