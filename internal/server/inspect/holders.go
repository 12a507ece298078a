package inspect

import (
	"cmp"
	"iter"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/parallel"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxHolders bounds Cause.Holders.
const maxHolders = 3 * int(holderStateCount)

// holderState orders holders by how much an operator can gain from them.
type holderState uint8

const (
	holderSilent holderState = iota
	holderSlow
	holderStarting
	holderPreparing
	holderRunning
	holderStateCount
)

var holderStateNames = [holderStateCount]string{"silent", "slow", "starting", "preparing", "running"}

// holding sums the grants of one silent machine, or of one service in one state.
type holding struct {
	state    holderState
	instance region.InstanceID // one of them
	count    int
	watts    region.Milliwatts
}

// listHolders returns nil for a blocker that is no budget or start limit.
func (d *Diagnosis) listHolders(found blockerKey) []client.Holder {
	isStarting := func(id region.InstanceID) bool {
		return d.state.GetInstance(id).Phase == region.PhaseStarting || d.state.IsPreparing(id)
	}
	switch found.kind {
	case budget, shortage, strandedPower, reservation:
		return d.sumHoldings(target.Target{Kind: target.Domain, ID: found.subject}, func(id region.InstanceID) bool {
			return d.state.GetInstance(id).Phase.IsOpen() || d.state.IsPreparing(id) || d.draws.GetInstanceDraw(id) > 0
		})
	case machineLimit:
		return d.sumHoldings(target.Target{Kind: target.Machine, ID: found.subject}, isStarting)
	case serviceLimit:
		return d.sumHoldings(target.Target{Kind: target.Service, ID: found.subject}, isStarting)
	case dependentLimit, dependentLoad:
		limit := manifest.NewDependentLimitID(region.ServiceID(found.subject), found.kind == dependentLoad)
		return d.sumHoldings(target.Target{}, func(id region.InstanceID) bool {
			return (isStarting(id) || limit.IsHeldIn(d.state.GetInstance(id).Phase)) && slices.Contains(d.state.ListDependentLimits(d.state.GetPlacement(id).Service), limit)
		})
	default:
		return nil
	}
}

func (h *holding) add(other holding) {
	*h = holding{other.state, max(h.instance, other.instance), h.count + other.count, h.watts + other.watts}
}

// sumDeclaredHoldings returns a row for each state of each service and for each machine. Most are empty.
func (d *Diagnosis) sumDeclaredHoldings(scope target.Target, holds func(region.InstanceID) bool) []holding {
	machineCount := len(d.plan.Machines)
	holdings := make([]holding, machineCount+int(holderStateCount)*len(d.plan.Services))
	sumShard := func(lists iter.Seq[[]region.InstanceID]) []holding {
		byMachine := make([]holding, machineCount)
		for instances := range lists {
			for id := range ledger.PrefetchMachines(d.state, instances, byMachine) {
				if !holds(id) {
					continue
				}
				placement, state := &d.plan.Instances[id], d.getHolderState(id)
				sum := &byMachine[placement.Machine]
				if state != holderSilent {
					sum = &holdings[machineCount+int(holderStateCount)*int(placement.Service)+int(state)]
				}
				sum.add(holding{state, id, 1, d.getCharge(id)})
			}
		}
		return byMachine
	}
	for _, byMachine := range parallel.Map(d.splitInstances(scope), sumShard) {
		for id, sum := range byMachine {
			holdings[id].add(sum)
		}
	}
	return holdings
}

func (d *Diagnosis) sumHoldings(scope target.Target, holds func(region.InstanceID) bool) []client.Holder {
	holdings := slices.DeleteFunc(d.sumDeclaredHoldings(scope, holds), func(sum holding) bool { return sum.count == 0 })
	for _, id := range d.state.ListReplacements() {
		placement := d.state.GetPlacement(id)
		if scope.Contains(d.plan, placement) && holds(id) {
			holdings = append(holdings, holding{d.getHolderState(id), id, 1, d.state.GetInstanceDraw(id)})
		}
	}
	slices.SortFunc(holdings, func(a, b holding) int {
		return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(b.watts, a.watts), cmp.Compare(a.instance, b.instance))
	})
	// Each state keeps a row, so that many silent machines do not hide the services.
	var stateCounts [holderStateCount]int
	holdings = slices.DeleteFunc(holdings, func(sum holding) bool {
		stateCounts[sum.state]++
		return len(holdings) > maxHolders && stateCounts[sum.state] > maxHolders/int(holderStateCount)
	})
	return column.Map(holdings, d.describeHolding)
}

func (d *Diagnosis) getHolderState(id region.InstanceID) holderState {
	switch {
	case !d.state.ReadySet().IsConfirmed(d.state.GetPlacement(id).Machine):
		return holderSilent
	case d.state.IsPreparing(id):
		return holderPreparing
	case d.isSlow(id):
		return holderSlow
	case d.state.GetInstance(id).Phase.DrawsStartWatts():
		return holderStarting
	default:
		return holderRunning
	}
}

func (d *Diagnosis) describeHolding(sum holding) client.Holder {
	holder := client.Holder{InstanceCount: sum.count, Watts: sum.watts.Watts(), State: holderStateNames[sum.state]}
	switch placement := d.state.GetPlacement(sum.instance); {
	case sum.state == holderSilent && !sum.instance.IsReplacement():
		holder.Subject = d.describeSubject(target.Machine, uint32(placement.Machine))
	case sum.count == 1:
		holder.Subject = d.describeSubject(target.Instance, uint32(sum.instance))
	default:
		holder.Subject = d.describeSubject(target.Service, uint32(placement.Service))
	}
	return holder
}
