package server

import (
	"fmt"
	"net/http"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/network/metrics"
	"lumen.example/lumen.git/internal/server/forecast"
	"lumen.example/lumen.git/internal/server/inspect"
)

// statusService answers status, explain and /metrics from one shared diagnosis, and logs stalls.
type statusService struct {
	*process
	diagnoses diagnosisCache
}

func (s *statusService) registerHandlers(mux *http.ServeMux) {
	metrics.RegisterHandlers(mux, s.collectMetrics, s.checkReadiness)
	mux.Handle("GET /v1/status", operatorHandler(s.handleStatus))
	mux.Handle("GET /v1/explain", operatorHandler(s.handleExplain))
	mux.Handle("GET /v1/search", operatorHandler(func(request *http.Request) (any, *client.Error) {
		diagnosis := s.getDiagnosis()
		result := diagnosis.Search(request.FormValue("q"))
		result.Source = s.describeSource(diagnosis)
		return result, nil
	}))
	mux.Handle("GET /v1/critical-path", operatorHandler(func(*http.Request) (any, *client.Error) {
		diagnosis := s.getDiagnosis()
		path := client.CriticalPath{Steps: []client.PathStep{}, Source: s.describeSource(diagnosis)}
		if path.IsCurrent {
			path.Steps = diagnosis.FindCriticalPath()
		}
		return path, nil
	}))
	mux.Handle("GET /v1/cycles", operatorHandler(func(*http.Request) (any, *client.Error) {
		diagnosis := s.getDiagnosis()
		cycles := diagnosis.ListCycles()
		cycles.Source = s.describeSource(diagnosis)
		return cycles, nil
	}))
	mux.Handle("GET /v1/dependencies", operatorHandler(func(*http.Request) (any, *client.Error) {
		diagnosis := s.getDiagnosis()
		dependencies := diagnosis.GetDependencies()
		dependencies.Source = s.describeSource(diagnosis)
		return dependencies, nil
	}))
}

func (s *statusService) handleStatus(request *http.Request) (any, *client.Error) {
	switch choice := request.FormValue("progress"); choice {
	case "", "true":
		return s.getStatus(), nil
	case "false":
		status, _ := s.getNodeStatus()
		return status, nil
	default:
		return nil, &client.Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf("progress %q is neither true nor false", choice)}
	}
}

func (s *statusService) handleExplain(request *http.Request) (any, *client.Error) {
	diagnosis := s.getDiagnosis()
	explanation, err := diagnosis.Explain(request.FormValue("target"))
	if err != nil {
		return nil, &client.Error{StatusCode: http.StatusNotFound, Message: err.Error()}
	}
	explanation.Source = s.describeSource(diagnosis)
	if !explanation.IsCurrent {
		inspect.ReduceExplanation(explanation)
	}
	return explanation, nil
}

// getStatus returns this node's status, with either Progress or LastKnown.
func (s *statusService) getStatus() *client.Status {
	status, _ := s.getNodeStatus()
	diagnosis := s.getDiagnosis()
	progress := *diagnosis.GetProgress()
	progress.AgeSeconds = clock.Now().Sub(diagnosis.captureTime).Seconds()
	if diagnosis.wasProven && status.Leader != "" {
		progress.ServingSeconds = s.findServingSeconds(diagnosis.Diagnosis)
		status.Progress = &progress
		return status
	}
	progress.ElapsedSeconds = diagnosis.getContactSeconds(s.Coordinator.Scheduler.Speed, progress.ElapsedSeconds)
	status.LastKnown = &client.LastKnown{Source: s.describeSource(diagnosis), Progress: inspect.ReduceToLastKnown(progress)}
	return status
}

func (s *statusService) findServingSeconds(diagnosis *inspect.Diagnosis) (seconds *float64) {
	services, startableCount := diagnosis.GetProgress().Services, diagnosis.CountStartableInstances()
	if services.Ready == 0 || services.Ready+services.Refused+services.Blocked < services.Total {
		return nil
	}
	s.withReplica(func(_ clock.Instant, replica *Replica) {
		if elapsed, isKnown := s.recording.FindServingTime(replica.Coordinator().State(), startableCount, forecast.ServingRatio); isKnown {
			seconds = new(s.Coordinator.Scheduler.Speed.ToScenario(elapsed).Seconds())
		}
	})
	return seconds
}
