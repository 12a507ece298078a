package supervisor

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// maxSpareCallers bounds the callers of one service that are kept without an instance. A deleted pod reports no exit.
	maxSpareCallers = 128
	// failedCallerLifetime is how long a caller is kept that lost its instance while it failed. It has probably been
	// deleted, and a pod that never calls may get its address.
	failedCallerLifetime = time.Hour
	// searchGeneration separates the marker of a search's exec probe from those of the instance.
	searchGeneration = math.MaxUint32
)

// callerMatching gives the declared gated instances behind the open gate their callers. Pods come and go before the plan
// follows, so callers are kept by service and ID, and matched again after each change (journal/gated-starts.md).
type callerMatching struct {
	passed      []CallerRecord         // oldest first
	rows        []region.InstanceState // the argument of MatchCallers
	hasRows     bool
	isShadowed  map[region.InstanceID]bool
	isSearched  map[string]bool                // by service name
	expiryTimes map[CallerRecord]clock.Instant // see failedCallerLifetime
}

// MatchCallers implements GatedRunner.
func (s *Supervisor) MatchCallers(rows []region.InstanceState) {
	s.updateCallers(func() { s.matching.rows, s.matching.hasRows = rows, true })
}

// updateCallers runs update under the mutex, matches the callers again, and restarts the observations that this affects.
func (s *Supervisor) updateCallers(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	formerPassed, formerCallers, wasShadowed := slices.Clone(s.matching.passed), maps.Clone(s.observedCallers), s.matching.isShadowed
	failingCallers := s.listFailingCallers()
	s.matching.passed = slices.DeleteFunc(s.matching.passed, s.matching.hasExpired)
	update()
	if s.matching.hasRows {
		s.keepCallersOfRemovedRows()
		s.assignCallers()
		s.updateExpiryTimes(failingCallers)
		s.matching.isShadowed = s.findShadowedRows()
		s.startSearches()
	}
	if !slices.Equal(formerPassed, s.matching.passed) || !maps.Equal(formerCallers, s.observedCallers) {
		s.saveObservedCallers()
	}
	for _, id := range slices.Collect(maps.Keys(s.observations)) {
		if formerCallers[id] != s.observedCallers[id] || wasShadowed[id] != s.matching.isShadowed[id] {
			s.observations[id].cancel()
			s.startObservation(id)
		}
	}
}

func (m *callerMatching) hasExpired(caller CallerRecord) bool {
	expiryTime, isSet := m.expiryTimes[caller]
	return isSet && clock.Now() >= expiryTime
}

// getRowCaller returns the caller that an instance stands for, or the zero value.
func (s *Supervisor) getRowCaller(row region.InstanceState) CallerRecord {
	if a := s.attempts[row.Instance]; a != nil && row.Phase.IsOpen() {
		return a.gated.latest
	}
	return s.observedCallers[row.Instance]
}

func (s *Supervisor) listFailingCallers() (callers []CallerRecord) {
	for _, row := range s.matching.rows {
		if row.Phase == region.PhaseUnobserved || row.Phase.IsUnready() {
			callers = append(callers, s.getRowCaller(row))
		}
	}
	return callers
}

// updateExpiryTimes takes the callers that failed before the last match. Only those that are now spare ones expire, unless their pods exist.
func (s *Supervisor) updateExpiryTimes(failingCallers []CallerRecord) {
	expiryTimes := map[CallerRecord]clock.Instant{}
	for _, caller := range s.matching.passed {
		if expiryTime, isSet := s.matching.expiryTimes[caller]; isSet {
			expiryTimes[caller] = expiryTime
		} else if slices.Contains(failingCallers, caller) && !caller.Sandbox.isPresent() {
			expiryTimes[caller] = clock.Now().Add(failedCallerLifetime)
		}
	}
	for _, row := range s.matching.rows {
		delete(expiryTimes, s.getRowCaller(row))
	}
	s.matching.expiryTimes = expiryTimes
}

// promoteCaller makes caller the newest, which gets the next free instance.
func (s *Supervisor) promoteCaller(caller CallerRecord) {
	delete(s.matching.expiryTimes, caller)
	s.matching.passed = append(slices.DeleteFunc(s.matching.passed, caller.isSameCaller), caller)
	if spares := s.listSpareCallers(caller.Service); len(spares) > maxSpareCallers {
		s.matching.passed = slices.DeleteFunc(s.matching.passed, spares[len(spares)-1].isSameCaller)
	}
}

// keepGrantedCaller adds the caller of a grant as the oldest, unless it is known to have ended.
func (s *Supervisor) keepGrantedCaller(a *attempt) {
	caller := a.gated.latest
	if caller.ID != "" && !hasFired(a.finished) && !a.isRestoredClosed && !hasFired(a.gated.exited) && !slices.ContainsFunc(s.matching.passed, caller.isSameCaller) {
		s.matching.passed = slices.Insert(s.matching.passed, 0, caller)
	}
}

// keepCallersOfRemovedRows covers a scale-down, in which the plan removes the last instance whichever pod has ended.
func (s *Supervisor) keepCallersOfRemovedRows() {
	for id, a := range s.attempts {
		if _, isCounted := s.findRow(id); !isCounted && !id.IsReplacement() {
			s.keepGrantedCaller(a)
		}
	}
}

func (s *Supervisor) findRow(id region.InstanceID) (region.InstanceState, bool) {
	index := slices.IndexFunc(s.matching.rows, func(row region.InstanceState) bool { return row.Instance == id })
	if index < 0 {
		return region.InstanceState{}, false
	}
	return s.matching.rows[index], true
}

// listSpareCallers returns the callers of a service that no instance stands for, newest first.
func (s *Supervisor) listSpareCallers(service string) (spares []CallerRecord) {
	isUsed := map[string]bool{}
	for _, row := range s.matching.rows {
		if caller := s.getRowCaller(row); strings.EqualFold(caller.Service, service) {
			isUsed[caller.ID] = true
		}
	}
	for _, caller := range slices.Backward(s.matching.passed) {
		if strings.EqualFold(caller.Service, service) && !isUsed[caller.ID] && !s.matching.hasExpired(caller) {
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
		for _, row := range s.matching.rows {
			id := row.Instance
			if _, hasCaller := s.observedCallers[id]; hasCaller || row.Phase.IsOpen() {
				continue
			}
			for _, caller := range s.listSpareCallers(specs[id].ServiceName) {
				if isPreferred(id, caller) && s.fitsRow(id, caller) {
					s.observedCallers[id] = caller
					break
				}
			}
		}
	}
}

// fitsRow is false if the probe of another instance reaches the same process. One of the two callers may have ended
// without a notice, and the other would count twice (P1).
func (s *Supervisor) fitsRow(id region.InstanceID, caller CallerRecord) bool {
	spec := s.getSpecs()[id]
	if !manifest.FitsCallerPort(spec.Port, caller.Port) || !caller.HostPorts.FitsPort(spec.Port) {
		return false
	}
	if caller.Sandbox.Path != "" || isUnitID(caller.ID) || spec.hasProbeVariable("LUMEN_INDEX") || spec.hasProbeVariable("LUMEN_CALLER_ID") {
		return true
	}
	return !slices.ContainsFunc(s.matching.rows, func(row region.InstanceState) bool {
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

// findShadowedRows returns the instances without a caller whose probe a sibling's process would answer, so that it would count twice.
func (s *Supervisor) findShadowedRows() map[region.InstanceID]bool {
	type probeTarget struct {
		service string
		port    uint16
	}
	isShadowed, isTaken := map[region.InstanceID]bool{}, map[probeTarget]bool{}
	for _, hasProcess := range []bool{true, false} {
		for _, row := range s.matching.rows {
			if _, hasCaller := s.observedCallers[row.Instance]; (hasCaller || row.Phase.IsOpen()) != hasProcess {
				continue
			}
			spec := s.getRowSpec(row)
			target := probeTarget{strings.ToLower(spec.ServiceName), spec.Port}
			isShadowed[row.Instance] = !hasProcess && isTaken[target]
			// Declared instances without a port share no endpoint, and an exec probe can tell them apart by LUMEN_INDEX.
			if spec.Port != 0 || !spec.hasProbeVariable("LUMEN_INDEX") || row.Instance.IsReplacement() {
				isTaken[target] = true
			}
		}
	}
	return isShadowed
}

// listFailingRows returns the declared instances of a service that may pass to another caller, those without a grant first.
func (s *Supervisor) listFailingRows(service string) (ids []region.InstanceID) {
	var granted []region.InstanceID
	for _, row := range s.matching.rows {
		switch a := s.attempts[row.Instance]; {
		case row.Instance.IsReplacement() || s.getSpecs()[row.Instance].ServiceName != service || row.Phase.IsReady():
		case row.Phase == region.PhaseUnobserved:
			ids = append(ids, row.Instance)
		case row.Phase.IsOpen() && a != nil && !a.gated.isTracked:
			granted = append(granted, row.Instance)
		}
	}
	return append(ids, granted...)
}

// listCandidates returns an attempt for each spare caller of a service that a failing instance could stand for.
func (s *Supervisor) listCandidates(service string) (candidates []*attempt) {
	failing := s.listFailingRows(service)
	if len(failing) == 0 {
		return nil
	}
	for _, caller := range s.listSpareCallers(service) {
		if index := s.findFittingRow(failing, caller); index >= 0 {
			r := s.newRecord(region.Grant{Instance: failing[index], Generation: searchGeneration}, region.PhaseIdle)
			r.Caller = caller
			if a := s.newAttempt(r); a.prepareObservation() {
				candidates = append(candidates, a)
			}
		}
	}
	return candidates
}

func (s *Supervisor) findFittingRow(ids []region.InstanceID, caller CallerRecord) int {
	return slices.IndexFunc(ids, func(id region.InstanceID) bool { return s.fitsRow(id, caller) })
}

func (s *Supervisor) startSearches() {
	if s.matching.isSearched == nil {
		s.matching.isSearched = map[string]bool{}
	}
	for _, row := range s.matching.rows {
		service := s.getSpecs()[row.Instance].ServiceName
		if !row.Phase.IsReady() && !s.matching.isSearched[service] && s.ctx.Err() == nil && len(s.listCandidates(service)) > 0 {
			s.matching.isSearched[service] = true
			s.goroutines.Go(func() { s.searchCallers(s.ctx, service) })
		}
	}
}

// searchCallers probes the spare callers of a service for as long as one of its instances fails, and gives those that pass the instances.
func (s *Supervisor) searchCallers(ctx context.Context, service string) {
	for {
		s.mutex.Lock()
		candidates := s.listCandidates(service)
		s.matching.isSearched[service] = len(candidates) > 0
		s.mutex.Unlock()
		if len(candidates) == 0 {
			return
		}
		settings, hasPassed := candidates[0].spec.Probe, make([]bool, len(candidates))
		var probes errgroup.Group
		if settings.Kind == manifest.ProbeExec { // they share a marker
			probes.SetLimit(1)
		}
		for index, a := range candidates {
			probes.Go(func() error {
				hasPassed[index] = ctx.Err() == nil && a.probeOnce(ctx) == nil
				return nil
			})
		}
		_ = probes.Wait() // none fails
		s.updateCallers(func() {
			failing := s.listFailingRows(service)
			for index, a := range candidates {
				caller := a.record.Caller
				if position := s.findFittingRow(failing, caller); hasPassed[index] && position >= 0 && slices.Contains(s.listSpareCallers(service), caller) {
					s.transferRow(failing[position], caller)
					failing = slices.Delete(failing, position, position+1)
				}
			}
		})
		if !clock.Sleep(ctx, settings.Interval) {
			return
		}
	}
}

// transferRow gives a failing instance to caller. If it has a grant, that closes first. The former caller stays a spare one
// only if its pod exists or it may still be starting. Any other has probably been deleted, and another program may get its endpoint (P5).
func (s *Supervisor) transferRow(id region.InstanceID, caller CallerRecord) {
	s.promoteCaller(caller)
	if row, _ := s.findRow(id); row.Phase.IsOpen() {
		if !row.Phase.IsUnready() || s.getRowCaller(row).Sandbox.isPresent() {
			s.keepGrantedCaller(s.attempts[id])
		}
		s.attempts[id].gated.exited.set()
	} else {
		if o := s.observations[id]; o != nil && o.attempt.gated.hasLostReadiness && !o.attempt.record.Caller.Sandbox.isPresent() {
			s.matching.passed = slices.DeleteFunc(s.matching.passed, o.attempt.record.Caller.isSameCaller)
		}
		s.observedCallers[id] = caller
	}
}
