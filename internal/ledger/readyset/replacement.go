package readyset

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
)

// CountReplacement adds (sign +1) or withdraws (sign -1) the ready record of a replacement. A change of its
// machine's confirmation is a withdrawal and an addition.
func (s *Set) CountReplacement(replacement plan.Replacement, isConfirmed bool, sign int32) {
	service := s.plan.GetServiceID(replacement.ID)
	counts := &s.services[service]
	counts.recorded += sign
	if !isConfirmed {
		return
	}
	counts.ready += sign
	ready := s.replacements[service]
	index, _ := slices.BinarySearchFunc(ready, replacement, plan.Replacement.Compare)
	switch {
	case sign > 0:
		s.replacements[service] = slices.Concat(ready[:index], []plan.Replacement{replacement}, ready[index:])
	case len(ready) == 1:
		delete(s.replacements, service)
	default:
		s.replacements[service] = slices.Concat(ready[:index], ready[index+1:])
	}
}

// mirrorReplacements takes the ready replacements of a service from set.
func (v *View) mirrorReplacements(set *Set, service region.ServiceID) {
	state, ready, hasRecords := &v.services[service], set.replacements[service], set.CountRecorded(service) > 0
	if !slices.Equal(state.replacements, ready) {
		state.replacements, state.replacementIndex, v.changeIndexes[service] = ready, v.index, v.index
	}
	if state.hasRecords != hasRecords {
		state.hasRecords, v.changeIndexes[service] = hasRecords, v.index
	}
}

// MirrorReplacements follows Mirror, and takes the replacements whose records or machines have changed.
func (v *View) MirrorReplacements(set *Set, ids []region.InstanceID) {
	v.setIndex(v.index)
	for _, id := range ids {
		service := v.plan.GetServiceID(id)
		v.mirrorReplacements(set, service)
		v.services[service].replacementIndex, v.changeIndexes[service] = v.index, v.index // also if the list has changed back
	}
}

// appendReplacements adds one list to Delta.Replacements.
func appendReplacements(numbers []uint32, replacements []plan.Replacement) []uint32 {
	numbers = append(numbers, uint32(len(replacements)))
	for _, replacement := range replacements {
		numbers = append(numbers, uint32(replacement.ID), uint32(replacement.Machine))
	}
	return numbers
}

// cutReplacements reverses appendReplacements for the first list of numbers.
func cutReplacements(numbers []uint32) (replacements []plan.Replacement, rest []uint32, isComplete bool) {
	if len(numbers) == 0 || int(numbers[0]) > (len(numbers)-1)/2 {
		return nil, nil, false
	}
	end := 1 + 2*int(numbers[0])
	for pair := range slices.Chunk(numbers[1:end], 2) {
		replacements = append(replacements, plan.Replacement{ID: region.InstanceID(pair[0]), Machine: region.MachineID(pair[1])})
	}
	return replacements, numbers[end:], true
}

// hasValidReplacements requires that the other columns of delta are well formed.
func (v *View) hasValidReplacements(delta *Delta) bool {
	numbers := delta.Replacements
	for row, position := range delta.Positions {
		if delta.Flags[row]&flagReplacements == 0 {
			continue
		}
		replacements, rest, isComplete := cutReplacements(numbers)
		isInvalid := func(r plan.Replacement) bool {
			return !v.plan.IsValidReplacement(r) || v.plan.GetServiceID(r.ID) != v.getServiceAt(int(position))
		}
		if !isComplete || slices.ContainsFunc(replacements, isInvalid) {
			return false
		}
		numbers = rest
	}
	return true
}

// ListReadyReplacements returns those of a service that count. The caller must not modify them.
func (s *Set) ListReadyReplacements(service region.ServiceID) []plan.Replacement {
	return s.replacements[service]
}
