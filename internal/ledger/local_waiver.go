package ledger

import (
	"maps"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
	"lumen.example/lumen.git/internal/plan"
)

// LocalWaiver is WaivedByTimeout for an edge with machine scope, on some machines only. It needs Version3.
type LocalWaiver struct {
	Edge     plan.EdgeID
	Machines []region.MachineID
}

// waivedMachines has the sorted machines of each edge whose waiver is limited to them. It is never modified, so copies may share it.
type waivedMachines map[plan.EdgeID][]region.MachineID

// IsWaivedEverywhere reports whether an edge gates its dependent on no machine.
func (s *State) IsWaivedEverywhere(edge plan.EdgeID) bool {
	return s.waivers[edge] != NotWaived && s.waivedMachines[edge] == nil
}

// IsWaivedOn reports whether an edge does not gate its dependent on a machine.
func (s *State) IsWaivedOn(edge plan.EdgeID, machine region.MachineID) bool {
	if s.waivers[edge] == NotWaived {
		return false
	}
	_, isListed := slices.BinarySearch(s.waivedMachines[edge], machine)
	return isListed || s.IsWaivedEverywhere(edge)
}

func (s *State) applyLocalWaiver(waiver LocalWaiver) {
	if s.HasRules(Version3) && s.plan.Edges[waiver.Edge].MachineScope && s.AcceptsWaiver(Waiver{waiver.Edge, WaivedByTimeout}) {
		machines := slices.Concat(s.waivedMachines[waiver.Edge], waiver.Machines)
		slices.Sort(machines)
		s.limitWaiver(waiver.Edge, slices.Compact(machines))
	}
}

// limitWaiver makes an edge WaivedByTimeout on exactly machines.
func (s *State) limitWaiver(edge plan.EdgeID, machines []region.MachineID) {
	if len(machines) == 0 {
		s.setWaiver(edge, NotWaived)
		return
	}
	limits := waivedMachines{}
	maps.Copy(limits, s.waivedMachines)
	limits[edge], s.waivers[edge], s.waivedMachines = machines, WaivedByTimeout, limits
	s.changes.Waivers = append(s.changes.Waivers, edge)
}

// expireLocalWaivers follows a reboot. A timeout in another boot or on another machine says nothing about the dependencies in this one.
func (s *State) expireLocalWaivers(machine region.MachineID) {
	for _, edge := range slices.Sorted(maps.Keys(s.waivedMachines)) {
		if s.IsWaivedOn(edge, machine) {
			s.limitWaiver(edge, slices.DeleteFunc(slices.Clone(s.waivedMachines[edge]), func(other region.MachineID) bool { return other == machine }))
		}
	}
	for _, id := range s.plan.Machines[machine].Instances {
		for _, edge := range s.localEdges[s.plan.Instances[id].Service] {
			if s.waivers[edge] == WaivedByTimeout && s.IsWaivedEverywhere(edge) { // from before Version3
				s.setWaiver(edge, NotWaived)
			}
		}
	}
}

func (s *State) carryWaivedMachines(next *plan.Plan) (carried waivedMachines) {
	for edge, machines := range s.waivedMachines {
		if index := slices.Index(next.Edges, s.plan.Edges[edge]); index >= 0 {
			if carried == nil {
				carried = waivedMachines{}
			}
			carried[plan.EdgeID(index)] = machines
		}
	}
	return carried
}

func (w LocalWaiver) encode() *lumenpb.LocalWaiver {
	return &lumenpb.LocalWaiver{Edge: uint32(w.Edge), Machines: column.Convert[uint32](w.Machines)}
}

func decodeLocalWaivers(compiled *plan.Plan, messages []*lumenpb.LocalWaiver) (waivers []LocalWaiver, _ error) {
	for _, message := range messages {
		if int(message.Edge) >= len(compiled.Edges) || len(message.Machines) == 0 || !column.AreBelow(message.Machines, len(compiled.Machines)) {
			return nil, errOutsidePlan
		}
		waivers = append(waivers, LocalWaiver{plan.EdgeID(message.Edge), column.Convert[region.MachineID](message.Machines)})
	}
	return waivers, nil
}

func (w waivedMachines) encode() (messages []*lumenpb.LocalWaiver) {
	for _, edge := range slices.Sorted(maps.Keys(w)) {
		messages = append(messages, LocalWaiver{edge, w[edge]}.encode())
	}
	return messages
}

func decodeWaivedMachines(compiled *plan.Plan, messages []*lumenpb.LocalWaiver) (waivedMachines, error) {
	waivers, err := decodeLocalWaivers(compiled, messages)
	if len(waivers) == 0 {
		return nil, err
	}
	decoded := waivedMachines{}
	for _, waiver := range waivers {
		decoded[waiver.Edge] = waiver.Machines
	}
	return decoded, nil
}
