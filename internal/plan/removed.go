package plan

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// ListHostedInstances returns Machine.Instances followed by the machine's removed instances, which may
// still have open grants. The result aliases the plan.
func (p *Plan) ListHostedInstances(machine region.MachineID) []region.InstanceID {
	if hosted, hasRemoved := p.hostedInstances[machine]; hasRemoved {
		return hosted
	}
	return p.Machines[machine].Instances
}

// ListServiceInstances returns Service.Instances followed by the service's removed instances, and so is
// indexed by region.InstanceIndex. It needs Instances. The result aliases the plan.
func (p *Plan) ListServiceInstances(service region.ServiceID) []region.InstanceID {
	if instances, hasRemoved := p.serviceInstances[service]; hasRemoved {
		return instances
	}
	return p.Services[service].Instances
}

// FindServiceRow is FindService, but also finds a removed service.
func (p *Plan) FindServiceRow(name string) (region.ServiceID, bool) {
	id, found := p.serviceIDs[strings.ToLower(name)]
	return id, found
}

// IsRevoked reports whether a machine, which the plan need not have, is revoked.
func (p *Plan) IsRevoked(machine region.MachineID) bool {
	return int(machine) < len(p.Machines) && p.Machines[machine].IsRevoked
}

// CheckDescent fails if the plan gives another meaning or data directory to an ID that earlier has on machine, other than by
// reclaiming a row. Only a recovery from an outdated plan can cause that.
func (p *Plan) CheckDescent(earlier *Plan, machine region.MachineID) error {
	for _, id := range earlier.ListHostedInstances(machine) {
		service := earlier.GetServiceID(id)
		mayBeReclaimed := int(service) < len(p.Services) && p.Services[service].ReclaimedCount > earlier.Services[service].ReclaimedCount
		if !mayBeReclaimed && !p.HasSameInstance(earlier, id) {
			return fmt.Errorf("plan %s does not descend from plan %s: it lacks %s", p.Revision, earlier.Revision, earlier.FormatInstance(id))
		}
		staysDeclared := p.HasSameInstance(earlier, id) && !earlier.GetInstance(id).IsRemoved && !p.GetInstance(id).IsRemoved
		if staysDeclared && p.IsOfLaterEpoch(earlier) && !p.keepsDirectory(earlier, id) {
			return fmt.Errorf("plan %s does not descend from plan %s: it gives %s the data of another instance", p.Revision, earlier.Revision, earlier.FormatInstance(id))
		}
	}
	return nil
}

// keepsDirectory takes a row that both plans declare. An instance that a recovered ledger has added again has a new UID, and takes over the directory.
func (p *Plan) keepsDirectory(earlier *Plan, id region.InstanceID) bool {
	if earlier.HasUIDs() {
		return p.GetUID(id) == earlier.GetUID(id) || p.IsFirstPlacement(id) && earlier.IsFirstPlacement(id)
	}
	return slices.ContainsFunc(p.ListDirectoryUsers(id), func(user region.InstanceID) bool {
		return p.GetDirectoryOwner(user) == earlier.GetDirectoryOwner(id) && (p.OwnsUnlabeledDirectory(user) || p.IsFirstPlacement(id))
	})
}

// IsOfLaterEpoch reports whether a recovery of the ledger lies between earlier and the plan. It may have lost
// earlier, so equal values of LaunchChangeCount do not show equal launch fields.
func (p *Plan) IsOfLaterEpoch(earlier *Plan) bool {
	return p.BaseGeneration.Epoch() > earlier.BaseGeneration.Epoch()
}

// ComputeFetchWindow returns the time over which the agents spread their fetches of launch fields, which only ledger nodes may send.
func (p *Plan) ComputeFetchWindow(earlier *Plan, nodeCount int) time.Duration {
	const delayPerFetch = 2 * time.Millisecond // a node accepts 500 such connections a second
	fetchCount := min(max(0, p.CountNewLaunches(earlier)), len(p.Machines))
	if p.IsOfLaterEpoch(earlier) {
		fetchCount = len(p.Machines)
	}
	return delayPerFetch * time.Duration(fetchCount/max(1, nodeCount))
}

// CountNewLaunches returns the number of instances that earlier does not declare, or declares with other launch fields.
// Its cost grows with the services and the removed rows.
func (p *Plan) CountNewLaunches(earlier *Plan) (count int) {
	for id := range region.ServiceID(len(p.Services)) {
		count += p.CountServiceInstances(id)
		if int(id) >= len(earlier.Services) || earlier.Services[id].LaunchChangeCount != p.Services[id].LaunchChangeCount {
			continue
		}
		count -= earlier.CountServiceInstances(id)
		for offset := range int(p.Services[id].RemovedCount) {
			removed := p.GetInstanceID(id, region.InstanceIndex(p.CountServiceInstances(id)+offset))
			if int(removed) < earlier.CountInstances() && !earlier.GetInstance(removed).IsRemoved {
				count++
			}
		}
	}
	return count
}

// separateRemovedInstances shortens the list of a service to its declared instances.
func (p *Plan) separateRemovedInstances(id region.ServiceID) {
	service := &p.Services[id]
	if service.RemovedCount > 0 {
		p.serviceInstances[id] = service.Instances
		service.Instances = slices.Clip(service.Instances[:len(service.Instances)-int(service.RemovedCount)])
	}
}

// setMachineInstances takes the result of ListHostedInstances.
func (p *Plan) setMachineInstances(machine region.MachineID, hosted []region.InstanceID, declaredCount int) {
	p.Machines[machine].Instances = slices.Clip(hosted[:declaredCount])
	if declaredCount < len(hosted) {
		p.hostedInstances[machine] = hosted
	}
}
