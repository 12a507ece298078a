package supervisor

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/network/transport"
)

// Nothing shows the end of a caller that is not identified and omits --exited, such as a pod with hostNetwork that the
// policy of the third release has admitted. Only a later call can end it.

// ClaimAddress implements GatedRunner.
func (s *Supervisor) ClaimAddress(caller CallerRecord) {
	isHostAddress := s.isHostAddress(caller.Address)
	isDisplaced := func(earlier CallerRecord) bool {
		if earlier.ID == "" || earlier.isSameCaller(caller) || earlier.isIdentified() || cmp.Or(earlier.Address, s.config.Address) != cmp.Or(caller.Address, s.config.Address) {
			return false
		}
		if isHostAddress {
			return s.hasTakenHostPort(caller, earlier)
		}
		// Another address belongs to one pod at a time. Callers with disjoint ports may instead be two services of one guest.
		ports, earlierPorts := s.listCallerPorts(caller), s.listCallerPorts(earlier)
		return len(ports) == 0 || len(earlierPorts) == 0 || slices.ContainsFunc(earlierPorts, func(port uint16) bool { return slices.Contains(ports, port) })
	}
	s.updateCallers(func() { s.endCallers(isDisplaced) })
}

func (s *Supervisor) isHostAddress(address netip.Addr) bool {
	return !address.IsValid() || address == s.config.Address || transport.MayHaveAddress(address)
}

// hasTakenHostPort reports whether a scheduler has assigned the port of earlier again: to a pod, or as a port that the plan does not declare.
func (s *Supervisor) hasTakenHostPort(caller, earlier CallerRecord) bool {
	isDynamic := !strings.EqualFold(earlier.Service, caller.Service) && !slices.Contains(s.listCallerPorts(CallerRecord{Service: earlier.Service}), earlier.Port)
	return caller.Port != 0 && earlier.Port == caller.Port && (caller.Cgroup != "" || isDynamic)
}

// listCallerPorts returns the ports at which caller may serve or be probed.
func (s *Supervisor) listCallerPorts(caller CallerRecord) []uint16 {
	ports := []uint16{caller.Port}
	for _, spec := range s.getSpecs() {
		if strings.EqualFold(spec.ServiceName, caller.Service) {
			ports = append(ports, cmp.Or(caller.Port, spec.Port), spec.Probe.Port)
		}
	}
	return slices.DeleteFunc(ports, func(port uint16) bool { return port == 0 })
}

// replaceUnidentifiedCallers gives each spare caller the failing instance of the oldest unidentified caller before it.
// A spare caller that is unidentified too must first pass the probe.
func (s *Supervisor) replaceUnidentifiedCallers() {
	getCallOrder := func(row region.InstanceState) int { // that of a grant is the first
		return slices.IndexFunc(s.bindings.passed, s.getRowCaller(row).isSameCaller)
	}
	failingRows := slices.DeleteFunc(slices.Clone(s.bindings.rows), func(row region.InstanceState) bool {
		former := s.getRowCaller(row)
		isFailing := row.Phase == region.PhaseUnobserved || row.Phase.IsOpen() && !row.Phase.IsReady()
		return !isFailing || row.Instance.IsReplacement() || former.ID == "" || former.isIdentified()
	})
	slices.SortStableFunc(failingRows, func(a, b region.InstanceState) int { return getCallOrder(a) - getCallOrder(b) })
	var successors []CallerRecord // a grant closes before its successor gets the instance
	candidatesByInstance := map[region.InstanceID][]CallerRecord{}
	for _, row := range failingRows {
		candidates := slices.DeleteFunc(s.listSpareCallers(s.getRowCaller(row).Service), func(spare CallerRecord) bool {
			isLater := slices.Index(s.bindings.passed, spare) > getCallOrder(row) && !s.hasOpenGrant(spare)
			return !isLater && !spare.isIdentified() || slices.Contains(successors, spare) || !s.fitsRow(row.Instance, spare)
		})
		index := slices.IndexFunc(candidates, func(spare CallerRecord) bool {
			return spare.isIdentified() || s.hasPassedAsSuccessor(row.Instance, spare)
		})
		if index >= 0 {
			successors = append(successors, candidates[index])
			s.transferRow(row, candidates[index])
		}
		if index < 0 || row.Phase.IsOpen() && !candidates[index].isIdentified() { // the result counts until the grant has closed
			candidatesByInstance[row.Instance] = candidates
		}
	}
	s.setSuccessorCandidates(candidatesByInstance)
}

func (s *Supervisor) hasOpenGrant(caller CallerRecord) bool {
	return slices.ContainsFunc(s.listGrantedAttempts(), func(a *attempt) bool { return a.gated.latest.isSameCaller(caller) })
}

// transferRow keeps the former caller as a spare one only if it may still be starting. Another program may get its endpoint (P5).
func (s *Supervisor) transferRow(row region.InstanceState, successor CallerRecord) {
	if a := s.attempts[row.Instance]; a != nil && row.Phase.IsOpen() {
		if !row.Phase.IsUnready() {
			s.keepGrantedCaller(a)
		}
		s.promoteCaller(successor) // a later caller, which may have ended, would get the free instance
		a.gated.exited.set()
		return
	}
	if o := s.observations[row.Instance]; o != nil && o.attempt.gated.hasLostReadiness {
		s.bindings.passed = slices.DeleteFunc(s.bindings.passed, o.attempt.gated.latest.isSameCaller)
	}
	s.observedCallers[row.Instance] = successor
	s.noteCalledTarget(s.getSpecs()[row.Instance], successor)
}
