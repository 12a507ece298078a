package inspect

import (
	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/server/forecast"
)

func (d *Diagnosis) buildForecastInput() forecast.Input {
	input := forecast.Input{
		State: d.state, Starts: d.capture.services, StartSamples: d.capture.startSamples, GetAge: d.getAge,
		// A slow start or a late machine may still finish, and the forecast judges when.
		IsExcluded: func(id region.InstanceID) bool {
			found := &d.blockers[d.instanceBlockers[id]]
			return found.kind >= failingProbe && (found.isOverdue || found.kind == crashLoop || found.isOrder())
		},
	}
	for id, seen := range d.capture.machines {
		if seen.bootSeconds > 0 && d.byMachine[id].machines.Confirmed > 0 {
			input.BootAges = append(input.BootAges, d.capture.now.getSecondsSince(seen.bootTime))
		}
	}
	return input
}

func (d *Diagnosis) predictRecovery() *forecast.Prediction {
	return forecast.Predict(d.buildForecastInput())
}

// FindCriticalPath returns the chain of services that is predicted to finish last.
func (d *Diagnosis) FindCriticalPath() []client.PathStep {
	return append([]client.PathStep{}, column.Map(d.getPrediction().Path, func(step forecast.Step) client.PathStep {
		service := &d.plan.Services[step.Service]
		return client.PathStep{
			Service: service.Name, Ready: d.byService[step.Service].Ready, MinReady: service.MinReady, Total: len(service.Instances),
			EstimateSeconds: service.StartEstimate.Seconds(), StartSeconds: step.StartSeconds, RemainingSeconds: step.ReadySeconds,
		}
	})...)
}
