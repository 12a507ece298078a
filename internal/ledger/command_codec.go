package ledger

import (
	"errors"
	"fmt"

	"lumen/internal/column"
	"lumen/internal/lumenpb"
	"lumen/internal/region"
)

// maxBootIDLength bounds what an agent can store in the ledger. The kernel's IDs have 36 bytes.
const maxBootIDLength = 128

var errColumnLength = errors.New("columns differ in length")

func appendInstanceStates(message *lumenpb.InstanceStates, states []region.InstanceState) *lumenpb.InstanceStates {
	if count := len(states); message == nil && count > 0 {
		message = &lumenpb.InstanceStates{Instances: make([]uint32, 0, count), Generations: make([]uint32, 0, count), Phases: make([]byte, 0, count)}
	}
	for _, state := range states {
		message.Instances = append(message.Instances, uint32(state.Instance))
		message.Generations = append(message.Generations, uint32(state.Generation))
		message.Phases = append(message.Phases, byte(state.Phase))
	}
	return message
}

// EncodeInstanceStates converts states to their wire form.
func EncodeInstanceStates(states []region.InstanceState) *lumenpb.InstanceStates {
	return appendInstanceStates(nil, states)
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
		}
	})
}

// DecodeRegistrations reverses EncodeRegistrations for a plan with machineCount machines.
func DecodeRegistrations(messages []*lumenpb.Registration, machineCount int) ([]Registration, error) {
	var registrations []Registration
	for _, message := range messages {
		if int(message.Machine) >= machineCount || len(message.BootId) > maxBootIDLength {
			return nil, fmt.Errorf("decode registration: machine %d of %d, or boot ID of %d bytes, is out of range",
				message.Machine, machineCount, len(message.BootId))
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
		})
	}
	return registrations, nil
}

// AppendReport adds a report to the wire form of a list of reports.
func AppendReport(message *lumenpb.Reports, report *Report) {
	if report.IsAtGate {
		message.AtGatePositions = append(message.AtGatePositions, uint32(len(message.Machines)))
	}
	message.Machines = append(message.Machines, uint32(report.Machine))
	message.Registrations = append(message.Registrations, uint64(report.Registration))
	message.Sequences = append(message.Sequences, uint64(report.Sequence))
	message.InstanceCounts = append(message.InstanceCounts, uint32(len(report.Instances)))
	message.Instances = appendInstanceStates(message.Instances, report.Instances)
}

// DecodeReports reverses AppendReport for a plan with machineCount machines.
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
	return reports, nil
}
