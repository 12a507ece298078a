package supervisor

import (
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// maxSpareCallers bounds the callers of one service that are kept without an instance. One that is not identified may never report its exit.
const maxSpareCallers = 128

// callerBindings gives the declared gated instances behind the open gate their callers.
//
// Invariant: an identified caller keeps its instance until it ends or the plan removes that, whatever its probe says
// (journal/caller-identity.md). Pods come before the plan follows, so a caller without an instance is kept as a spare one.
type callerBindings struct {
	passed     []CallerRecord         // oldest first
	rows       []region.InstanceState // the argument of MatchCallers
	hasRows    bool
	isShadowed map[region.InstanceID]bool
	// calledTargets have had a caller whose end the kernel shows. After that end, whatever answers there is another program.
	calledTargets   []probeTarget
	scriptListeners []scriptListener
	successorProbes map[region.InstanceID]*successorProbe
	isWatching      bool // see startWatchingCallers
}

// probeTarget is what the instances share that one process could answer for. Service is in lower case.
type probeTarget struct {
	Service string `json:"service"`
	Port    uint16 `json:"port"`
}

func (s *Spec) getProbeTarget() probeTarget {
	return probeTarget{strings.ToLower(s.ServiceName), s.Port}
}

// MatchCallers implements GatedRunner.
func (s *Supervisor) MatchCallers(rows []region.InstanceState) {
	s.updateCallers(func() { s.bindings.rows, s.bindings.hasRows = rows, true })
}

// updateCallers runs update under the mutex, gives the free instances callers, and restarts the observations that this affects.
func (s *Supervisor) updateCallers(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	formerCallers, wasShadowed := maps.Clone(s.observedCallers), s.bindings.isShadowed
	update()
	s.removeEndedCallers()
	if s.bindings.hasRows {
		s.keepCallersOfRemovedRows()
		s.assignCallers()
		s.replaceUnidentifiedCallers()
		s.bindings.isShadowed = s.findShadowedRows()
	}
	s.saveObservedCallers()
	s.startWatchingCallers()
	for _, id := range slices.Collect(maps.Keys(s.observations)) {
		if formerCallers[id] != s.observedCallers[id] || wasShadowed[id] != s.bindings.isShadowed[id] {
			s.observations[id].cancel()
			s.startObservation(id)
		}
	}
}

// getRowCaller returns the caller that an instance stands for, or the zero value.
func (s *Supervisor) getRowCaller(row region.InstanceState) CallerRecord {
	if a := s.attempts[row.Instance]; a != nil && row.Phase.IsOpen() {
		return a.gated.latest
	}
	return s.observedCallers[row.Instance]
}

// promoteCaller makes caller the newest, which gets the next free instance.
func (s *Supervisor) promoteCaller(caller CallerRecord) {
	s.bindings.passed = append(slices.DeleteFunc(s.bindings.passed, caller.isSameCaller), caller)
	if spares := s.listSpareCallers(caller.Service); len(spares) > maxSpareCallers {
		s.bindings.passed = slices.DeleteFunc(s.bindings.passed, spares[len(spares)-1].isSameCaller)
	}
}

// keepGrantedCaller adds the caller of a grant as the oldest, unless it is known to have ended.
func (s *Supervisor) keepGrantedCaller(a *attempt) {
	caller := a.gated.latest
	if caller.ID != "" && !hasFired(a.finished) && !a.isRestoredClosed && !hasFired(a.gated.exited) && !s.hasEnded(caller) &&
		!slices.ContainsFunc(s.bindings.passed, caller.isSameCaller) {
		s.bindings.passed = slices.Insert(s.bindings.passed, 0, caller)
	}
}

// keepCallersOfRemovedRows covers a scale-down, in which the plan removes the last instance whichever pod has ended.
func (s *Supervisor) keepCallersOfRemovedRows() {
	for id, a := range s.attempts {
		if !id.IsReplacement() && !slices.ContainsFunc(s.bindings.rows, func(row region.InstanceState) bool { return row.Instance == id }) {
			s.keepGrantedCaller(a)
		}
	}
}

// listSpareCallers returns the callers of a service that no instance stands for, newest first.
func (s *Supervisor) listSpareCallers(service string) (spares []CallerRecord) {
	var used []CallerRecord
	for _, row := range s.bindings.rows {
		if caller := s.getRowCaller(row); strings.EqualFold(caller.Service, service) {
			used = append(used, caller)
		}
	}
	for _, caller := range slices.Backward(s.bindings.passed) {
		if strings.EqualFold(caller.Service, service) && !slices.ContainsFunc(used, caller.isSameCaller) {
			spares = append(spares, caller)
		}
	}
	return spares
}

// assignCallers lets each instance keep its caller if it can, and fills the others: first with callers that name their port.
func (s *Supervisor) assignCallers() {
	former, specs := s.observedCallers, s.getSpecs()
	s.observedCallers = map[region.InstanceID]CallerRecord{}
	for _, isPreferred := range []func(region.InstanceID, CallerRecord) bool{
		func(id region.InstanceID, caller CallerRecord) bool { return former[id].isSameCaller(caller) },
		func(id region.InstanceID, caller CallerRecord) bool { return caller.Port == specs[id].Port },
		func(region.InstanceID, CallerRecord) bool { return true },
	} {
		for _, row := range s.bindings.rows {
			id := row.Instance
			if _, hasCaller := s.observedCallers[id]; hasCaller || row.Phase.IsOpen() {
				continue
			}
			for _, caller := range s.listSpareCallers(specs[id].ServiceName) {
				if isPreferred(id, caller) && s.fitsRow(id, caller) {
					s.observedCallers[id] = caller
					s.noteCalledTarget(specs[id], caller)
					break
				}
			}
		}
	}
}

// fitsRow is false if the probe of another instance reaches the same process. An unidentified caller may have ended
// without a notice, and the other would count twice (P1).
func (s *Supervisor) fitsRow(id region.InstanceID, caller CallerRecord) bool {
	spec := s.getSpecs()[id]
	if !manifest.FitsCallerPort(spec.Port, caller.Port) || !caller.HostPorts.FitsPort(spec.Port) || !spec.FitsOwnerKind(caller.OwnerKind) {
		return false
	}
	if caller.isIdentified() || spec.hasProbeVariable("LUMEN_INDEX") || spec.hasProbeVariable("LUMEN_CALLER_ID") {
		return true
	}
	return !slices.ContainsFunc(s.bindings.rows, func(row region.InstanceState) bool {
		other := s.getRowCaller(row)
		return row.Instance != id && strings.EqualFold(other.Service, caller.Service) &&
			s.getCallerEndpoint(other, s.getRowSpec(row).Port) == s.getCallerEndpoint(caller, spec.Port)
	})
}

func (s *Supervisor) getRowSpec(row region.InstanceState) Spec {
	spec := s.getSpecs()[row.Instance]
	if a := s.attempts[row.Instance]; a != nil && row.Phase.IsOpen() {
		spec.ServiceName, spec.Port = a.spec.ServiceName, a.spec.Port
	}
	return spec
}

func (s *Spec) hasProbeVariable(name string) bool {
	return s.Probe.Kind == manifest.ProbeExec && strings.Contains(strings.Join(s.Probe.Command, " "), name)
}

// findShadowedRows returns the instances without a caller whose probe a sibling's process would answer, or the successor at a former caller's port.
func (s *Supervisor) findShadowedRows() map[region.InstanceID]bool {
	isShadowed, isTaken := map[region.InstanceID]bool{}, map[probeTarget]bool{}
	for _, hasProcess := range []bool{true, false} {
		for _, row := range s.bindings.rows {
			if _, hasCaller := s.observedCallers[row.Instance]; (hasCaller || row.Phase.IsOpen()) != hasProcess {
				continue
			}
			spec := s.getRowSpec(row)
			target := spec.getProbeTarget()
			isShadowed[row.Instance] = !hasProcess && (isTaken[target] || slices.Contains(s.bindings.calledTargets, target))
			// Declared instances without a port share no endpoint, and an exec probe can tell them apart by LUMEN_INDEX.
			if spec.Port != 0 || !spec.hasProbeVariable("LUMEN_INDEX") || row.Instance.IsReplacement() {
				isTaken[target] = true
			}
		}
	}
	return isShadowed
}

func (s *Supervisor) noteCalledTarget(spec Spec, caller CallerRecord) {
	if target := spec.getProbeTarget(); target.Port != 0 && s.hasVisibleEnd(caller) && !slices.Contains(s.bindings.calledTargets, target) {
		s.bindings.calledTargets = append(s.bindings.calledTargets, target)
	}
}
