package verify

import (
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// failedAttemptCount failed attempts make an instance count toward a failed service.
const failedAttemptCount = 3

// stableReadiness is the scenario time after first readiness within which an exit is a failed attempt.
const stableReadiness = time.Minute

type instanceState struct {
	generation, highestGeneration  region.Generation // of its latest process, and of any
	readyGeneration                region.Generation // of its latest process that became ready
	failedGeneration               region.Generation // of its latest attempt that was reported as failed
	planGeneration                 region.Generation // selects the plan version of its latest process
	vacatedGeneration              region.Generation // no lower one may start, because it has been moved
	live, starting, surging, ready bool
	needsProbes                    bool                 // only probes can detect its latest loss of readiness
	hasHeir                        bool                 // it is a oneshot whose port has changed
	heirOrdinal                    region.InstanceIndex // of the instance at the new port
	failureCount                   uint8
	preparation                    preparationState
	readyEnd                       clock.Instant // when its agent could first know that it is no longer ready
	powerLoss                      clock.Instant // the first since it was last ready, or clock.Never
	startTime                      clock.Instant // of its latest process
	firstReadyTime                 clock.Instant // of its latest process that became ready
	earliestGrant                  clock.Instant // of its live process, or else of its next
}

type serviceState struct {
	minReadyPeriods []minReadyPeriod

	readyCount, everReadyCount, failedCount int
	startingCount                           int
	holderCounts                            [manifest.LimitsPerService]int // of its limits on dependents
	firstBoot                               clock.Instant                  // of any of its machines
	firstReady                              clock.Instant                  // when everReadyCount reached min_ready
	readyBegin, readyEnd                    clock.Instant                  // when readyCount last reached and left min_ready
	lastLoss                                clock.Instant                  // the latest readyEnd of its instances
	softTimerReset                          clock.Instant                  // no soft_timeout of it began earlier
	softDeadlineBound                       clock.Instant                  // the earliest end of soft_timeout under an earlier plan version
	softClockBegin                          clock.Instant                  // no dependent waited for it earlier, as of the last boundSoftClocks
	observedDependencies, cyclicTargets     []region.ServiceID             // those that the ledger has recorded; the results of isOnObservedCycle
	hasGroupCheck                           bool
}

func (c *Checker) observeProcess(event *history.Event) {
	id := c.locateInstance(event)
	if event.Kind == history.ProcessStart {
		c.startProcess(id, event)
		return
	}
	instance := &c.instances[id]
	if event.Kind == history.ProcessReady {
		instance.readyGeneration = max(instance.readyGeneration, event.Generation)
	}
	if !instance.live || instance.generation != event.Generation {
		return // a process's last record can lose the race with the record of its power cut
	}
	switch service := c.getPolicy(id); event.Kind {
	case history.ProcessReady:
		if instance.starting {
			instance.firstReadyTime = c.now
		}
		c.setStarting(id, false)
		c.addReadiness(id)
		c.passCompletion(id)
		if service.Warmup == 0 {
			c.endSurge(id)
		}
	case history.ProcessWarm:
		c.endSurge(id)
	case history.ProcessUnready:
		c.withdrawReadiness(id, c.computeProbeDelay(service))
	case history.ProcessExit:
		if c.protocol == nil && (instance.starting || service.Type != manifest.TypeOneshot && c.mayBeEarlyExit(id)) {
			c.countAttempt(id)
		}
		c.endProcess(id)
		switch service.Type {
		case manifest.TypeDaemon:
			c.withdrawReadiness(id, 0)
		case manifest.TypeExternal, manifest.TypeGated:
			c.withdrawReadiness(id, c.computeProbeDelay(service))
		}
	}
}

// computeProbeDelay returns how long the probes of a ready instance may take to withdraw its record.
func (c *Checker) computeProbeDelay(service *manifest.Service) time.Duration {
	probe := service.Launch.Probe
	delay := time.Duration(probe.FailureThreshold) * (probe.Interval + probe.Timeout)
	return max(delay, c.header.Speed.ToClock(delay))
}

func (c *Checker) startProcess(id region.InstanceID, event *history.Event) {
	instance, machine := &c.instances[id], &c.machines[event.Machine]
	c.checkPreparationEnded(id)
	if instance.live {
		c.reportViolation(ruleDuplicate, "%s started in generation %d while its process of generation %d is live",
			c.layout.FormatInstance(id), event.Generation, instance.generation)
		c.endProcess(id)
	}
	if event.Generation <= instance.highestGeneration {
		c.reportViolation(ruleGeneration, "%s started in generation %d, expected a generation above %d",
			c.layout.FormatInstance(id), event.Generation, instance.highestGeneration)
	}
	c.withdrawReadiness(id, 0)
	instance.generation, instance.highestGeneration = event.Generation, max(event.Generation, instance.highestGeneration)
	instance.live, instance.startTime, machine.known = true, c.now, true
	c.setSurging(id, true)
	instance.planGeneration = c.layout.FindProcessVersion(event).FirstGeneration
	c.addDraw(id, c.getPolicy(id).StartWatts)
	c.setStarting(id, true)

	decision := c.computeEarliestDecision(machine, c.now.Add(-event.Delay))
	instance.earliestGrant = max(instance.earliestGrant, machine.bootTime)
	if c.protocol == nil {
		instance.earliestGrant = max(instance.earliestGrant, c.estimateEarliestGrant(machine, decision))
	} else if c.checkGrant(id, event) {
		instance.earliestGrant = max(instance.earliestGrant, c.protocol.grants[id].earliestCommit)
	}
	c.checkStart(id, decision)
}

func (c *Checker) endProcess(id region.InstanceID) {
	if instance := &c.instances[id]; instance.live {
		c.setStarting(id, false)
		c.endSurge(id)
		c.addDraw(id, -c.getPolicy(id).RunWatts)
		instance.live, instance.earliestGrant = false, c.now
	}
}

// mayBeEarlyExit reports whether the agent may have first seen the exiting process ready less than stableReadiness
// ago. It sees readiness one probe later than the process, or after a fault of its own has ended.
func (c *Checker) mayBeEarlyExit(id region.InstanceID) bool {
	instance, probe := &c.instances[id], c.getPolicy(id).Launch.Probe
	probeDelay := probe.Interval + probe.Timeout
	delay := max(probeDelay, c.header.Speed.ToClock(probeDelay)) + recordingDelay
	window := interval{c.now.Add(-c.header.Speed.ToClock(stableReadiness) - delay), c.now}
	return instance.firstReadyTime >= c.machines[c.layout.MachineOf[id]].faults.extendWindow(window, delay, recoveryDelay)
}

// countAttempt counts an attempt that may have failed. Counts never reset, so they bound the ledger's.
func (c *Checker) countAttempt(id region.InstanceID) {
	service, threshold := c.layout.ServiceOf[id], failedAttemptCount
	if limit := c.layout.Services[service].MaxAttempts; limit > 0 {
		threshold = min(threshold, limit)
	}
	if instance := &c.instances[id]; int(instance.failureCount) < threshold && !c.layout.IsReplacement(id) {
		instance.failureCount++
		if int(instance.failureCount) == threshold {
			c.services[service].failedCount++
		}
	}
}

func (c *Checker) addReadiness(id region.InstanceID) {
	instance, serviceID := &c.instances[id], c.layout.ServiceOf[id]
	if instance.ready {
		return
	}
	service, minReady := &c.services[serviceID], c.layout.Services[serviceID].MinReady
	instance.ready, instance.powerLoss = true, clock.Never
	if c.layout.IsDeclared(id) {
		service.readyCount++
		if service.readyCount == minReady {
			service.readyBegin = c.now
		}
	}
	if instance.readyEnd == distantPast {
		service.everReadyCount++
		if service.everReadyCount == minReady {
			service.firstReady = min(service.firstReady, c.now)
		}
	}
}

func (c *Checker) withdrawReadiness(id region.InstanceID, probeDelay time.Duration) {
	if !c.instances[id].ready {
		return
	}
	c.instances[id].ready, c.instances[id].needsProbes = false, probeDelay > 0
	c.setReadyEnd(id, c.now.Add(probeDelay))
	if !c.layout.IsDeclared(id) {
		return
	}
	serviceID := c.layout.ServiceOf[id]
	service := &c.services[serviceID]
	if service.readyCount == c.layout.Services[serviceID].MinReady {
		service.readyEnd = c.now
	}
	service.readyCount--
}

func (c *Checker) setReadyEnd(id region.InstanceID, moment clock.Instant) {
	service := &c.services[c.layout.ServiceOf[id]]
	c.instances[id].readyEnd, service.lastLoss = moment, max(service.lastLoss, moment)
}
