package inspect

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/server/forecast"
)

func (d *Diagnosis) buildForecastInput() forecast.Input {
	keys := column.Map(d.blockers, func(found blocker) blockerKey { return found.blockerKey }) // they fit the CPU cache
	input := forecast.Input{
		State: d.state, Starts: d.capture.services, StartSamples: d.capture.startSamples, GetAge: d.getAge, IgnoresRecords: d.capture.ignoresRecords,
		// A slow start or a late machine may still finish, and the forecast judges when.
		IsExcluded: func(id region.InstanceID) bool {
			found := keys[d.getInstanceBlocker(id)]
			return found.kind >= failingProbe && (found.isOverdue || found.kind == crashLoop || found.isOrder()) || found.kind == replaced || found.isInferred() ||
				found.isOutage() && d.services[d.plan.Instances[id].Service].replacement != nil
		},
		GetReplacements: func(id region.ServiceID) (count int, delaySeconds float64) {
			if found := d.services[id].replacement; found != nil && !found.isOverdue && !found.isOrder() {
				return found.count, found.delaySeconds
			}
			return 0, 0
		},
	}
	input.BootAges = d.listBootAges()
	return input
}

func (d *Diagnosis) listBootAges() (ages []float64) {
	for id, seen := range d.capture.machines {
		if seen.bootSeconds > 0 && d.machines[id].isConfirmed {
			ages = append(ages, d.capture.now.getSecondsSince(seen.bootTime))
		}
	}
	return ages
}

// isBootRecent reports whether the time since the last boot is shorter than that over which the boots were spread.
func (d *Diagnosis) isBootRecent() bool {
	ages := d.listBootAges()
	return len(ages) > 0 && slices.Min(ages) < min(slices.Max(ages)-slices.Min(ages), forecast.BootWindowSeconds)
}

// findUnboundedWait returns the blocker that keeps the most services below min_ready for a time that nothing
// predicts, or nil. Serving does not wait for refused and blocked services.
func (d *Diagnosis) findUnboundedWait() *blocker {
	var largest, inferred *blocker
	for index := range d.blockers {
		found := &d.blockers[index]
		isUnbounded := found.isOverdue && found.kind != cycle || found.kind == crashLoop || found.isOrder() || found.isOutage() && !d.areMachinesBooting
		switch {
		case found.serviceCount == 0:
		case isUnbounded && (largest == nil || found.serviceCount > largest.serviceCount):
			largest = found
		case found.isInferred() && (inferred == nil || found.serviceCount > inferred.serviceCount):
			inferred = found
		}
	}
	return cmp.Or(largest, inferred) // Lumen ends the second by itself
}

// hasForecast is false if nothing is left to start, or if all that is left waits for an unpredictable time.
func (d *Diagnosis) hasForecast() bool {
	isPredictable := func(found blocker) bool {
		return found.instanceCount+found.serviceCount > 0 && found.getSeverity() <= int(replacementDue)
	}
	return len(d.getPrediction().Path) > 0 && (d.findUnboundedWait() == nil || slices.ContainsFunc(d.blockers, isPredictable))
}

// describeOutlook sets the forecast of a recovery that is under way, and what it leaves out.
func (d *Diagnosis) describeOutlook(progress *client.Progress) {
	if unbounded := d.findUnboundedWait(); unbounded != nil {
		progress.WaitsFor = d.describeBlocker(unbounded).Summary
	}
	if prediction := d.getPrediction(); d.hasForecast() {
		progress.Forecast = &client.Forecast{
			ServingSeconds: prediction.ServingSeconds, Priority0Seconds: prediction.Priority0Seconds, Bottleneck: prediction.Bottleneck,
		}
	}
}

func (d *Diagnosis) predictRecovery() *forecast.Prediction {
	return forecast.Predict(d.buildForecastInput())
}

// FindCriticalPath returns the chain of services that would finish last with unlimited power.
func (d *Diagnosis) FindCriticalPath() []client.PathStep {
	if !d.hasForecast() {
		return []client.PathStep{}
	}
	return append([]client.PathStep{}, column.Map(d.getPrediction().Path, func(step forecast.Step) client.PathStep {
		service := &d.plan.Services[step.Service]
		return client.PathStep{
			Service: service.Name, Ready: min(d.state.ReadySet().CountReady(step.Service), len(service.Instances)), MinReady: d.state.GetMinReady(step.Service), Total: len(service.Instances),
			EstimateSeconds: service.StartEstimate.Seconds(), StartSeconds: step.StartSeconds, RemainingSeconds: step.ReadySeconds,
		}
	})...)
}
