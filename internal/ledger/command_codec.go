package ledger

import (
	"errors"
	"fmt"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/lumenpb"
)

// maxBootIDLength bounds what an agent can store in the ledger. The kernel's IDs have 36 bytes.
const maxBootIDLength = 128

var errColumnLength = errors.New("columns differ in length")

// allocateInstanceStates returns nil for a capacity of 0, which keeps the field off the wire.
func allocateInstanceStates(capacity int) *lumenpb.InstanceStates {
	if capacity == 0 {
		return nil
	}
	return &lumenpb.InstanceStates{Instances: make([]uint32, 0, capacity), Generations: make([]uint32, 0, capacity), Phases: make([]byte, 0, capacity)}
}

func appendInstanceStates(message *lumenpb.InstanceStates, states []region.InstanceState) *lumenpb.InstanceStates {
	for _, state := range states {
		message.Instances = append(message.Instances, uint32(state.Instance))
		message.Generations = append(message.Generations, uint32(state.Generation))
		message.Phases = append(message.Phases, byte(state.Phase))
	}
	return message
}

// EncodeInstanceStates converts states to their wire form.
func EncodeInstanceStates(states []region.InstanceState) *lumenpb.InstanceStates {
	return appendInstanceStates(allocateInstanceStates(len(states)), states)
}

// DecodeInstanceStates reverses EncodeInstanceStates. It does not check IDs against a plan.
func DecodeInstanceStates(message *lumenpb.InstanceStates) ([]region.InstanceState, error) {
	count := len(message.GetInstances())
	if !column.HaveLength(count, len(message.GetGenerations()), len(message.GetPhases())) {
		return nil, fmt.Errorf("decode instance states: %w", errColumnLength)
	}
	if count == 0 {
		return nil, nil
	}
	states := make([]region.InstanceState, count)
	for i := range states {
		state := &states[i]
		state.Instance = region.InstanceID(message.Instances[i])
		state.Generation = region.Generation(message.Generations[i])
		state.Phase = region.Phase(message.Phases[i])
		if !state.Phase.IsValid() {
			return nil, fmt.Errorf("decode instance states: instance %d has unknown phase %d", state.Instance, state.Phase)
		}
	}
	return states, nil
}

// EncodeRegistrations converts registrations to their wire form.
func EncodeRegistrations(registrations []Registration) []*lumenpb.Registration {
	return column.Map(registrations, func(registration Registration) *lumenpb.Registration {
		return &lumenpb.Registration{
			Machine:       uint32(registration.Machine),
			Previous:      uint64(registration.Previous),
			BootId:        string(registration.BootID),
			Nonce:         uint64(registration.Nonce),
			Inventory:     EncodeInstanceStates(registration.Inventory),
			HasPassedGate: registration.HasPassedGate,

			HasOutlivedContact: registration.HasOutlivedContact,
			StoppedBootId:      string(registration.StoppedBootID),
		}
	})
}

// DecodeRegistrations reverses EncodeRegistrations for a plan with machineCount machines.
func DecodeRegistrations(messages []*lumenpb.Registration, machineCount int) ([]Registration, error) {
	var registrations []Registration
	for _, message := range messages {
		bootIDLength := max(len(message.BootId), len(message.StoppedBootId))
		if int(message.Machine) >= machineCount || bootIDLength > maxBootIDLength {
			return nil, fmt.Errorf("decode registration: machine %d of %d, or boot ID of %d bytes, is out of range",
				message.Machine, machineCount, bootIDLength)
		}
		inventory, err := DecodeInstanceStates(message.Inventory)
		if err != nil {
			return nil, err
		}
		registrations = append(registrations, Registration{
			Machine:       region.MachineID(message.Machine),
			Previous:      region.LedgerIndex(message.Previous),
			BootID:        region.BootID(message.BootId),
			Nonce:         region.Nonce(message.Nonce),
			Inventory:     inventory,
			HasPassedGate: message.HasPassedGate,

			HasOutlivedContact: message.HasOutlivedContact,
			StoppedBootID:      region.BootID(message.StoppedBootId),
		})
	}
	return registrations, nil
}

// EncodeReports converts the reports within rows to their wire form.
func EncodeReports[Row any](rows []Row, getReport func(*Row) *Report) *lumenpb.Reports {
	count, stateCount := len(rows), 0
	for i := range rows {
		stateCount += len(getReport(&rows[i]).Instances)
	}
	message := &lumenpb.Reports{
		Machines: make([]uint32, count), Registrations: make([]uint64, count), Sequences: make([]uint64, count),
		InstanceCounts: make([]uint32, count), Instances: allocateInstanceStates(stateCount),
	}
	for i := range rows {
		report := getReport(&rows[i])
		if report.IsAtGate {
			message.AtGatePositions = append(message.AtGatePositions, uint32(i))
		}
		if report.Callers != nil {
			message.Callers = append(message.Callers, report.Callers.encode(i))
		}
		message.Machines[i], message.Registrations[i] = uint32(report.Machine), uint64(report.Registration)
		message.Sequences[i], message.InstanceCounts[i] = uint64(report.Sequence), uint32(len(report.Instances))
		appendInstanceStates(message.Instances, report.Instances)
	}
	return message
}

// DecodeReports reverses EncodeReports for a plan with machineCount machines.
func DecodeReports(message *lumenpb.Reports, machineCount int) ([]Report, error) {
	count := len(message.GetMachines())
	if count == 0 {
		return nil, nil
	}
	if !column.HaveLength(count, len(message.Registrations), len(message.Sequences), len(message.InstanceCounts)) ||
		!column.AreBelow(message.AtGatePositions, count) {
		return nil, fmt.Errorf("decode reports: %w", errColumnLength)
	}
	if !column.AreBelow(message.Machines, machineCount) {
		return nil, fmt.Errorf("decode reports: a machine ID exceeds the plan's %d machines", machineCount)
	}
	states, err := DecodeInstanceStates(message.Instances)
	if err != nil {
		return nil, err
	}
	reports := make([]Report, count)
	for i, stateCount := range message.InstanceCounts {
		if int(stateCount) > len(states) {
			return nil, fmt.Errorf("decode reports: %w", errColumnLength)
		}
		reports[i] = Report{
			Machine:      region.MachineID(message.Machines[i]),
			Registration: region.LedgerIndex(message.Registrations[i]),
			Sequence:     region.Sequence(message.Sequences[i]),
			Instances:    states[:stateCount:stateCount],
		}
		states = states[stateCount:]
	}
	for _, position := range message.AtGatePositions {
		reports[position].IsAtGate = true
	}
	for _, encoded := range message.Callers {
		callers, err := decodeCallers(encoded, count)
		if err != nil {
			return nil, fmt.Errorf("decode the callers of a report: %w", err)
		}
		reports[encoded.Position].Callers = callers
	}
	return reports, nil
}
